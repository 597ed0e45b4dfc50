//! Gives the operators the rounds that a release up to 0.3.0 may have leaked, at the upgrade or the first launch of a copy.
//!
//! After an upgrade on several machines, an operator answers only once it has copied the rounds of both others. So one
//! operator with those rounds suffices. If none shares a machine with a gateway, `FETCHING_OPERATOR` waits for them.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use anyhow::Result;
use wildgate_control::history::MachineHistory;
use wildgate_control::settings::Settings;
use wildgate_directory::data_dir::DataDir;
use wildgate_directory::role::Role;
use wildgate_snapshot::{lacks_round_files, list_drawn_rounds, store_drawn_rounds};
use wildgate_types::{Committee, OperatorIndex, Peer, Round};

use crate::Supervisor;

pub(crate) const DRAWN_ROUNDS_PATH: &str = "/v1/machine/drawn-rounds";
pub(crate) const FETCHING_OPERATOR: Peer = Peer::Operator(OperatorIndex(0));
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

fn list_machines(settings: &Settings, role: Role) -> BTreeSet<usize> {
    settings.scenario.list_identities(role).map(|node| settings.placement.get_machine(node)).collect()
}

/// Call it before the launch stores `history`: the version of the stored one shows the upgrade.
pub(crate) fn import_leaked_rounds(
    data_dir: &DataDir,
    settings: &Settings,
    history: &mut MachineHistory,
) -> Result<()> {
    let is_local = |node: &Peer| settings.placement.get_machine(*node) == settings.machine;
    let [gateway_dirs, operator_dirs] = [Role::Gateway, Role::Operator].map(|role| {
        Vec::from_iter(
            settings.scenario.list_identities(role).filter(is_local).map(|node| data_dir.get_node_dir(node)),
        )
    });
    // A copy does not name its original's release, and only a single machine has the files of all operators.
    let lacks_all_rounds = settings.placement.hosts.len() == 1 && lacks_round_files(&operator_dirs);
    let is_upgrade = data_dir.get_history_path().exists() && MachineHistory::has_stale_files(data_dir)?;
    let is_legacy_copy = history.launch_id.is_none() && settings.copy_id != 0 && lacks_all_rounds;
    if !is_upgrade && !is_legacy_copy {
        return Ok(());
    }
    let committee = Committee::new(data_dir.read_genesis()?)?;
    let Some(rounds) = list_drawn_rounds(&committee, &gateway_dirs) else { return Ok(()) };
    store_drawn_rounds(committee.get_network_id(), &rounds, &operator_dirs)?;
    // A copy of another operator's rounds would add nothing, so no draw has to wait for all three.
    for path in operator_dirs.iter().filter(|_| lacks_all_rounds) {
        if let Err(error) = wildgate_operator::create_complete_log(path, committee.get_network_id()) {
            tracing::warn!("{error:#}");
        }
    }
    if list_machines(settings, Role::Gateway).is_disjoint(&list_machines(settings, Role::Operator)) {
        (history.drawn_rounds, history.awaits_drawn_rounds) = (rounds, is_local(&FETCHING_OPERATOR));
    }
    Ok(())
}

impl Supervisor {
    /// A machine that has adopted `gateway`, or has replaced its machine, answers with no round.
    async fn fetch_drawn_rounds(&self, gateway: Peer) -> Result<()> {
        let machine = self.addresses.get_machine(gateway, &self.state.lock().plan.lasting);
        let request = self.http.get(self.addresses.get_control_url(machine) + DRAWN_ROUNDS_PATH);
        let response =
            request.bearer_auth(&self.get_settings().control_token).timeout(REQUEST_TIMEOUT).send().await?;
        let rounds: BTreeSet<Round> = response.error_for_status()?.json().await?;
        self.environment.lock.check_held()?;
        let operator_dir = self.environment.data_dir.get_node_dir(FETCHING_OPERATOR);
        store_drawn_rounds(self.addresses.network_id, &rounds, &[operator_dir])?;
        let state = &mut *self.state.lock();
        self.store_history(state, MachineHistory { awaits_drawn_rounds: false, ..state.history.clone() })?;
        self.environment.status_changed.notify_one();
        Ok(())
    }

    /// Asks the gateways' machines in turn, until one has answered.
    pub(crate) async fn wait_for_drawn_rounds(&self) -> Infallible {
        let gateways = Vec::from_iter(self.get_settings().scenario.list_identities(Role::Gateway));
        for (attempt_index, gateway) in gateways.iter().cycle().enumerate() {
            if !self.state.lock().history.awaits_drawn_rounds {
                break;
            }
            if let Err(error) = self.fetch_drawn_rounds(*gateway).await {
                if attempt_index == 0 {
                    tracing::warn!(
                        "after the upgrade, {FETCHING_OPERATOR} waits for a gateway's machine: {error:#}"
                    );
                }
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        std::future::pending().await
    }
}
