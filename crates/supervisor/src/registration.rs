//! Finds out whether this machine replaces an earlier one.
//!
//! A fresh directory cannot tell a first launch from the replacement of a lost machine,
//! whose validators have voted. So a machine announces a random incarnation, and each other machine
//! durably keeps the first incarnation that it hears for that index. A machine is new only if machines
//! with a quorum of validators, itself included, know no earlier one. Two quorums share more than `f`
//! validators, so a replacement is detected unless more than `f` validators are lost at once.

use std::collections::BTreeMap;

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wildgate_control::history::Incarnation;
use wildgate_node::role::Role;

use crate::Supervisor;
use crate::machines::MachineMessage;

pub(crate) const REGISTRATION_PATH: &str = "/v1/machine/registration";

#[derive(Serialize, Deserialize)]
pub(crate) struct RegistrationResponse {
    /// Of each machine, as far as the responder knows.
    first_incarnations: BTreeMap<usize, Incarnation>,
    /// The validators of a machine that joins a ready network must catch up before they answer.
    was_ready: bool,
}

impl Supervisor {
    /// Makes one attempt to learn whether this machine replaces an earlier one, unless that is known.
    pub(crate) async fn register_machine(&self) -> Result<()> {
        let settings = self.get_settings();
        let incarnation = {
            let state = &mut *self.state.lock();
            if state.history.is_replacement.is_some() {
                return Ok(());
            }
            // The incarnation is durable before others hear it, so that a restart is not a replacement.
            self.store_history(state, state.history.clone())?;
            state.history.incarnation
        };
        let responses = parking_lot::Mutex::new(BTreeMap::<usize, RegistrationResponse>::new());
        let handle_response =
            |machine, known: Option<_>| responses.lock().extend(known.map(|known| (machine, known)));
        self.call_machines(REGISTRATION_PATH, incarnation, handle_response).await;
        let responses = responses.into_inner();
        let validator_count = settings.scenario.get_node_count(Role::Validator);
        let machines = responses.keys().chain([&settings.machine]);
        let witness_count: usize =
            machines.map(|machine| settings.placement.count_validators(*machine, validator_count)).sum();
        let is_replacement = responses
            .values()
            .any(|known| known.first_incarnations.get(&settings.machine) != Some(&incarnation));
        let state = &mut *self.state.lock();
        let mut history = state.history.clone();
        history.was_ready |= responses.values().any(|known| known.was_ready);
        for (machine, incarnation) in responses.into_values().flat_map(|known| known.first_incarnations) {
            history.first_incarnations.entry(machine).or_insert(incarnation);
        }
        if is_replacement || witness_count >= settings.get_quorum() {
            tracing::info!(is_replacement, witness_count, "registered with the other machines");
            history.is_replacement.get_or_insert(is_replacement);
            self.environment.status_changed.notify_one();
        }
        self.store_history(state, history)
    }

    pub(crate) fn handle_registration(
        &self,
        message: &MachineMessage<Incarnation>,
    ) -> Result<RegistrationResponse> {
        self.check_sender(message)?;
        let state = &mut *self.state.lock();
        let mut history = state.history.clone();
        history.first_incarnations.entry(message.machine).or_insert(message.body);
        self.store_history(state, history)?;
        Ok(RegistrationResponse {
            first_incarnations: state.history.first_incarnations.clone(),
            was_ready: state.history.was_ready,
        })
    }
}
