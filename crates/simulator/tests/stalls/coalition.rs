//! Validators `0..33` under the control of a script, and what the script observes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::*;

use crate::load::*;
use crate::messages::*;
use crate::support::*;

pub const HOSTILE_COUNT: usize = 33;
/// The honest shares that complete a quorum.
pub const REQUIRED_SHARE_COUNT: usize = HOSTILE_COUNT + 1;

pub fn is_hostile(peer: impl Into<Peer>) -> bool {
    matches!(peer.into(), Peer::Validator(index) if index.to_usize() < HOSTILE_COUNT)
}

pub fn list_hostile() -> Vec<ValidatorIndex> {
    list_validators(0..HOSTILE_COUNT as u16)
}

pub fn list_honest() -> Vec<ValidatorIndex> {
    list_validators(HOSTILE_COUNT as u16..100)
}

/// The latest view that any validator has entered, with its leader.
pub fn get_view_and_leader(cluster: &Cluster) -> (View, ValidatorIndex) {
    cluster.get_leaders().last_key_value().map(|(&view, &leader)| (view, leader)).expect("an epoch has ended")
}

/// Takes the recipient and a message of a member's replica, and returns whether it is delivered.
type Policy = Box<dyn FnMut(Peer, &Message) -> bool>;

#[derive(Default)]
pub struct Traffic {
    /// The timeouts that members have received.
    received_shares: BTreeMap<View, Shares>,
    /// The timeouts in the replies to probes.
    probe_shares: BTreeMap<View, Shares>,
    /// The latest one, by recipient.
    pub proposals: BTreeMap<ValidatorIndex, Proposal>,
    pub latest_rank: Rank,
    /// The id and the base timeout of each probe.
    pub probes: BTreeMap<u64, Duration>,
    /// The recipients of batches in the order of delivery, without consecutive duplicates.
    pub batch_recipients: Vec<ValidatorIndex>,
    /// The latest view that the producer has shown to be in.
    pub producer_view: View,
    /// The delivered messages of members.
    pub hostile_message_count: usize,
    policy: Option<Policy>,
}

impl Traffic {
    fn record_message(&mut self, sender: Peer, recipient: Peer, message: &Message) -> bool {
        match (sender, recipient, message) {
            (Peer::Validator(signer), _, Message::Timeout(timeout))
                if is_hostile(recipient) && !is_hostile(signer) =>
            {
                self.received_shares.entry(timeout.view).or_default().insert(signer, timeout.signature);
            }
            (_, _, Message::ProbeReply { probe_id: INJECTED_PROBE_ID, .. }) => return false,
            (Peer::Validator(signer), _, Message::ProbeReply { view, signature: Some(signature), .. })
                if !is_hostile(signer) =>
            {
                self.probe_shares.entry(*view).or_default().insert(signer, *signature);
            }
            (_, Peer::Validator(recipient), Message::Proposal(proposal)) => {
                self.latest_rank = self.latest_rank.max(proposal.block.rank);
                self.proposals.insert(recipient, proposal.clone());
            }
            (Peer::Producer(_), Peer::Validator(recipient), Message::Batch(_))
                if self.batch_recipients.last() != Some(&recipient) =>
            {
                self.batch_recipients.push(recipient);
            }
            (_, _, Message::Probe(probe)) => {
                self.probes.insert(probe.probe_id, Duration::from_micros(probe.base_timeout_us.into()));
                self.producer_view = self.producer_view.max(probe.view);
            }
            (
                Peer::Producer(_),
                _,
                Message::SyncInfo(SyncInfo { timeout_certificate: Some(certificate), .. }),
            ) => {
                self.producer_view = self.producer_view.max(certificate.view.get_next_attempt());
            }
            _ => {}
        }
        let is_delivered =
            !is_hostile(sender) || self.policy.as_mut().is_none_or(|policy| policy(recipient, message));
        self.hostile_message_count += usize::from(is_delivered && is_hostile(sender));
        is_delivered
    }
}

pub struct Coalition {
    pub cluster: Cluster,
    pub traffic: Rc<RefCell<Traffic>>,
    start_time: Duration,
    first_view: View,
}

impl Coalition {
    /// The members' replicas follow the protocol until `set_policy` or `Cluster::set_behaviors`.
    pub fn new(mut cluster: Cluster) -> Self {
        list_hostile().into_iter().for_each(|member| cluster.mark_byzantine(member));
        let traffic = Rc::<RefCell<Traffic>>::default();
        let observer = traffic.clone();
        cluster.set_filter(move |sender, recipient, message| {
            observer.borrow_mut().record_message(sender, recipient, message)
        });
        Self { start_time: cluster.get_time(), first_view: get_view_and_leader(&cluster).0, cluster, traffic }
    }

    pub fn start_seed(seed: u64) -> Self {
        Self::new(start_load(Cluster::new(build_load_config(seed))))
    }

    pub fn set_policy(&mut self, policy: impl FnMut(Peer, &Message) -> bool + 'static) {
        self.traffic.borrow_mut().policy = Some(Box::new(policy));
    }

    /// Excludes the earlier requests and views from the results.
    pub fn restart_measurement(&mut self) {
        (self.start_time, self.first_view) = (self.cluster.get_time(), get_view_and_leader(&self.cluster).0);
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.cluster.get_time() - self.start_time
    }

    /// Bypasses the policy and the rate limits, so it is for single messages.
    pub fn inject_message(
        &mut self,
        sender: ValidatorIndex,
        recipients: &[ValidatorIndex],
        message: &Message,
    ) {
        for recipient in recipients {
            self.cluster.queue_input(recipient.to_usize(), Input::Message(sender.into(), message.clone()));
        }
    }

    pub fn send_message(&mut self, sender: ValidatorIndex, recipients: &[ValidatorIndex], message: Message) {
        let recipients: Vec<_> = recipients.iter().copied().map(Peer::Validator).collect();
        self.cluster.send_message(sender.to_usize(), &recipients, message);
    }

    /// In a view that a member leads, the replies to probes count too, since that leader could provoke those timeouts.
    pub fn build_certificate(&self, view: View) -> Option<TimeoutCertificate> {
        let traffic = self.traffic.borrow();
        let is_member_leading =
            self.cluster.get_leaders().get(&view).is_some_and(|&leader| is_hostile(leader));
        let sources = [
            traffic.received_shares.get(&view),
            traffic.probe_shares.get(&view).filter(|_| is_member_leading),
        ];
        let shares: Shares = sources.into_iter().flatten().flat_map(Shares::clone).collect();
        let aggregate_shares =
            || aggregate_timeouts(self.cluster.get_committee(), view, &shares, &list_hostile());
        (shares.len() >= REQUIRED_SHARE_COUNT).then(aggregate_shares)
    }

    pub fn build_certificate_message(&self, certificate: TimeoutCertificate) -> Message {
        Message::SyncInfo(build_sync_info(self.cluster.get_committee(), certificate))
    }

    /// Its view is too distant to end before a postponed check, so each recipient must verify it.
    pub fn build_forgery(&self) -> Message {
        let view = View::new(Epoch(get_view_and_leader(&self.cluster).0.epoch.0 + 100), 0);
        self.build_certificate_message(forge_certificate(self.cluster.get_committee(), view))
    }

    /// The honest validators in the order of their next views.
    pub fn list_honest_successors(&self) -> Vec<ValidatorIndex> {
        let (view, _) = get_view_and_leader(&self.cluster);
        let mut replicas = (0..100).map(|endpoint| get_replica(&self.cluster, endpoint));
        let replica =
            replicas.find(|replica| replica.get_view() == view).expect("a validator is in the view");
        let successors = replica.get_schedule().list_successors(view.attempt).into_iter();
        successors.filter(|&validator| !is_hostile(validator)).collect()
    }

    /// Whether an honest validator has left `view`, while another one and the producer have not.
    pub fn is_view_split(&self, view: View) -> bool {
        let later_count =
            list_honest().into_iter().filter(|&index| get_view(&self.cluster, index) > view).count();
        (1..list_honest().len()).contains(&later_count) && self.traffic.borrow().producer_view <= view
    }

    pub fn get_max_base_timeout(&self) -> Duration {
        self.traffic.borrow().probes.values().copied().max().unwrap_or_default()
    }

    /// For each view with an honest leader since the start: whether a timeout certificate ended it.
    pub fn list_honest_failures(&self) -> Vec<bool> {
        let leaders = self.cluster.get_leaders();
        let honest_views = leaders.range(self.first_view..).filter(|(_, leader)| !is_hostile(**leader));
        honest_views.map(|(view, _)| leaders.contains_key(&view.get_next_attempt())).collect()
    }

    /// Allows the deposition of one honest leader in four.
    #[track_caller]
    pub fn assert_honest_leaders_stay(&self) {
        let failures = self.list_honest_failures();
        let deposed_count = failures.iter().filter(|&&is_deposed| is_deposed).count();
        assert!(
            deposed_count * 4 <= failures.len(),
            "{deposed_count} of {} honest leaders deposed",
            failures.len()
        );
    }

    #[track_caller]
    pub fn assert_no_honest_leader_is_deposed(&self) {
        let failures = self.list_honest_failures();
        assert!(!failures.contains(&true), "an honest leader was deposed: {failures:?}");
    }

    /// Requires `bounds` of all requests since the start.
    #[track_caller]
    pub fn assert_service(&mut self, attack: &str, bounds: ServiceBounds) {
        let report = self.cluster.require_service(self.start_time, bounds);
        let failures = self.list_honest_failures();
        let description = format!(
            "{attack}, seed {}: p50 {:.2?}, p99 {:.2?}, longest stall {:.2?}, base timeout up to {:.0?}, {} of {} honest leaders deposed",
            self.cluster.get_config().seed,
            report.p50_latency.min(3_600 * SECOND),
            report.p99_latency.min(3_600 * SECOND),
            report.longest_stall,
            self.get_max_base_timeout(),
            failures.iter().filter(|&&is_deposed| is_deposed).count(),
            failures.len(),
        );
        println!("{description}");
        assert!(self.cluster.get_failures().is_empty(), "{description}: {:?}", self.cluster.get_failures());
    }
}
