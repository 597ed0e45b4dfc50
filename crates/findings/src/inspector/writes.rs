//! `duplicate_write` and `abandoned_write`: what the app did about a saved write whose receipt it never got.

use std::collections::{BTreeMap, HashMap};

use rangemap::RangeMap;
use wildgate_api::Receipt;
use wildgate_types::{Height, Peer, Position};

use super::faults::{FaultEffect, FaultSpan, describe_fault, find_crash_fault, find_delaying_fault};
use super::{Judgement, ListOptions, NodeProgress, Subject};
use crate::recent_map::RecentMap;
use crate::{
    Attempt, CopySearch, Finding, FindingName, LossCause, Observation, ReadFilter, ReadSummary, RecordCopy,
};

const MAX_LOST_WRITE_COUNT: usize = 1 << 19;
/// A client that leaves sooner than this was cancelled, and did not time out.
const MIN_TIMEOUT_MS: u64 = 1_000;
/// A shorter attempt could have ended before its commit without any fault.
const MIN_DELAYED_WAIT_MS: u64 = 400;
/// The app may still retry for this long after an attempt, or for three times its longest pause between attempts.
const MIN_RETRY_WAIT_MS: u64 = 1_200;
/// Equal records that are saved later than this after the last attempt are no retry.
const COPY_PERIOD_MS: u64 = 60_000;
/// Replaces the `lookup_height` of a stream. No copy is above it.
const NO_LOOKUP_HEIGHT: Height = Height(u64::MAX);

/// By position, the gateway and the `crash_height` of each `Observation::BatchInterrupted`.
type InterruptedBatches = RangeMap<u64, (Peer, Height)>;

/// Whether the app has got a write's receipt.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReceiptDelivery {
    Lost,
    /// It followed a half-close that may have been a timeout.
    Unknown,
    /// Only equal records would suggest that it has not.
    #[default]
    Probable,
}

impl ReceiptDelivery {
    fn from_half_close(may_be_timeout: bool) -> Self {
        if may_be_timeout { Self::Unknown } else { Self::Probable }
    }
}

/// The attempts after the first with one idempotency key on one gateway.
#[derive(Clone, Copy, Default)]
struct Retries {
    is_answered: bool,
    /// The latest `start_unix_ms` of an `AnswerPrepared`. The operators' copies arrive in any order.
    prepared_unix_ms: Option<u64>,
    /// The same, of an `AnswerCancelled`, or the time just before a restart that lost no observation.
    cancelled_unix_ms: Option<u64>,
    /// The highest of a `RetryUnconfirmed`.
    delivery: Option<ReceiptDelivery>,
    open_count: u32,
    first_start_unix_ms: Option<u64>,
    last_end_unix_ms: u64,
    last_end_height: Height,
    max_pause_ms: u64,
}

impl Retries {
    fn has_prepared_answer(&self) -> bool {
        self.prepared_unix_ms > self.cancelled_unix_ms
    }

    fn add_attempt(&mut self, attempt: &Attempt) {
        if self.first_start_unix_ms.is_some() {
            self.max_pause_ms =
                self.max_pause_ms.max(attempt.start_unix_ms.saturating_sub(self.last_end_unix_ms));
        }
        self.first_start_unix_ms.get_or_insert(attempt.start_unix_ms);
        self.last_end_unix_ms = self.last_end_unix_ms.max(attempt.end_unix_ms);
        self.last_end_height = self.last_end_height.max(attempt.end_height);
    }
}

/// A saved write that no retry under its key has resolved.
struct LostWrite {
    subject: Subject,
    attempt: Attempt,
    cause: LossCause,
    retries: Retries,
    /// By index in the description's fingerprints, the first copy that was saved after the first attempt had ended.
    copies: BTreeMap<usize, RecordCopy>,
    searched_height: Height,
    /// The height at the end of `COPY_PERIOD_MS`, once that has passed.
    last_copy_height: Option<Height>,
    /// Whether its gateway lost observations while it was undecided.
    has_gap: bool,
    /// Whether its gateway lost observations at any time since, which may include its `RetryAnswered`.
    may_lack_answer: bool,
    /// Whether the app could still retry it at the previous answer of its gateway.
    was_retrying: bool,
    /// Whether a fault delayed its commit during the first attempt.
    is_delayed: bool,
}

impl LostWrite {
    fn list_fingerprints(&self) -> &[(u64, u64)] {
        self.subject.description.as_ref().map_or(&[], |description| &description.fingerprints)
    }

    fn get_delivery(&self) -> ReceiptDelivery {
        let first_delivery = match self.cause {
            _ if self.retries.has_prepared_answer() => ReceiptDelivery::Probable,
            LossCause::HalfClose { may_be_timeout } => ReceiptDelivery::from_half_close(may_be_timeout),
            _ => ReceiptDelivery::Lost,
        };
        first_delivery.max(self.retries.delivery.unwrap_or(first_delivery))
    }

    fn is_searching(&self) -> bool {
        self.copies.len() < self.list_fingerprints().len()
            && self.last_copy_height.is_none_or(|height| self.searched_height < height)
    }

    fn get_last_activity_ms(&self) -> u64 {
        self.subject.observed_unix_ms.max(self.retries.last_end_unix_ms)
    }

    /// Whether the nodes have seen no attempt for longer than the app waits between attempts.
    fn has_stopped_retrying(&self, exit_age_ms: u64) -> bool {
        let first_pause_ms =
            self.retries.first_start_unix_ms.unwrap_or(0).saturating_sub(self.attempt.end_unix_ms);
        let wait_ms = MIN_RETRY_WAIT_MS.max(3 * first_pause_ms.max(self.retries.max_pause_ms));
        self.has_no_attempt_for(wait_ms + exit_age_ms)
    }

    fn has_no_attempt_for(&self, wait_ms: u64) -> bool {
        self.retries.open_count == 0
            && self.subject.probed_unix_ms >= Some(self.get_last_activity_ms() + wait_ms)
    }

    /// Whether the copies followed the last attempt, instead of being saved while the app was retrying.
    fn is_replaced(&self) -> bool {
        self.retries.open_count == 0
            && self.is_duplicated()
            && self.copies.values().all(|copy| copy.height > self.retries.last_end_height)
    }

    /// An app that shuts down, or cancels a task, leaves its requests in flight.
    fn is_cancelled(&self) -> bool {
        let retry_end_unix_ms = self.retries.first_start_unix_ms.map_or(0, |_| self.retries.last_end_unix_ms);
        matches!(self.cause, LossCause::Disconnect | LossCause::HalfClose { .. })
            && !self.is_delayed
            && self.attempt.end_unix_ms.max(retry_end_unix_ms) < self.attempt.start_unix_ms + MIN_TIMEOUT_MS
    }

    /// Whether every record was saved again, in any grouping, before the app looked one of them up.
    fn is_duplicated(&self) -> bool {
        self.is_duplicated_before(|summary| summary.lookup_height)
    }

    fn is_duplicated_before(&self, get_height: fn(&ReadSummary) -> Option<Height>) -> bool {
        let lookup_height = self.subject.reads.values().filter_map(get_height).min();
        !self.copies.is_empty()
            && self.copies.len() == self.list_fingerprints().len()
            && self.copies.values().all(|copy| lookup_height.is_none_or(|height| copy.height <= height))
    }

    fn judge_write(&self, options: &ListOptions) -> Judgement {
        if self.retries.has_prepared_answer() {
            return Judgement::Correct;
        }
        if self.subject.probed_unix_ms.is_none() {
            return if self.retries.open_count > 0 && !options.is_final {
                Judgement::Undecided
            } else {
                self.subject.judge_unprobed()
            };
        }
        let is_duplicated = self.is_duplicated();
        let delivery = self.get_delivery();
        let is_resolved = self.is_cancelled()
            || delivery == ReceiptDelivery::Probable
            || self.subject.reads.values().any(|summary| summary.is_served);
        if self.list_fingerprints().is_empty() || (is_resolved && !is_duplicated) {
            return Judgement::Correct;
        }
        let is_replaced =
            self.is_replaced() && (options.is_final || self.has_no_attempt_for(MIN_RETRY_WAIT_MS));
        if !is_replaced && !self.has_stopped_retrying(options.exit_age_ms) {
            return Judgement::Undecided;
        }
        if self.has_gap
            || delivery != ReceiptDelivery::Lost
            || is_duplicated && !self.is_duplicated_before(|summary| summary.ambiguous_height)
        {
            return Judgement::Undecidable;
        }
        let subject = self.describe_loss();
        let finding = if let Some(copy) = self.copies.values().next().filter(|_| is_duplicated) {
            let event =
                format!("{subject}, and the app saved the same records again at position {}", copy.position);
            // Alternating keeps both in a truncated list.
            let pairs = self.list_fingerprints().iter().zip(self.copies.values());
            let positions = pairs.flat_map(|((position, _), copy)| [*position, copy.position]);
            let mut finding = Finding::new(FindingName::DuplicateWrite, positions, event);
            finding.positions.sort_unstable();
            finding
        } else {
            let event = format!("{subject}, and the app never got its receipt by a retry or read it back");
            let positions = self.list_fingerprints().iter().map(|(position, _)| *position);
            Finding::new(FindingName::AbandonedWrite, positions, event)
        };
        let finding = Finding { fault: self.find_fault(options.faults), ..finding };
        let copies = self.subject.list_records().zip(self.copies.values()).filter(|_| is_duplicated);
        let copies = copies.map(|((.., text), copy)| (copy.position, copy.height, text));
        Judgement::Defect(Box::new(self.subject.describe_finding(finding, copies)))
    }

    /// The start and the end of the first attempt, on the coordinator's clock.
    fn convert_attempt_times(&self) -> [u64; 2] {
        [self.attempt.start_unix_ms, self.attempt.end_unix_ms]
            .map(|unix_ms| self.subject.clock_offset.convert_to_local(unix_ms))
    }

    fn find_fault(&self, faults: &[FaultSpan]) -> Option<String> {
        let [start_unix_ms, end_unix_ms] = self.convert_attempt_times();
        match self.cause {
            LossCause::Fault(id) => describe_fault(faults, id),
            LossCause::GatewayCrash => find_crash_fault(faults, start_unix_ms..=end_unix_ms),
            _ if self.is_cancelled() => None,
            _ => find_delaying_fault(faults, FaultEffect::DelaysCommits, start_unix_ms, end_unix_ms),
        }
    }

    fn describe_loss(&self) -> String {
        let Receipt { first_position, record_count, .. } = self.subject.receipt;
        let positions = match record_count {
            1 => format!("position {first_position}"),
            _ => format!("positions {first_position} to {}", first_position.0 + u64::from(record_count) - 1),
        };
        let cause = match self.cause {
            LossCause::Fault(_) => "a fault kept its receipt from the app",
            LossCause::GatewayTimeout => "it was answered with 504",
            LossCause::Disconnect | LossCause::HalfClose { .. } => "its client stopped waiting",
            LossCause::GatewayCrash => "its gateway crashed before the answer",
        };
        format!("The write at {positions} was saved although {cause}")
    }

    /// Whether `copy` was in flight at the crash that ended the attempt.
    fn is_concurrent(&self, copy: &RecordCopy, batches: &InterruptedBatches) -> bool {
        self.cause == LossCause::GatewayCrash
            && batches.get(&copy.position) == Some(&(self.subject.gateway, self.attempt.end_height))
    }

    /// `copies` is by fingerprint, and in position order.
    fn add_copies(
        &mut self,
        copies: &HashMap<u64, Vec<RecordCopy>>,
        batches: &InterruptedBatches,
        searched_height: Height,
    ) {
        let Receipt { first_position, record_count, .. } = self.subject.receipt;
        let own_positions = first_position.0..first_position.0 + u64::from(record_count);
        for index in 0..self.list_fingerprints().len() {
            let candidates = copies.get(&self.list_fingerprints()[index].1).map_or(&[][..], Vec::as_slice);
            let candidates =
                &candidates[candidates.partition_point(|copy| copy.height <= self.searched_height)..];
            let is_unused = |copy: &&RecordCopy| {
                !own_positions.contains(&copy.position) && !self.copies.values().any(|used| used == *copy)
            };
            if let Some(copy) =
                candidates.iter().filter(|copy| !self.is_concurrent(copy, batches)).find(is_unused)
            {
                self.copies.entry(index).or_insert(*copy);
            }
        }
        self.searched_height = self.searched_height.max(searched_height);
    }
}

#[derive(Default)]
pub(super) struct LostWrites {
    by_position: BTreeMap<Position, LostWrite>,
    /// The keys of the writes in `by_position`.
    positions: HashMap<(Peer, u64), Position>,
    /// The retries of other keys. One can end before the first attempt does.
    early_retries: RecentMap<(Peer, u64), Retries, { 1 << 17 }>,
    interrupted_batches: InterruptedBatches,
    /// By position, the lowest `lookup_height` of an `Observation::ReadUnconfirmed`.
    unconfirmed_reads: RecentMap<ReadFilter, RangeMap<u64, Height>, { 1 << 16 }>,
}

impl LostWrites {
    pub fn list_subjects(&self) -> impl Iterator<Item = &Subject> {
        self.by_position.values().map(|write| &write.subject)
    }

    pub fn list_subjects_mut(&mut self) -> impl Iterator<Item = &mut Subject> {
        self.by_position.values_mut().map(|write| &mut write.subject)
    }

    fn get_retries(&mut self, key: (Peer, u64)) -> &mut Retries {
        match self.positions.get(&key).and_then(|position| self.by_position.get_mut(position)) {
            Some(write) => &mut write.retries,
            None => self.early_retries.get_or_default(key),
        }
    }

    /// Returns false if there is no memory for it.
    pub fn add_observation(&mut self, gateway: Peer, observation: &Observation, unix_ms: u64) -> bool {
        match *observation {
            Observation::ReceiptLost { attempt, receipt, cause } => {
                let key = attempt.key_hash.map(|key_hash| (gateway, key_hash));
                let retries =
                    key.and_then(|key| self.early_retries.get_value(&key)).copied().unwrap_or_default();
                if retries.is_answered || self.by_position.len() >= MAX_LOST_WRITE_COUNT {
                    return retries.is_answered;
                }
                let subject = Subject::new(gateway, receipt, attempt.start_unix_ms, unix_ms);
                let (copies, searched_height, last_copy_height) = (BTreeMap::new(), attempt.end_height, None);
                let write = LostWrite {
                    subject,
                    attempt,
                    cause,
                    retries,
                    copies,
                    searched_height,
                    last_copy_height,
                    has_gap: false,
                    may_lack_answer: false,
                    was_retrying: true,
                    is_delayed: false,
                };
                self.by_position.insert(receipt.first_position, write);
                self.positions.extend(key.map(|key| (key, receipt.first_position)));
            }
            Observation::RetryWithheld { key_hash } => self.get_retries((gateway, key_hash)).open_count += 1,
            Observation::RetryLost {
                attempt: attempt @ Attempt { key_hash: Some(key_hash), .. },
                was_withheld,
            } => {
                let retries = self.get_retries((gateway, key_hash));
                retries.open_count = retries.open_count.saturating_sub(was_withheld.into());
                retries.add_attempt(&attempt);
            }
            // The refusals of any other key may precede the attempt that saves its write.
            Observation::WriteRefused { attempt: attempt @ Attempt { key_hash: Some(key_hash), .. } }
                if self.positions.contains_key(&(gateway, key_hash)) =>
            {
                self.get_retries((gateway, key_hash)).add_attempt(&attempt);
            }
            Observation::RetryAnswered { key_hash } => match self.positions.remove(&(gateway, key_hash)) {
                Some(position) => _ = self.by_position.remove(&position),
                None => self.get_retries((gateway, key_hash)).is_answered = true,
            },
            Observation::RetryUnconfirmed { key_hash, may_be_timeout } => {
                let retries = self.get_retries((gateway, key_hash));
                retries.delivery =
                    retries.delivery.max(Some(ReceiptDelivery::from_half_close(may_be_timeout)));
            }
            Observation::AnswerPrepared { key_hash, start_unix_ms } => {
                let retries = self.get_retries((gateway, key_hash));
                retries.prepared_unix_ms = retries.prepared_unix_ms.max(Some(start_unix_ms));
            }
            Observation::AnswerCancelled { key_hash, start_unix_ms } => {
                let retries = self.get_retries((gateway, key_hash));
                retries.cancelled_unix_ms = retries.cancelled_unix_ms.max(Some(start_unix_ms));
            }
            Observation::WriteRead { position } => {
                if let Some(write) = self.by_position.get_mut(&position) {
                    write.subject.reads.entry(gateway).or_default().is_served = true;
                }
            }
            Observation::ReadUnconfirmed { filter, ref positions, lookup_height } => {
                let height = lookup_height.unwrap_or(NO_LOOKUP_HEIGHT);
                let reads = self.unconfirmed_reads.get_or_default(filter);
                let earlier_reads = reads.overlapping(positions).filter(|(_, other)| **other < height);
                let earlier_reads =
                    Vec::from_iter(earlier_reads.map(|(range, other)| (range.clone(), *other)));
                reads.insert(positions.clone(), height);
                reads.extend(earlier_reads);
            }
            Observation::BatchInterrupted { ref positions, crash_height } => {
                self.interrupted_batches.insert(positions.clone(), (gateway, crash_height));
                // A search that has taken one of these records for a copy starts again.
                for write in self.by_position.values_mut() {
                    if write.copies.values().any(|copy| write.is_concurrent(copy, &self.interrupted_batches))
                    {
                        (write.copies, write.searched_height) = (BTreeMap::new(), crash_height);
                    }
                }
            }
            Observation::GatewayRestarted => {
                // An app that was retrying has continued to, while no attempt reached the gateway.
                for write in self.by_position.values_mut().filter(|write| write.subject.gateway == gateway) {
                    if std::mem::take(&mut write.retries.open_count) > 0 || write.was_retrying {
                        write.retries.last_end_unix_ms = unix_ms;
                    }
                    // The `RetryAnswered` of a delivered answer would have preceded this observation.
                    if !write.may_lack_answer {
                        let retries = &mut write.retries;
                        retries.cancelled_unix_ms = retries.cancelled_unix_ms.max(unix_ms.checked_sub(1));
                    }
                }
            }
            _ => {}
        }
        true
    }

    fn remove_writes(&mut self, mut is_removed: impl FnMut(&mut LostWrite) -> bool) {
        for (_, write) in self.by_position.extract_if(.., |_, write| is_removed(write)) {
            if let Some(key_hash) = write.attempt.key_hash {
                self.positions.remove(&(write.subject.gateway, key_hash));
            }
        }
    }

    /// Only a later retry or read can still decide the undecided writes of `gateway`. A duplicate's copy is in the log.
    pub fn record_gap(&mut self, gateway: Peer) {
        for write in self.by_position.values_mut().filter(|write| write.subject.gateway == gateway) {
            write.has_gap |= !write.has_stopped_retrying(0) && !write.is_replaced();
            write.may_lack_answer = true;
            write.retries.open_count = 0;
        }
    }

    pub fn mark_delayed_writes(&mut self, faults: &[FaultSpan]) {
        for write in self.by_position.values_mut().filter(|write| write.is_cancelled()) {
            let [start_unix_ms, end_unix_ms] = write.convert_attempt_times();
            write.is_delayed = end_unix_ms >= start_unix_ms + MIN_DELAYED_WAIT_MS
                && find_delaying_fault(faults, FaultEffect::DelaysCommits, start_unix_ms, end_unix_ms)
                    .is_some();
        }
    }

    /// Ends the searches that are due, and forgets the writes that can no longer give a finding.
    pub fn advance_time(&mut self, gateway: Peer, progress: &NodeProgress) {
        self.remove_writes(|write| {
            if write.subject.gateway == gateway
                && progress.unix_ms > write.get_last_activity_ms() + COPY_PERIOD_MS
            {
                write.last_copy_height.get_or_insert(progress.committed_height);
            }
            write.was_retrying = !write.has_stopped_retrying(0);
            let is_ignored = write.subject.description.is_some() && write.list_fingerprints().is_empty();
            let options = ListOptions { key: None, is_final: false, exit_age_ms: 0, faults: &[] };
            let is_closed =
                write.last_copy_height.is_some() && !write.is_searching() && write.retries.open_count == 0;
            is_ignored || (is_closed && matches!(write.judge_write(&options), Judgement::Correct))
        });
    }

    pub fn create_copy_search(&self) -> Option<CopySearch> {
        let writes = || self.by_position.values().filter(|write| write.is_searching());
        Some(CopySearch {
            first_height: writes().map(|write| write.searched_height).min()?.get_next(),
            fingerprints: writes()
                .flat_map(LostWrite::list_fingerprints)
                .map(|(_, fingerprint)| *fingerprint)
                .collect(),
        })
    }

    pub fn add_copies(&mut self, search: &CopySearch, copies: &[RecordCopy], searched_height: Height) {
        let mut by_fingerprint = HashMap::<u64, Vec<RecordCopy>>::new();
        for copy in copies {
            by_fingerprint.entry(copy.fingerprint).or_default().push(*copy);
        }
        // A write that was described since the inquiry was not part of its search.
        let was_searched = |write: &&mut LostWrite| {
            write.is_searching()
                && write.searched_height.get_next() >= search.first_height
                && write
                    .list_fingerprints()
                    .iter()
                    .all(|(_, fingerprint)| search.fingerprints.contains(fingerprint))
        };
        for write in self.by_position.values_mut().filter(was_searched) {
            write.add_copies(&by_fingerprint, &self.interrupted_batches, searched_height);
        }
    }

    /// Each with its record keys. It omits the writes that can give only a finding with an `ignored` name.
    pub fn judge_writes(
        &self,
        options: &ListOptions,
        ignored: &[FindingName],
    ) -> impl Iterator<Item = (&[String], Judgement)> {
        let is_relevant = |write: &&LostWrite| {
            let may_be_duplicated = write.is_duplicated() || write.subject.probed_unix_ms.is_none();
            may_be_duplicated && !ignored.contains(&FindingName::DuplicateWrite)
                || !write.is_duplicated() && !ignored.contains(&FindingName::AbandonedWrite)
        };
        let writes = self.by_position.values().filter(is_relevant);
        let judge_write = |write: &LostWrite| match write.judge_write(options) {
            Judgement::Defect(_) if self.may_be_resolved_by_read(write) => Judgement::Undecidable,
            judgement => judgement,
        };
        writes.map(move |write| (write.subject.list_keys(), judge_write(write)))
    }

    /// Whether `write` has no finding if an unconfirmed read has reached its client.
    fn may_be_resolved_by_read(&self, write: &LostWrite) -> bool {
        self.find_unconfirmed_height(&write.subject, |_| true).is_some_and(|height| {
            !write.is_duplicated() || write.copies.values().any(|copy| height < copy.height)
        })
    }

    /// Whether a page of draws with `draw` may not have reached its client.
    pub fn has_unconfirmed_listing(&self, draw: &Subject) -> bool {
        self.find_unconfirmed_height(draw, |filter| filter.is_for_draws())
            .is_some_and(|height| height != NO_LOOKUP_HEIGHT)
    }

    fn find_unconfirmed_height(
        &self,
        subject: &Subject,
        is_selected: fn(&&ReadFilter) -> bool,
    ) -> Option<Height> {
        let probe = subject.create_probe()?;
        let filters = probe.filters.iter().filter(is_selected);
        let reads = filters.filter_map(|filter| self.unconfirmed_reads.get_value(filter));
        reads.flat_map(|heights| heights.overlapping(&probe.positions)).map(|(_, height)| *height).min()
    }

    fn find_write(&self, position: Position) -> Option<&LostWrite> {
        let (first_position, write) = self.by_position.range(..=position).next_back()?;
        (position.0 < first_position.0 + u64::from(write.subject.receipt.record_count)).then_some(write)
    }

    pub fn find_delivery(&self, position: Position) -> ReceiptDelivery {
        self.find_write(position).map(LostWrite::get_delivery).unwrap_or_default()
    }

    pub fn find_loss_fault(&self, position: Position, faults: &[FaultSpan]) -> Option<String> {
        self.find_write(position)?.find_fault(faults)
    }
}
