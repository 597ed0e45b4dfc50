//! Keeps a backup of one machine from confirming positions again.
//!
//! A machine with more than `f` validators has a voter of every confirmed block. So if its directory is a copy, its nodes
//! start only once each gateway's machine has listed its confirmations, and the logs have them. A backup of fewer
//! validators is a rollback, which the network tolerates.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::try_join_all;
use wildgate_control::ConfirmedBlock;
use wildgate_control::history::CONFIRMATIONS_PATH;
use wildgate_directory::receipt_file::read_receipt_blocks;
use wildgate_directory::role::Role;
use wildgate_snapshot::find_missing_confirmation;
use wildgate_types::counts::format_count;

use crate::Supervisor;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const RETRY_DELAY: Duration = Duration::from_millis(250);

impl Supervisor {
    /// The last blocks that the gateways of this machine have confirmed.
    pub(crate) fn list_confirmations(&self) -> Result<Vec<ConfirmedBlock>> {
        let history = self.state.lock().collect_history();
        let receipt_blocks = read_receipt_blocks(&self.environment.data_dir, history.started_nodes)?;
        Ok(history.confirmed_blocks.into_iter().chain(receipt_blocks).collect())
    }

    async fn fetch_confirmations(&self, machine: usize) -> Result<Vec<ConfirmedBlock>> {
        if machine == self.get_settings().machine {
            return self.list_confirmations();
        }
        let request = self.http.get(self.addresses.get_control_url(machine) + CONFIRMATIONS_PATH);
        let response =
            request.bearer_auth(&self.get_settings().control_token).timeout(REQUEST_TIMEOUT).send().await?;
        Ok(response.error_for_status()?.json().await?)
    }

    /// Makes one attempt. Returns `false` if a gateway's machine has not answered.
    pub(crate) async fn compare_confirmations(&self) -> Result<bool> {
        let scenario = self.get_settings().scenario.clone();
        let machines: BTreeSet<_> = {
            let state = self.state.lock();
            if !state.history.awaits_confirmations {
                return Ok(true);
            }
            let gateways = scenario.list_identities(Role::Gateway);
            gateways.map(|gateway| self.addresses.get_machine(gateway, &state.plan.lasting)).collect()
        };
        let requests = machines.into_iter().map(|machine| self.fetch_confirmations(machine));
        let Ok(blocks) = try_join_all(requests).await else { return Ok(false) };
        let data_dir = self.environment.data_dir.clone();
        let missing_block =
            tokio::task::spawn_blocking(move || find_missing_confirmation(&data_dir, &scenario, blocks));
        if let Some(ConfirmedBlock { height, record_count, .. }) = missing_block.await?? {
            bail!(
                "the network cannot recover: this directory is an earlier backup, which lacks block {height} of the \
                 {} that a gateway has confirmed; restore every machine from its backup of the same \
                 stop, or use `wildgate init --from SNAPSHOT`",
                format_count(record_count, "record")
            );
        }
        let state = &mut *self.state.lock();
        let mut history = state.history.clone();
        history.awaits_confirmations = false;
        self.store_history(state, history)?;
        self.environment.status_changed.notify_one();
        Ok(true)
    }

    pub(crate) async fn wait_for_confirmations(&self) -> Result<()> {
        if self.state.lock().history.awaits_confirmations {
            tracing::warn!(
                "this directory is a copy, so its nodes wait until each gateway's machine has answered"
            );
        }
        while !self.compare_confirmations().await? {
            tokio::time::sleep(RETRY_DELAY).await;
        }
        Ok(())
    }
}
