//! The exchange of partial signatures between operators, and the cache of its results.
//!
//! An operator that needs a round sends the others its own partial and a request for theirs. Whichever
//! of two operators reaches the round later thereby completes it for both, so no early partial is kept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use wildgate_types::limits::OPERATOR_COUNT;
use wildgate_types::{BlsSignature, Committee, Message, OperatorIndex, Peer, Round, get_share_index};

use crate::pacing::Pace;
use crate::signing_log::StoredRound;
use crate::{MAX_BACKLOG_ROUND_COUNT, OperatorSigner, Recipient};

/// Beyond this, the round that was computed first is dropped; it can be computed again.
const MAX_CACHED_ROUND_COUNT: usize = 4_096;
/// Beyond this, the round that has waited longest is dropped; its requesters ask again.
pub(crate) const MAX_PENDING_ROUND_COUNT: usize = 4 * MAX_BACKLOG_ROUND_COUNT as usize;

/// Each retry asks for the newest pending round and this many others, in turn. After an outage of two operators, the
/// third would otherwise complete all its pending rounds at once.
const RETRIED_OLD_ROUND_COUNT: usize = 2;
/// The partials that another operator can make this one sign. An honest one's queues are slower.
const PARTIAL_PACE: Pace = Pace::new(4, 64);
/// The invalid partials that another operator can make this one check.
const INVALID_PARTIAL_PACE: Pace = Pace::new(250, 4);

/// A map by round that drops its earliest insertion when it is full.
struct BoundedMap<Value, const CAPACITY: usize> {
    values: BTreeMap<Round, Value>,
    insertions: VecDeque<Round>,
}

impl<Value, const CAPACITY: usize> BoundedMap<Value, CAPACITY> {
    fn new() -> Self {
        Self { values: BTreeMap::new(), insertions: VecDeque::new() }
    }

    fn get_or_insert(&mut self, round: Round, create_value: impl FnOnce() -> Value) -> &mut Value {
        if !self.values.contains_key(&round) {
            if self.insertions.len() == CAPACITY
                && let Some(evicted) = self.insertions.pop_front()
            {
                self.values.remove(&evicted);
            }
            self.insertions.push_back(round);
        }
        self.values.entry(round).or_insert_with(create_value)
    }

    fn remove_round(&mut self, round: Round) -> Option<Value> {
        self.insertions.retain(|other| *other != round);
        self.values.remove(&round)
    }
}

/// A round for which this operator has only its own partial.
struct PendingRound {
    stored: StoredRound,
    recipients: BTreeSet<Recipient>,
}

pub enum PartialOutcome {
    Unneeded,
    Invalid,
    /// The round is complete.
    Combined {
        recipients: BTreeSet<Recipient>,
    },
}

pub struct Exchange {
    committee: Arc<Committee>,
    index: OperatorIndex,
    signer: Box<dyn OperatorSigner>,
    /// See `get_share_index`.
    pub has_duplicate_share: bool,
    partials: BoundedMap<BlsSignature, MAX_PENDING_ROUND_COUNT>,
    signatures: BoundedMap<BlsSignature, MAX_CACHED_ROUND_COUNT>,
    pending: BoundedMap<PendingRound, MAX_PENDING_ROUND_COUNT>,
    /// The next retry continues below this round.
    retried_round: Round,
    /// By operator.
    partial_paces: [Pace; OPERATOR_COUNT],
    invalid_partial_paces: [Pace; OPERATOR_COUNT],
}

pub fn list_other_operators(index: OperatorIndex) -> impl Iterator<Item = Peer> {
    (0..OPERATOR_COUNT as u8).map(OperatorIndex).filter(move |other| *other != index).map(Peer::Operator)
}

impl Exchange {
    pub fn new(committee: Arc<Committee>, index: OperatorIndex, signer: Box<dyn OperatorSigner>) -> Self {
        Self {
            committee,
            index,
            signer,
            has_duplicate_share: false,
            partials: BoundedMap::new(),
            signatures: BoundedMap::new(),
            pending: BoundedMap::new(),
            retried_round: Round(0),
            partial_paces: [PARTIAL_PACE; _],
            invalid_partial_paces: [INVALID_PARTIAL_PACE; _],
        }
    }

    pub fn get_signer(&self) -> &dyn OperatorSigner {
        &*self.signer
    }

    pub fn get_signature(&self, round: Round) -> Option<BlsSignature> {
        self.signatures.values.get(&round).copied()
    }

    /// The cached rounds up to `last_round`, in descending order.
    pub fn list_rounds(&self, last_round: Round) -> impl Iterator<Item = Round> {
        self.signatures.values.range(..=last_round).rev().map(|(round, _)| *round)
    }

    /// Whether the partials of `other` equal this operator's, so that the two compute no round.
    pub fn has_same_share(&self, other: OperatorIndex) -> bool {
        get_share_index(self.index, self.has_duplicate_share)
            == get_share_index(other, self.has_duplicate_share)
    }

    /// The only call that signs with the operator's share.
    fn load_partial(&mut self, stored: StoredRound) -> BlsSignature {
        *self.partials.get_or_insert(stored.get_round(), || self.signer.sign_partial(stored.get_round()))
    }

    /// `None` if `requester` is over its budget.
    pub fn answer_request(
        &mut self,
        unix_ms: u64,
        requester: OperatorIndex,
        stored: StoredRound,
    ) -> Option<Message> {
        let round = stored.get_round();
        let is_allowed = self.partials.values.contains_key(&round)
            || self.partial_paces[requester.to_usize()].take_token(unix_ms);
        is_allowed.then(|| Message::PartialSignature { round, signature: self.load_partial(stored) })
    }

    /// Makes `recipients` wait for the round, and asks the other operators.
    pub fn start_round(
        &mut self,
        stored: StoredRound,
        recipients: impl IntoIterator<Item = Recipient>,
        messages: &mut Vec<(Peer, Message)>,
    ) {
        self.send_request(stored, messages);
        let create_round = || PendingRound { stored, recipients: BTreeSet::new() };
        self.pending.get_or_insert(stored.get_round(), create_round).recipients.extend(recipients);
    }

    fn send_request(&mut self, stored: StoredRound, messages: &mut Vec<(Peer, Message)>) {
        let (round, signature) = (stored.get_round(), self.load_partial(stored));
        for peer in list_other_operators(self.index) {
            messages.push((peer, Message::PartialSignature { round, signature }));
            messages.push((peer, Message::AttestationRequest { round }));
        }
    }

    /// Makes `recipient` wait for `round` if that is pending.
    pub fn join_round(&mut self, round: Round, recipient: Recipient) {
        if let Some(pending) = self.pending.values.get_mut(&round) {
            pending.recipients.insert(recipient);
        }
    }

    pub fn list_pending_rounds(&self) -> Vec<Round> {
        self.pending.values.keys().copied().collect()
    }

    pub fn remove_pending_round(&mut self, round: Round) {
        self.pending.remove_round(round);
    }

    pub fn repeat_requests(&mut self, messages: &mut Vec<(Peer, Message)>) {
        let Some(&newest_round) = self.pending.values.keys().next_back() else { return };
        let older = self.pending.values.range(..newest_round).rev().map(|(round, _)| *round);
        let (mut rounds, retried): (Vec<_>, Vec<_>) = older.partition(|round| *round < self.retried_round);
        rounds.extend(retried);
        rounds.truncate(RETRIED_OLD_ROUND_COUNT);
        self.retried_round = rounds.last().copied().unwrap_or_default();
        for round in [newest_round].into_iter().chain(rounds) {
            self.send_request(self.pending.values[&round].stored, messages);
        }
    }

    pub fn clear_pending(&mut self) {
        self.pending = BoundedMap::new();
    }

    /// Verifies the combined signature rather than the partial: one pairing check covers both.
    pub fn add_partial(
        &mut self,
        unix_ms: u64,
        sender: OperatorIndex,
        round: Round,
        partial: BlsSignature,
    ) -> PartialOutcome {
        let [own_share, sender_share] =
            [self.index, sender].map(|index| get_share_index(index, self.has_duplicate_share));
        let Some(&PendingRound { stored, .. }) = self.pending.values.get(&round) else {
            return PartialOutcome::Unneeded;
        };
        if own_share == sender_share
            || self.invalid_partial_paces[sender.to_usize()].get_delay_ms(unix_ms) > 0
        {
            return PartialOutcome::Unneeded;
        }
        let partials = [(own_share, self.load_partial(stored)), (sender_share, partial)];
        let is_valid =
            |signature: &BlsSignature| self.committee.get_scheme().verify_beacon_round(round, signature);
        let Some(signature) = self.signer.combine_partials(partials).filter(is_valid) else {
            self.invalid_partial_paces[sender.to_usize()].take_token(unix_ms);
            return PartialOutcome::Invalid;
        };
        self.signatures.get_or_insert(round, || signature);
        let recipients =
            self.pending.remove_round(round).map(|pending| pending.recipients).unwrap_or_default();
        PartialOutcome::Combined { recipients }
    }
}
