//! Runs the relay layer of each validator and producer as their drivers do, if `Tuning::has_relays`.

use std::time::Duration;

use rand::Rng;
use wildgate_consensus::{Envelope, Input};
use wildgate_relay::{RelayConfig, RelayLayer, Topic};
use wildgate_types::{Message, Peer, encode_value, hash_parts};

use super::Cluster;
use super::threads::Work;
use crate::ProcessIndex;

impl Cluster {
    pub(super) fn start_relay_layer(&mut self, endpoint: ProcessIndex) {
        if !self.config.tuning.has_relays {
            return;
        }
        let (identity, genesis) = (self.identities[endpoint], self.committee.clone());
        let derive_secret = move |peer: Peer| {
            genesis.get_genesis().get_transport_key(peer)?;
            Some(hash_parts(&[&encode_value(&(identity.min(peer), identity.max(peer)))]))
        };
        let mut layer = RelayLayer::new(RelayConfig {
            committee: self.committee.clone(),
            identity,
            block_interval: self.config.tuning.block_interval,
            secrets: Box::new(derive_secret),
            seed: self.generator.random(),
        });
        layer.set_round_trip(self.config.round_trip.unwrap_or_default());
        if let Peer::Producer(id) = identity
            && let Some(running) = &mut self.producers[id.to_usize()].running
        {
            running.producer.set_view_start_delay(layer.get_view_start_delay());
        }
        self.relay_layers.insert(endpoint, layer);
    }

    /// Returns the work for the state machine. The caller runs it, and then calls `route_envelopes`.
    pub(super) fn receive_through_relays(&mut self, endpoint: ProcessIndex, work: Work) -> Vec<Work> {
        let (now, layer) =
            (self.network.now, self.relay_layers.get_mut(&endpoint).expect("the process has relays"));
        let create_work = |(sender, message)| Work::Input(Input::Message(sender, message));
        match work {
            Work::Input(Input::Message(sender, message)) => {
                layer.handle_message(now, sender, message).into_iter().map(create_work).collect()
            }
            Work::Input(Input::Timer) if layer.get_next_deadline() <= now => {
                let participant =
                    self.validators.get(endpoint).and_then(|process| process.participant.as_ref());
                let producer = endpoint
                    .checked_sub(self.validators.len())
                    .and_then(|index| self.producers[index].running.as_ref());
                let deliveries = layer.handle_timer(now, |topic| match topic {
                    Topic::Proposal(rank) => {
                        participant.is_some_and(|replica| replica.get_open_rank() == Some(rank))
                    }
                    Topic::Probe(id) => producer.is_some_and(|running| running.producer.is_probe_open(id)),
                    _ => false,
                });
                deliveries.into_iter().map(create_work).chain([work]).collect()
            }
            work => vec![work],
        }
    }

    /// Sends what the state machine of `endpoint` has released.
    pub(super) fn route_envelopes(&mut self, endpoint: ProcessIndex, envelopes: Vec<Envelope>) {
        let participant = self.validators.get_mut(endpoint).and_then(|process| process.participant.as_mut());
        let Some(layer) = self.relay_layers.get_mut(&endpoint) else {
            return envelopes.into_iter().for_each(|envelope| self.queue_envelope(endpoint, envelope));
        };
        if let Some(participant) = &participant {
            layer.set_leader(participant.get_leader());
        }
        layer.route_envelopes(self.network.now, envelopes);
        let (mut envelopes, deadline) = (layer.take_envelopes(), layer.get_next_deadline());
        if let Some(participant) = participant {
            envelopes = participant.edit_relayed_envelopes(envelopes);
        }
        for envelope in envelopes {
            if matches!(envelope.message, Message::Relay(_)) {
                self.send_mutation(endpoint, &envelope);
            }
            self.queue_envelope(endpoint, envelope);
        }
        if deadline < Duration::MAX {
            self.set_timer(endpoint, deadline);
        }
    }
}
