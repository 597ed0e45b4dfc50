//! `f` validators that send only what this script draws, and the honest validators' unequal base timeouts.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::*;

use crate::links::{Links, Loss};
use crate::messages::*;
use crate::support::*;

/// The longest base timeout, in block intervals.
const MAX_TIMER_FACTOR: f64 = 20.0;
const PRODUCER: Peer = Peer::Producer(ProducerId(0));

#[derive(Clone, Copy, Debug, Default)]
pub struct ActionCounts {
    /// Those for a view that no honest validator had left.
    pub hidden_certificate_count: u64,
    pub refused_proposal_count: u64,
}

pub struct Coalition {
    generator: ChaCha8Rng,
    /// The first one forges nothing, so that its checks are never suspended.
    members: Vec<ValidatorIndex>,
    /// In ascending order of base timeout.
    honest: Vec<ValidatorIndex>,
    links: Rc<RefCell<Links>>,
    /// Per step, in the order of `run_step`.
    action_probabilities: [f64; 6],
    /// Otherwise an action's recipients are those with the shortest base timeouts.
    random_subset_probability: f64,
    is_bimodal: bool,
    /// Gives each epoch's first honest leaders the longest base timeouts.
    should_follow_schedule: bool,
    epoch: Option<Epoch>,
    timer_refresh_time: Duration,
    pub actions: ActionCounts,
}

impl Coalition {
    pub fn start_attack(cluster: &mut Cluster, are_probes_lost: bool) -> Self {
        let seed = cluster.get_config().seed;
        let mut generator = ChaCha8Rng::seed_from_u64(seed);
        generator.set_stream(2);
        let mut honest: Vec<_> = cluster.get_committee().list_validators().collect();
        honest.shuffle(&mut generator);
        let members = honest.split_off(cluster.get_committee().get_quorum());
        for &member in &members {
            cluster.mark_byzantine(member);
            cluster.crash_validator(member.to_usize(), DiskFault::PowerLoss);
        }
        let links = Links::new(members.clone(), Loss::from_seed(seed), are_probes_lost, generator.clone());
        let links = Rc::new(RefCell::new(links));
        let filter = links.clone();
        cluster.set_filter(move |sender, recipient, message| {
            filter.borrow_mut().filter_message(sender, recipient, message)
        });
        Self {
            action_probabilities: [(); 6].map(|()| *[0.0, 0.02, 0.2, 1.0].choose(&mut generator).unwrap()),
            random_subset_probability: *[0.0, 0.01, 0.5].choose(&mut generator).unwrap(),
            is_bimodal: generator.random(),
            should_follow_schedule: generator.random(),
            generator,
            members,
            honest,
            links,
            epoch: None,
            timer_refresh_time: Duration::ZERO,
            actions: ActionCounts::default(),
        }
    }

    pub fn count_lost_messages(&self) -> u64 {
        self.links.borrow().lost_count
    }

    /// Renews each base timeout before it expires, and after each real probe.
    fn refresh_timers(&mut self, cluster: &mut Cluster) {
        let replicas = self.honest.iter().map(|index| get_replica(cluster, index.to_usize()));
        let latest = replicas.max_by_key(|replica| replica.get_view()).unwrap();
        if self.epoch.replace(latest.get_view().epoch) != self.epoch && self.should_follow_schedule {
            let leaders =
                latest.get_schedule().list_successors(cluster.get_config().validator_count as u32 - 1);
            self.honest = leaders.into_iter().rev().filter(|index| !self.members.contains(index)).collect();
            self.timer_refresh_time = Duration::ZERO;
        }
        let (probed, is_due) = (
            std::mem::take(&mut self.links.borrow_mut().probed),
            self.timer_refresh_time <= cluster.get_time(),
        );
        if is_due {
            self.timer_refresh_time = cluster.get_time() + SECOND;
        }
        for (index, validator) in
            self.honest.iter().enumerate().filter(|(_, validator)| is_due || probed.contains(validator))
        {
            let fraction = index as f64 / (self.honest.len() - 1) as f64;
            let factor = 1.0
                + (MAX_TIMER_FACTOR - 1.0)
                    * if self.is_bimodal { f64::from(fraction > 0.5) } else { fraction };
            set_base_timeout(cluster, *validator, cluster.get_config().tuning.block_interval.mul_f64(factor));
        }
    }

    fn draw_recipients(&mut self) -> Vec<Peer> {
        let (mut candidates, half_count) = (self.honest.clone(), self.honest.len().div_ceil(2));
        let counts = [1, half_count, half_count, self.generator.random_range(1..=candidates.len())];
        if self.generator.random_bool(self.random_subset_probability) {
            candidates.shuffle(&mut self.generator);
        }
        candidates
            .into_iter()
            .take(*counts.choose(&mut self.generator).unwrap())
            .map(Peer::Validator)
            .collect()
    }

    fn send_to_some(&mut self, cluster: &mut Cluster, sender: ValidatorIndex, message: Message) {
        cluster.send_message(sender.to_usize(), &self.draw_recipients(), message);
    }

    /// For one of the last views that have enough honest timeouts.
    fn draw_certificate(&mut self, committee: &Committee) -> Option<TimeoutCertificate> {
        let (links, required_count) = (self.links.borrow(), committee.get_quorum() - self.members.len());
        let mut candidates = links.shares.iter().rev().filter(|(_, shares)| shares.len() >= required_count);
        let (&view, shares) = candidates.nth(self.generator.random_range(0..6_usize).saturating_sub(3))?;
        Some(aggregate_timeouts(committee, view, shares, &self.members))
    }

    pub fn run_step(&mut self, cluster: &mut Cluster) {
        self.refresh_timers(cluster);
        let [should_reveal, should_forge, should_provoke, should_propose, should_report, should_reply] =
            self.action_probabilities.map(|probability| self.generator.random_bool(probability));
        let committee = cluster.get_committee().clone();
        let replica = get_replica(cluster, self.honest.choose(&mut self.generator).unwrap().to_usize());
        let (view, leader) = (replica.get_view(), replica.get_leader());
        let forger = *self.members[1..].choose(&mut self.generator).unwrap();
        if should_forge {
            self.send_to_some(
                cluster,
                forger,
                Message::SyncInfo(build_sync_info(&committee, forge_certificate(&committee, view))),
            );
        }
        if should_reveal && let Some(certificate) = self.draw_certificate(&committee) {
            let is_hidden = cluster.get_leaders().keys().next_back() == Some(&certificate.view);
            self.actions.hidden_certificate_count += u64::from(is_hidden);
            self.send_to_some(
                cluster,
                self.members[0],
                Message::SyncInfo(build_sync_info(&committee, certificate)),
            );
        }
        if should_report && let Some(certificate) = self.draw_certificate(&committee) {
            let sync_info = build_sync_info(&committee, certificate);
            let progress = Progress { committed: None, sync_info, next_proposal_delay_us: None };
            cluster.send_message(self.members[0].to_usize(), &[PRODUCER], Message::Progress(progress));
        }
        if should_reply {
            let signature = sign_timeout(&committee, forger, view.get_next_attempt());
            cluster.send_message(
                forger.to_usize(),
                &[PRODUCER],
                Message::ProbeReply {
                    probe_id: 0,
                    view,
                    signature: Some(signature),
                    status: Default::default(),
                },
            );
        }
        if should_provoke && self.members.contains(&leader) {
            // Only a producer may send this message, so its recipients time out.
            self.send_to_some(cluster, leader, Message::ProgressRequest { first_height: Height(0) });
        }
        if should_propose && self.members.contains(&leader) {
            self.actions.refused_proposal_count += 1;
            self.send_to_some(cluster, leader, build_refused_proposal(&committee, leader, view, None));
        }
    }
}
