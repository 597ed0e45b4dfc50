//! An origin's assignment of members to relays.
//!
//! A missing reply does not show whether the member or its relay is faulty. So the member moves to another relay, and
//! no relay is replaced while it delivers any reply. An honest member then stays at the first honest relay that it gets,
//! whatever the other members of that group do.

use std::collections::{BTreeMap, BTreeSet};

use rand::Rng;
use rand::seq::SliceRandom;
use wildgate_types::limits::{MAX_RELAY_GROUP_SIZE, MAX_VALIDATOR_COUNT};
use wildgate_types::{Committee, Peer, SignerSet, ValidatorIndex};

/// A group may grow to this multiple of its first size.
const MAX_GROWTH_FACTOR: usize = 2;
const _: () = assert!((MAX_VALIDATOR_COUNT.isqrt() + 2) * MAX_GROWTH_FACTOR <= MAX_RELAY_GROUP_SIZE);
/// After this many consecutive misses, a member is probably faulty itself. Each move may cost its new relay a handshake,
/// so only one in `RETRY_MISS_PERIOD` further misses causes one.
const MAX_RETRIED_MISS_COUNT: u32 = 4;
const RETRY_MISS_PERIOD: u32 = 16;

pub(crate) struct Routes {
    /// By group.
    relays: Vec<ValidatorIndex>,
    /// By group: another validator of that home group, which replaces the first relay. It needs no handshake.
    spares: Vec<Option<ValidatorIndex>>,
    /// By member.
    groups: BTreeMap<ValidatorIndex, usize>,
    /// The validators that replace relays.
    candidates: Vec<ValidatorIndex>,
    /// By member: the attempts since its latest reply.
    miss_counts: BTreeMap<ValidatorIndex, u32>,
}

fn count_groups(committee: &Committee) -> usize {
    committee.get_validator_count().isqrt()
}

/// The group of `validator` in every origin's first assignment. It is fixed, so that its connections can be open in advance.
pub(crate) fn get_home_group(committee: &Committee, validator: ValidatorIndex) -> usize {
    validator.to_usize() % count_groups(committee)
}

impl Routes {
    /// Prefers `signers` as relays, which excludes the validators that are silent or down.
    pub fn draw_routes(
        committee: &Committee,
        origin: Peer,
        signers: Option<&SignerSet>,
        generator: &mut impl Rng,
    ) -> Self {
        let mut members: Vec<_> =
            committee.list_validators().filter(|&index| origin != index.into()).collect();
        let groups: BTreeMap<_, _> =
            members.iter().map(|&member| (member, get_home_group(committee, member))).collect();
        let is_signer = |member: &ValidatorIndex| signers.is_some_and(|signers| signers.contains(*member));
        members.shuffle(generator);
        members.sort_by_key(|member| !is_signer(member));
        let draw_pair = |group| {
            let mut drawn = members.iter().copied().filter(|member| groups[member] == group);
            (drawn.next().expect("a group has two validators"), drawn.next())
        };
        let (relays, spares) = (0..count_groups(committee)).map(draw_pair).unzip();
        if members.iter().any(is_signer) {
            members.retain(is_signer);
        }
        Self { relays, spares, groups, candidates: members, miss_counts: BTreeMap::new() }
    }

    /// With the spares.
    pub fn list_relays(&self) -> Vec<ValidatorIndex> {
        self.relays.iter().chain(self.spares.iter().flatten()).copied().collect()
    }

    pub fn get_relay(&self, member: ValidatorIndex) -> ValidatorIndex {
        self.groups.get(&member).map_or(member, |&group| self.relays[group])
    }

    pub fn record_reply(&mut self, member: ValidatorIndex) {
        self.miss_counts.remove(&member);
    }

    /// Returns whether `member` is worth another attempt that no quorum depends on.
    pub fn record_miss(&mut self, member: ValidatorIndex) -> bool {
        let count = self.miss_counts.entry(member).or_default();
        *count += 1;
        *count <= MAX_RETRIED_MISS_COUNT || count.is_multiple_of(RETRY_MISS_PERIOD)
    }

    /// Moves `members` to random groups, the empty ones first, and replaces the relay of each group that is empty without
    /// them. A validator among `members` becomes a relay only if all candidates are. But a group that is empty for the
    /// first time keeps its members, and gets its spare.
    pub fn move_members(&mut self, members: &BTreeSet<ValidatorIndex>, generator: &mut impl Rng) {
        let group_size = self.groups.len() / self.relays.len() + 1;
        let mut sizes = vec![0; self.relays.len()];
        for (member, &group) in &self.groups {
            sizes[group] += usize::from(!members.contains(member));
        }
        let mut members = members.clone();
        for (group, size) in sizes.iter_mut().enumerate() {
            if let Some(spare) =
                self.spares[group].take_if(|_| *size == 0).filter(|spare| !self.relays.contains(spare))
            {
                let staying_members =
                    members.extract_if(.., |member| self.groups.get(member) == Some(&group));
                (self.relays[group], *size) = (spare, staying_members.count());
            }
        }
        let mut order: Vec<_> = (0..self.relays.len()).collect();
        order.shuffle(generator);
        order.sort_by_key(|&group| sizes[group] > 0);
        let mut candidates = self.candidates.clone();
        candidates.shuffle(generator);
        candidates.sort_by_key(|candidate| members.contains(candidate));
        let (previous_relays, mut remaining) = (self.relays.clone(), members.iter());
        let mut candidates = candidates.into_iter().filter(|candidate| !previous_relays.contains(candidate));
        for group in order {
            if sizes[group] == 0 {
                self.relays[group] = candidates.next().unwrap_or(self.relays[group]);
            }
            let free_count = (MAX_GROWTH_FACTOR * group_size - sizes[group]).min(group_size);
            self.groups.extend(remaining.by_ref().take(free_count).map(|&member| (member, group)));
        }
    }
}
