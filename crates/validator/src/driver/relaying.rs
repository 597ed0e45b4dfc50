//! The driver's calls to the relay layer, which exists only with `Tuning::has_relays`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use wildgate_consensus::{Envelope, Input};
use wildgate_node::NodeConfig;
use wildgate_relay::{FIRST_DIRECT_ATTEMPT, RelayConfig, RelayLayer, Topic, create_secret_source};
use wildgate_types::{Committee, Message, Peer, ValidatorIndex};

use super::{Driver, PROMOTED_SUCCESSOR_COUNT};

pub(crate) fn create_relay_layer(
    config: &NodeConfig,
    committee: &Arc<Committee>,
    index: ValidatorIndex,
) -> Option<Box<RelayLayer>> {
    config.tuning.has_relays.then(|| {
        Box::new(RelayLayer::new(RelayConfig {
            committee: committee.clone(),
            identity: index.into(),
            block_interval: config.tuning.block_interval,
            secrets: create_secret_source(committee.clone(), config.keys.clone()),
            seed: rand::random(),
        }))
    })
}

impl Driver {
    #[inline(never)]
    pub(super) fn receive_through_relays(&mut self, sender: Peer, message: Message) -> anyhow::Result<()> {
        let Some(layer) = &mut self.relay_layer else { return Ok(()) };
        let now = self.start_time.elapsed();
        let deliveries = layer.handle_message(now, sender, message);
        self.handle_deliveries(now, deliveries)
    }

    fn handle_deliveries(&mut self, now: Duration, deliveries: Vec<(Peer, Message)>) -> anyhow::Result<()> {
        for (sender, message) in deliveries {
            if matches!(message, Message::Proposal(_)) {
                self.proposal_time.get_or_insert(now);
            }
            self.handle_input(Input::Message(sender, message))?;
        }
        self.send_through_relays(Vec::new());
        Ok(())
    }

    /// Also sends what this validator forwards for others.
    #[inline(never)]
    pub(super) fn send_through_relays(&mut self, envelopes: Vec<Envelope>) {
        let Some(layer) = &mut self.relay_layer else { return };
        layer.set_leader(self.participant.get_leader());
        layer.route_envelopes(self.start_time.elapsed(), envelopes);
        for Envelope { recipients, message } in
            self.participant.edit_relayed_envelopes(layer.take_envelopes())
        {
            self.validator.transport.multicast(recipients, &message);
        }
    }

    /// Prepares a view that is near, and returns the validators to stay connected to. `None` means those of a star.
    pub(super) fn plan_relay_connections(&mut self) -> Option<BTreeSet<ValidatorIndex>> {
        let (layer, index) = (self.relay_layer.as_mut()?, self.participant.get_index());
        // Of two validators in a home group, the lower one holds the connection.
        let mut peers: BTreeSet<_> = layer.list_home_group(index).filter(|&peer| peer > index).collect();
        let distance = self.forecast.get_own_view_distance();
        if distance <= PROMOTED_SUCCESSOR_COUNT {
            let certificate = self.participant.build_sync_info().highest_certificate;
            peers.extend(layer.prepare_own_view(&certificate.aggregate.signers));
        } else {
            layer.cancel_own_view();
        }
        let is_star_next =
            distance <= 1 && self.participant.get_view().attempt + distance as u32 >= FIRST_DIRECT_ATTEMPT;
        (!is_star_next).then_some(peers)
    }

    pub(super) fn get_relay_deadline(&self) -> Duration {
        self.relay_layer.as_ref().map_or(Duration::MAX, |layer| layer.get_next_deadline())
    }

    /// `now` is the start of the pass, so no reply that has arrived by then counts as missing.
    pub(super) fn handle_relay_timer(&mut self, now: Duration) -> anyhow::Result<()> {
        let Some(layer) = self.relay_layer.as_mut().filter(|layer| layer.get_next_deadline() <= now) else {
            return Ok(());
        };
        let open_topic = self.participant.get_open_rank().map(Topic::Proposal);
        let deliveries = layer.handle_timer(now, |topic| Some(topic) == open_topic);
        self.handle_deliveries(now, deliveries)
    }
}
