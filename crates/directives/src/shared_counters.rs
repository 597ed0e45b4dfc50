//! The counters of a request fault that the fault plan keeps, and how a gateway asks the controller to change them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::FaultId;

/// On the control API. It takes a `CounterProposal`, and returns a `CounterResponse`.
pub const COUNTERS_PATH: &str = "/v1/controller/counters";
/// Bounds the kinds that one `once_per_kind` fault selects, and with them the size of the plan.
pub const MAX_COUNTER_COUNT: usize = 1_000;
/// The counter that a fault's `count` limits.
pub const COUNT_COUNTER_ID: u64 = 0;

/// By the id of a counter. No count is 0.
pub type Counts = BTreeMap<u64, u64>;

/// By the id of a counter. A count may be 0, and an absent one is unknown.
pub type UsedTurns = BTreeMap<u64, u64>;

/// Adds `sign` times each of `differences` to `counts`.
pub fn add_counts(counts: &mut Counts, differences: &Counts, sign: i64) {
    for (&id, &difference) in differences {
        let count = counts.remove(&id).unwrap_or(0).saturating_add_signed(sign * difference as i64);
        counts.extend((count > 0).then_some((id, count)));
    }
}

/// All that one process of a gateway has counted. A proposal replaces it, so one with an unknown result can be corrected.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CounterShare {
    /// Of the latest proposal.
    pub sequence: u64,
    pub counts: Counts,
    #[serde(default)]
    pub gateway: u16,
    /// The turns of `COUNT_COUNTER_ID` that requests have used. The process may still return the others.
    #[serde(default)]
    pub request_count: u64,
    /// Another process of `gateway`, or its supervisor, has settled the share since, so this one returns no further turn.
    #[serde(default)]
    pub is_final: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedCounters {
    /// Counts the changes.
    pub version: u64,
    /// They include all `shares`.
    pub counts: Counts,
    /// By `CounterProposal::share_id`.
    #[serde(default)]
    pub shares: BTreeMap<u64, CounterShare>,
    /// No other gateway competes for the counts. The plan keeps them only to outlast the gateway's machine.
    #[serde(default)]
    pub has_one_target: bool,
}

impl SharedCounters {
    /// The counts without those of the share `share_id`.
    pub fn exclude_share(&self, share_id: u64) -> Counts {
        let mut counts = self.counts.clone();
        self.shares.get(&share_id).inspect(|share| add_counts(&mut counts, &share.counts, -1));
        counts
    }

    /// The requests that a fault with a `count` has affected at least.
    pub fn count_requests(&self) -> u64 {
        self.shares.values().map(|share| share.request_count).sum()
    }

    /// The turns of `COUNT_COUNTER_ID` that no later request can get.
    pub fn count_final_turns(&self) -> u64 {
        let count_turns = |share: &CounterShare| match share.is_final {
            true => share.counts.get(&COUNT_COUNTER_ID).copied().unwrap_or(0),
            false => share.request_count,
        };
        self.shares.values().map(count_turns).sum()
    }

    /// The shares of `gateway` that are not final, by id, with their used turns. `read_used_turns` takes the ids of a share and a counter.
    pub fn list_unsettled_shares(
        &self,
        gateway: u16,
        mut read_used_turns: impl FnMut(u64, u64) -> Option<u64>,
    ) -> BTreeMap<u64, UsedTurns> {
        let shares = self.shares.iter().filter(|(_, share)| share.gateway == gateway && !share.is_final);
        BTreeMap::from_iter(shares.map(|(&share_id, share)| {
            let counter_ids = share.counts.keys().copied().chain([COUNT_COUNTER_ID]);
            (share_id, counter_ids.filter_map(|id| Some((id, read_used_turns(share_id, id)?))).collect())
        }))
    }

    /// Replaces the turns that the process of `share_id` has taken by those that its requests have used.
    /// A counter that `used_turns` lacks keeps its turns.
    pub fn settle_share(&mut self, share_id: u64, used_turns: &UsedTurns) {
        let Some(share) = self.shares.get_mut(&share_id) else { return };
        add_counts(&mut self.counts, &share.counts, -1);
        share.counts.extend(used_turns);
        share.counts.retain(|_, count| *count > 0);
        add_counts(&mut self.counts, &share.counts, 1);
        share.request_count = used_turns.get(&COUNT_COUNTER_ID).copied().unwrap_or(share.request_count);
    }

    /// Returns `false`, and keeps the counts of its share, if `proposal` would exceed one of its limits or a later one has arrived.
    pub fn apply_proposal(
        &mut self,
        CounterProposal { share_id, share, limits, abandoned_shares, .. }: CounterProposal,
    ) -> bool {
        if share.sequence <= self.shares.entry(share_id).or_default().sequence {
            return false;
        }
        for (abandoned_id, used_turns) in abandoned_shares {
            self.settle_share(abandoned_id, &used_turns);
            self.shares.entry(abandoned_id).and_modify(|share| share.is_final = true);
        }
        let mut counts = self.exclude_share(share_id);
        let present = self.shares.entry(share_id).or_default();
        (present.sequence, present.gateway, present.is_final) = (share.sequence, share.gateway, false);
        self.version += 1;
        add_counts(&mut counts, &share.counts, 1);
        let is_within_limits = limits.iter().all(|(id, limit)| counts.get(id) <= Some(limit));
        if is_within_limits {
            (*present, self.counts) = (share, counts);
        }
        is_within_limits
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct CounterProposal {
    pub fault_id: FaultId,
    /// Random.
    pub share_id: u64,
    pub share: CounterShare,
    /// For the total of each counter that `share` raises.
    pub limits: Counts,
    /// Of the gateway's earlier processes, by their `share_id`. They become final.
    pub abandoned_shares: BTreeMap<u64, UsedTurns>,
}

#[derive(Serialize, Deserialize)]
pub struct CounterResponse {
    /// The result of `SharedCounters::apply_proposal`.
    pub is_committed: bool,
    /// `None` if the fault has ended.
    pub counters: Option<SharedCounters>,
}
