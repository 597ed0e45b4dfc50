//! Finds out whether this machine replaces an earlier one.
//!
//! A fresh directory cannot tell a first launch from the replacement of a lost machine,
//! whose validators have voted. So a machine announces a random incarnation, and each other machine
//! durably keeps the first incarnation that it hears for that index. A machine is new only if machines
//! with a quorum of validators, itself included, know no earlier one. Two quorums share more than `f`
//! validators, so a replacement is detected unless more than `f` validators are lost at once. A machine that alone
//! has a quorum needs the response of gateway 0's machine instead.
//!
//! A replacement has lost what its predecessor heard. It relearns that with the plan, from a majority, which shares a
//! machine with every quorum. Until then its validators do not count toward another machine's quorum.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::Duration;

use anyhow::Result;
use futures::{FutureExt, StreamExt};
use serde::{Deserialize, Serialize};
use wildgate_control::history::{Incarnation, MachineHistory};
use wildgate_node::role::Role;

use crate::machines::MachineMessage;
use crate::{State, Supervisor};

pub(crate) const REGISTRATION_PATH: &str = "/v1/machine/registration";
/// Every machine calls every other, so this also bounds the mean count of calls that wait at one machine.
const MAX_CONCURRENT_CALL_COUNT: usize = 64;
/// How long a restarted machine waits for the others to take note of its start.
const ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The registrations that arrive within this time share one durable write.
const GROUP_COMMIT_DELAY: Duration = Duration::from_millis(50);

#[derive(Serialize, Deserialize)]
pub(crate) struct RegistrationResponse {
    /// The caller's and the responder's. A replacement, or a machine that joins a ready network, gets all that the
    /// responder knows.
    first_incarnations: BTreeMap<usize, Incarnation>,
    was_ready: bool,
    #[serde(default)]
    lacks_lasting_state: bool,
}

/// Another release may compute another hash, which only makes its responses longer.
fn hash_incarnations(incarnations: &BTreeMap<usize, Incarnation>) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(incarnations)
}

impl State {
    /// `None` unless this machine has yet to relearn its predecessor's first incarnations.
    pub(crate) fn compute_incarnations_hash(&self) -> Option<u64> {
        self.history.lacks_lasting_state.then(|| hash_incarnations(&self.history.first_incarnations))
    }

    /// The first incarnations that this machine knows, unless they have `sender_hash`.
    pub(crate) fn find_differing_incarnations(
        &self,
        own_machine: usize,
        sender_hash: u64,
    ) -> Option<BTreeMap<usize, Incarnation>> {
        Some(self.history.list_first_incarnations(own_machine))
            .filter(|known| hash_incarnations(known) != sender_hash)
    }
}

impl Supervisor {
    /// Call once at each start, so that no coordinator keeps the statuses of this machine's ended processes.
    pub(crate) async fn announce_start(&self) -> Result<()> {
        let MachineHistory { incarnation, is_replacement, .. } = self.state.lock().history;
        if is_replacement.is_none() {
            return self.register_machine().await;
        }
        let calls = self.send_registration(incarnation, self.list_other_machines());
        let _ = tokio::time::timeout(ANNOUNCEMENT_TIMEOUT, calls).await;
        Ok(())
    }

    /// Returns the responses by machine index.
    async fn send_registration(
        &self,
        incarnation: Incarnation,
        machines: Vec<usize>,
    ) -> Vec<(usize, RegistrationResponse)> {
        let message = self.encode_message(incarnation);
        let call_machine = |machine| {
            self.call_machine(machine, REGISTRATION_PATH, message.clone())
                .map(move |response| Some((machine, response?)))
        };
        let responses =
            futures::stream::iter(machines).map(call_machine).buffer_unordered(MAX_CONCURRENT_CALL_COUNT);
        responses.filter_map(std::future::ready).collect().await
    }

    /// Makes one attempt to learn whether this machine replaces an earlier one, unless that is known.
    pub(crate) async fn register_machine(&self) -> Result<()> {
        let settings = self.get_settings();
        let mut responses = self.registration_responses.lock().await;
        let incarnation = {
            let state = &mut *self.state.lock();
            if state.history.is_replacement.is_some() {
                return Ok(());
            }
            // The incarnation is durable before others hear it, so that a restart is not a replacement.
            self.store_history(state, state.history.clone())?;
            state.history.incarnation
        };
        let mut remaining_machines = self.list_other_machines();
        remaining_machines.retain(|machine| !responses.contains_key(machine));
        responses.extend(self.send_registration(incarnation, remaining_machines).await);
        let validator_count = settings.scenario.get_node_count(Role::Validator);
        let witnesses = responses.iter().filter(|(_, known)| !known.lacks_lasting_state);
        let machines = witnesses.map(|(machine, _)| machine).chain([&settings.machine]);
        let witness_count: usize =
            machines.map(|machine| settings.placement.count_validators(*machine, validator_count)).sum();
        let is_replacement = responses
            .values()
            .any(|known| known.first_incarnations.get(&settings.machine) != Some(&incarnation));
        let state = &mut *self.state.lock();
        let mut history = state.history.clone();
        history.was_ready |= responses.values().any(|known| known.was_ready);
        for known in responses.values() {
            history.merge_incarnations(&known.first_incarnations);
        }
        let gateway_machine = settings.placement.get_machine(Role::Gateway.to_identity(0));
        let lacks_witness = settings.placement.count_validators(settings.machine, validator_count)
            >= settings.get_quorum()
            && gateway_machine != settings.machine
            && !responses.contains_key(&gateway_machine);
        if is_replacement || (witness_count >= settings.get_quorum() && !lacks_witness) {
            tracing::info!(is_replacement, witness_count, "registered with the other machines");
            (history.is_replacement, history.lacks_lasting_state) = (Some(is_replacement), is_replacement);
            responses.clear();
            self.environment.status_changed.notify_one();
        }
        // The next attempt calls these machines again.
        responses.retain(|_, known| !known.lacks_lasting_state);
        self.store_history(state, history)
    }

    pub(crate) async fn handle_registration(
        &self,
        message: &MachineMessage<Incarnation>,
    ) -> Result<RegistrationResponse> {
        self.check_sender(message)?;
        {
            let state = &mut *self.state.lock();
            state.links.forget_machine(message.machine);
            if let Entry::Vacant(entry) = state.history.first_incarnations.entry(message.machine) {
                entry.insert(message.body);
                state.is_history_stored = false;
            }
        }
        tokio::time::sleep(GROUP_COMMIT_DELAY).await;
        let state = &mut *self.state.lock();
        if !state.is_history_stored {
            self.store_history(state, state.history.clone())?;
        }
        let MachineHistory { was_ready, lacks_lasting_state, .. } = state.history;
        let own_machine = self.get_settings().machine;
        let is_first_launch =
            !was_ready && state.history.first_incarnations.get(&message.machine) == Some(&message.body);
        let first_incarnations = if is_first_launch {
            // This machine may have completed its own registration before the caller started.
            [(message.machine, message.body), (own_machine, state.history.get_first_incarnation(own_machine))]
                .into()
        } else {
            state.history.list_first_incarnations(own_machine)
        };
        Ok(RegistrationResponse { first_incarnations, was_ready, lacks_lasting_state })
    }
}
