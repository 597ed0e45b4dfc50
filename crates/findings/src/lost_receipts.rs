//! `duplicate_write` and `abandoned_write`: what the app did about a saved write whose receipt it never got.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;

use wildgate_control::{Finding, FindingName, Role};
use wildgate_node::{AppEvent, LossCause, Observation, compute_fingerprint};
use wildgate_types::Peer;

use crate::{LoggedRecord, ObservedRun, create_finding};

/// A client that leaves sooner than this, or this soon before the command exits, was cancelled and did not time out.
const MIN_TIMEOUT_MS: u64 = 1_000;

/// A saved write that no retry under its key has resolved.
pub(crate) struct LostWrite {
    pub positions: Range<u64>,
    cause: LossCause,
    end_unix_ms: u64,
    /// The length of the log when the outcome became unknown.
    lost_count: u64,
    /// The length of the log when the app first read one of the records.
    read_count: Option<u64>,
    fingerprints: Vec<u64>,
}

pub(crate) struct LostReceipts<'a> {
    run: &'a ObservedRun,
    /// Validators do not record the positions that they serve.
    has_validator_reads: bool,
    /// By first position.
    writes: BTreeMap<u64, LostWrite>,
    /// The positions, ascending, of the records that equal one of a lost or deferred write.
    copies: HashMap<u64, Vec<u64>>,
}

impl<'a> LostReceipts<'a> {
    pub fn new(run: &'a ObservedRun) -> Self {
        let mut writes = collect_unresolved_writes(run);
        let mut copies = HashMap::new();
        for event in run.list_events() {
            match event {
                AppEvent::RecordsServed { positions, saved_count } => {
                    positions.iter().for_each(|served| mark_as_read(&mut writes, served, *saved_count));
                }
                // The copy of a held write can precede it in the log.
                AppEvent::WriteDeferred { fingerprints, .. } => {
                    copies.extend(fingerprints.iter().map(|fingerprint| (*fingerprint, Vec::new())));
                }
                _ => {}
            }
        }
        let has_validator_reads = run.observations.iter().any(|Observation { node, event, .. }| {
            matches!((node, event), (Peer::Validator(_), AppEvent::DirectRead { .. }))
        });
        Self { run, has_validator_reads, writes, copies }
    }

    pub fn inspect_record(&mut self, record: &LoggedRecord) {
        if self.writes.is_empty() {
            return;
        }
        let fingerprint = compute_fingerprint(record.text);
        if let Some((_, write)) = self.writes.range_mut(..=record.position).next_back()
            && write.positions.contains(&record.position)
        {
            write.fingerprints.push(fingerprint);
            self.copies.entry(fingerprint).or_default();
        }
        if let Some(positions) = self.copies.get_mut(&fingerprint) {
            positions.push(record.position);
        }
    }

    pub fn list_findings(&self) -> Vec<Finding> {
        self.writes.values().filter_map(|write| self.check_write(write)).collect()
    }

    fn check_write(&self, write: &LostWrite) -> Option<Finding> {
        let (subject, fault) = (describe_write(write), self.find_fault(write));
        if let Some(copies) = self.find_copies(write) {
            let event =
                format!("{subject}, and the app saved the same records again at position {}", copies[0]);
            // Alternating keeps both in a truncated list.
            let positions = write.positions.clone().zip(copies).flat_map(<[u64; 2]>::from);
            let mut finding = create_finding(FindingName::DuplicateWrite, positions, event, fault);
            finding.positions.sort_unstable();
            return Some(finding);
        }
        if write.read_count.is_some() || self.has_validator_reads || self.is_cancelled(write) {
            return None;
        }
        let event = format!("{subject}, and the app never got its receipt by a retry or read it back");
        Some(create_finding(FindingName::AbandonedWrite, write.positions.clone(), event, fault))
    }

    /// A copy of every record, saved while the app could not know whether `write` was. The app may have
    /// regrouped the records into other requests.
    fn find_copies(&self, write: &LostWrite) -> Option<Vec<u64>> {
        let mut next_positions = HashMap::new();
        let find_copy = |fingerprint: &u64| {
            let (positions, next) =
                (&self.copies[fingerprint], next_positions.entry(*fingerprint).or_insert(write.lost_count));
            let candidates = &positions[positions.partition_point(|position| position < next)..];
            let copy = *candidates.iter().find(|position| !write.positions.contains(position))?;
            *next = copy + 1;
            (copy < write.read_count.unwrap_or(u64::MAX)).then_some(copy)
        };
        write
            .fingerprints
            .iter()
            .map(find_copy)
            .collect::<Option<Vec<_>>>()
            .filter(|copies| !copies.is_empty())
    }

    /// An app that shuts down, or cancels a task, leaves its requests in flight.
    fn is_cancelled(&self, write: &LostWrite) -> bool {
        let LossCause::Disconnect { wait_ms } = write.cause else { return false };
        wait_ms < MIN_TIMEOUT_MS || write.end_unix_ms + MIN_TIMEOUT_MS > self.run.end_unix_ms
    }

    fn find_fault(&self, write: &LostWrite) -> Option<String> {
        match write.cause {
            LossCause::Fault(id) => self.run.describe_fault(id),
            _ => self.run.list_faults_at(Role::Validator, write.end_unix_ms).next().map(ToString::to_string),
        }
    }
}

pub(crate) fn collect_unresolved_writes(run: &ObservedRun) -> BTreeMap<u64, LostWrite> {
    if !run.is_complete() {
        return BTreeMap::new();
    }
    let read_answer = |observation: &Observation| match observation.event {
        AppEvent::RetryAnswered { key_hash } => Some((observation.node, Some(key_hash))),
        _ => None,
    };
    let answered_keys: BTreeSet<_> = run.observations.iter().filter_map(read_answer).collect();
    let read_loss = |Observation { node, event, .. }: &Observation| match *event {
        AppEvent::ReceiptLost { ref positions, key_hash, cause, end_unix_ms, saved_count }
            if !answered_keys.contains(&(*node, key_hash)) =>
        {
            let write = LostWrite {
                positions: positions.clone(),
                cause,
                end_unix_ms,
                lost_count: saved_count,
                read_count: None,
                fingerprints: Vec::new(),
            };
            Some((positions.start, write))
        }
        _ => None,
    };
    run.observations.iter().filter_map(read_loss).collect()
}

/// A write is saved whole or not at all, so one of its records shows its outcome.
fn mark_as_read(writes: &mut BTreeMap<u64, LostWrite>, served: &Range<u64>, saved_count: u64) {
    let earlier_writes = writes.range_mut(..served.end).rev().map(|(_, write)| write);
    for write in earlier_writes.take_while(|write| write.positions.end > served.start) {
        write.read_count.get_or_insert(saved_count);
    }
}

fn describe_write(write: &LostWrite) -> String {
    let Range { start, end } = write.positions;
    let positions = if end - start == 1 {
        format!("position {start}")
    } else {
        format!("positions {start} to {}", end - 1)
    };
    let cause = match write.cause {
        LossCause::Fault(_) => "a fault kept its receipt from the app",
        LossCause::GatewayTimeout => "it was answered with 504",
        LossCause::Disconnect { .. } => "its client stopped waiting",
    };
    format!("The write at {positions} was saved although {cause}")
}
