//! A replica behind the stages of its current behaviors.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use wildgate_consensus::{Envelope, Input, Now, Output, Replica, ReplicaConfig, Restored};
use wildgate_relay::compute_view_start_delay;
use wildgate_types::{
    Behavior, Blob, BlsSignature, Digest, Height, History, Hostility, Message, RelayMessage, Shard,
    ShareSigner,
};

use crate::attack::{Attack, AttackContext, AttackEffects};
use crate::behaviors::{create_attack, withhold_shards};
use crate::{BehaviorCounters, HistoryForger, ResponseForger};

/// Gives the stages the voting key that the replica owns.
struct SharedSigner(Arc<dyn ShareSigner>);

impl ShareSigner for SharedSigner {
    fn sign_share(&self, message: &Digest) -> BlsSignature {
        self.0.sign_share(message)
    }

    fn build_hint(&self, message: &Digest) -> Blob {
        self.0.build_hint(message)
    }

    fn sign_with_hint(&self, message: &Digest, hint: &[u8]) -> BlsSignature {
        self.0.sign_with_hint(message, hint)
    }
}

struct Stage {
    attack: Box<dyn Attack>,
    /// What the attack sent in reply to an input. It joins the output behind this stage.
    replies: Vec<Envelope>,
}

/// Is driven like a [`Replica`], and dereferences to it for reads.
pub struct Participant {
    replica: Replica,
    now: Now,
    signer: Arc<dyn ShareSigner>,
    block_interval: Duration,
    relay_delay: Duration,
    hostility: Hostility,
    /// Inputs pass the stages in ascending order and messages in descending order, so the first
    /// behavior, `silent`, is next to the network.
    stages: BTreeMap<Behavior, Stage>,
    counters: BehaviorCounters,
    effects: AttackEffects,
}

impl Deref for Participant {
    type Target = Replica;

    fn deref(&self) -> &Replica {
        &self.replica
    }
}

impl Participant {
    /// The participant is honest until `set_hostility`.
    pub fn new(config: ReplicaConfig, restored: Restored, history: &dyn History, now: Now) -> Self {
        let signer: Arc<dyn ShareSigner> = config.signer.into();
        let config = ReplicaConfig { signer: Box::new(SharedSigner(signer.clone())), ..config };
        Self {
            signer,
            now,
            block_interval: config.tuning.block_interval,
            relay_delay: compute_view_start_delay(config.tuning.block_interval)
                * u32::from(config.tuning.has_relays),
            hostility: Hostility::default(),
            stages: BTreeMap::new(),
            counters: BehaviorCounters::default(),
            effects: AttackEffects {
                generator: ChaCha8Rng::seed_from_u64(config.nonce),
                envelopes: Vec::new(),
                injected_inputs: VecDeque::new(),
                next_deadline: Duration::MAX,
            },
            replica: Replica::new(config, restored, history, now),
        }
    }

    /// Behaviors that continue keep their state. Messages that an ended behavior held are dropped.
    pub fn set_hostility(&mut self, hostility: Hostility) {
        if !hostility.behaviors.is_empty() {
            self.mark_key_shared();
        }
        self.replica.allow_learners(hostility.behaviors.is_empty());
        self.stages.retain(|behavior, _| hostility.behaviors.contains(behavior));
        for &behavior in &hostility.behaviors {
            self.stages
                .entry(behavior)
                .or_insert_with(|| Stage { attack: create_attack(behavior), replies: Vec::new() });
        }
        self.effects.next_deadline = if self.stages.is_empty() { Duration::MAX } else { Duration::ZERO };
        self.hostility = hostility;
    }

    /// Call after each start of a validator that has ever had a behavior. See [`Replica::mark_key_shared`].
    pub fn mark_key_shared(&mut self) {
        self.replica.mark_key_shared();
    }

    /// See [`Replica::record_fsync`].
    pub fn record_fsync(&mut self, end_time: Duration, duration: Duration) {
        self.replica.record_fsync(end_time, duration);
    }

    /// Call before any code edits or drops this validator's proposals, since bundles would bypass it.
    pub fn disable_learners(&mut self) {
        self.replica.allow_learners(false);
    }

    /// See [`Replica::set_min_learner_network_size`].
    pub fn set_min_learner_network_size(&mut self, validator_count: usize) {
        self.replica.set_min_learner_network_size(validator_count);
    }

    pub fn has_behavior(&self, behavior: Behavior) -> bool {
        self.stages.contains_key(&behavior)
    }

    pub fn get_counters(&self) -> &BehaviorCounters {
        &self.counters
    }

    /// The source of false HTTP answers, while `lie_to_clients` is in force.
    pub fn get_response_forger(&self) -> Option<ResponseForger> {
        self.has_behavior(Behavior::LieToClients).then(|| ResponseForger::new(self.counters.clone()))
    }

    /// What alters each `HistoryResponse`, while `silent` or `forge_checkpoints` is in force.
    pub fn get_history_forger(&self) -> Option<HistoryForger> {
        let mut behaviors = [Behavior::Silent, Behavior::ForgeCheckpoints].into_iter();
        let behavior = behaviors.find(|&behavior| self.has_behavior(behavior))?;
        Some(HistoryForger { behavior, counters: self.counters.clone() })
    }

    /// Passes the contents of a `ShardResponse` through the behaviors. `None` means no response.
    pub fn edit_shard_response(
        &mut self,
        blocks: Vec<(Height, Vec<Shard>)>,
    ) -> Option<Vec<(Height, Vec<Shard>)>> {
        if self.has_behavior(Behavior::Silent) {
            self.counters.record_action(Behavior::Silent);
            return None;
        }
        if self.has_behavior(Behavior::WithholdData) {
            self.counters.record_action(Behavior::WithholdData);
            return withhold_shards(&mut self.effects.generator, blocks);
        }
        Some(blocks)
    }

    /// Passes the output of the relay layer through the behaviors. They have seen this validator's own messages before.
    pub fn edit_relayed_envelopes(&mut self, mut envelopes: Vec<Envelope>) -> Vec<Envelope> {
        if envelopes.is_empty() || self.stages.is_empty() {
            return envelopes;
        }
        let mut stages = std::mem::take(&mut self.stages);
        for (&behavior, Stage { attack, .. }) in stages.iter_mut().rev() {
            let context = &mut self.create_context(behavior);
            for envelope in envelopes {
                match envelope.message {
                    Message::Relay(RelayMessage::Entry { .. } | RelayMessage::ReplyList { .. }) => {
                        attack.intercept_forwarding(context, envelope)
                    }
                    _ => context.send_envelope(envelope),
                }
            }
            envelopes = std::mem::take(&mut self.effects.envelopes);
        }
        self.stages = stages;
        envelopes
    }

    pub fn get_next_deadline(&self) -> Duration {
        self.replica.get_next_deadline().min(self.effects.next_deadline)
    }

    pub fn handle_input(&mut self, now: Now, input: Input, history: &dyn History) {
        self.now = now;
        if self.stages.is_empty() {
            return self.replica.handle_input(now, input, history);
        }
        self.effects.next_deadline = Duration::MAX;
        let mut stages = std::mem::take(&mut self.stages);
        let input = stages.iter_mut().try_fold(input, |input, (&behavior, stage)| {
            let input = stage.attack.intercept_input(&mut self.create_context(behavior), input);
            stage.replies.append(&mut self.effects.envelopes);
            input
        });
        self.replica.handle_input(now, input.unwrap_or(Input::Timer), history);
        while let Some(input) = self.effects.injected_inputs.pop_front() {
            self.replica.handle_input(now, input, history);
        }
        self.stages = stages;
    }

    pub fn take_output(&mut self) -> Output {
        let mut output = self.replica.take_output();
        if self.stages.is_empty() {
            return output;
        }
        let mut stages = std::mem::take(&mut self.stages);
        for (&behavior, Stage { attack, replies }) in stages.iter_mut().rev() {
            let context = &mut self.create_context(behavior);
            run_stage(attack.as_mut(), context, &mut output.messages);
            run_stage(attack.as_mut(), context, &mut output.durable_messages);
            attack.advance_state(context);
            output.messages.append(replies);
            output.messages.append(&mut self.effects.envelopes);
        }
        self.stages = stages;
        output
    }

    fn create_context(&mut self, behavior: Behavior) -> AttackContext<'_> {
        AttackContext {
            behavior,
            now: self.now.elapsed,
            block_interval: self.block_interval,
            relay_delay: self.relay_delay,
            replica: &self.replica,
            hostility: &self.hostility,
            signer: self.signer.as_ref(),
            counters: &self.counters,
            effects: &mut self.effects,
        }
    }
}

fn run_stage(attack: &mut dyn Attack, context: &mut AttackContext<'_>, envelopes: &mut Vec<Envelope>) {
    envelopes.drain(..).for_each(|envelope| attack.intercept_envelope(context, envelope));
    envelopes.append(&mut context.effects.envelopes);
}
