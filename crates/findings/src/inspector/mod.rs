//! The supervisor's part. It keeps each observation that may be a defect, and asks the nodes for its records, reads and copies.

mod bet_reports;
mod direct_reads;
mod draws;
mod faults;
mod storms;
mod writes;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use wildgate_api::Receipt;
use wildgate_types::names::matches_pattern;
use wildgate_types::{Height, Peer, Position};

use self::direct_reads::DirectReads;
pub(crate) use self::direct_reads::ReadTarget;
use self::draws::SuspectDraws;
pub use self::faults::{FaultEffect, FaultSpan};
use self::storms::SuspectStorms;
use self::writes::LostWrites;
use crate::finding::MAX_RECORD_COUNT;
use crate::inquiry::format_record;
use crate::observer::MAX_ANSWERED_COUNT;
use crate::observer::readers::READER_RETENTION_MS;
use crate::{
    ClockOffset, DrawWait, FaultId, Finding, FindingList, FindingName, FindingSettings, Inquiry,
    InquiryAnswer, NodeClocks, Observation, ReadProbe, ReadSummary, WriteDescription,
};

/// The fingerprints and filters of the descriptions in memory. A finding takes about five.
const MAX_DESCRIBED_ENTRY_COUNT: usize = 200_000;
/// Of one inquiry.
const MAX_RECEIPT_COUNT: usize = 2_000;
const MAX_PROBE_DELAY_MS: u64 = 5_000;
/// Further unchecked requests are unattributed.
const MAX_UNCHECKED_KEY_LIST_COUNT: usize = 20_000;
/// Older subjects are probed only as often as the nodes' retention of readers requires.
const RECENT_AGE_MS: u64 = READER_RETENTION_MS * 3 / 4;

/// Selects the findings of a list.
#[derive(Clone, Copy)]
pub struct ListOptions<'a> {
    /// A record key, or a prefix that ends with `*`.
    pub key: Option<&'a str>,
    /// The app has exited, so that no further request can explain what it did.
    pub is_final: bool,
    /// The time since that exit, in which the app could not have retried.
    pub exit_age_ms: u64,
    pub faults: &'a [FaultSpan],
}

impl ListOptions<'_> {
    fn matches_key(&self, keys: &[String]) -> bool {
        self.key.is_none_or(|pattern| keys.iter().any(|key| matches_pattern(pattern, key)))
    }
}

/// What the nodes' answers say about an observation.
enum Judgement {
    Correct,
    /// The app's next request may still explain it. After the app's exit, it counts as unchecked.
    Undecided,
    /// A part of its observations is lost, or they fit both a correct and a defective app.
    Undecidable,
    Defect(Box<Finding>),
    /// It is not probed yet. It was observed on this gateway at this time.
    Unchecked(Peer, u64),
}

/// A write that the nodes are asked about.
struct Subject {
    gateway: Peer,
    receipt: Receipt,
    /// On the gateway's clock.
    start_unix_ms: u64,
    observed_unix_ms: u64,
    /// Of the gateway's clock. It is fixed once `description` is set.
    clock_offset: ClockOffset,
    description: Option<WriteDescription>,
    /// The nodes that have served it.
    reads: BTreeMap<Peer, ReadSummary>,
    /// The time on the gateway's clock up to which `reads` is complete.
    probed_unix_ms: Option<u64>,
}

impl Subject {
    fn new(gateway: Peer, receipt: Receipt, start_unix_ms: u64, observed_unix_ms: u64) -> Self {
        let (clock_offset, description, reads, probed_unix_ms) = Default::default();
        Self {
            gateway,
            receipt,
            start_unix_ms,
            observed_unix_ms,
            clock_offset,
            description,
            reads,
            probed_unix_ms,
        }
    }

    fn list_keys(&self) -> &[String] {
        self.description.as_ref().map_or(&[], |description| &description.keys)
    }

    fn judge_unprobed(&self) -> Judgement {
        Judgement::Unchecked(self.gateway, self.observed_unix_ms)
    }

    fn count_entries(&self) -> usize {
        self.description
            .iter()
            .map(|description| description.fingerprints.len() + description.filters.len())
            .sum()
    }

    fn create_probe(&self) -> Option<ReadProbe> {
        let Receipt { first_position, record_count, .. } = self.receipt;
        Some(ReadProbe {
            positions: first_position.0..first_position.0 + u64::from(record_count),
            filters: self.description.as_ref()?.filters.clone(),
            start_unix_ms: self.start_unix_ms,
        })
    }

    /// The times of `summary` and `unix_ms` are on the clock of `node`.
    fn add_reads(&mut self, node: Peer, summary: &ReadSummary, unix_ms: u64, clocks: &NodeClocks) {
        let convert_time = |unix_ms| clocks.convert_time(unix_ms, node, self.gateway);
        if node == self.gateway {
            self.probed_unix_ms = Some(unix_ms);
        }
        if *summary == ReadSummary::default() {
            return;
        }
        let known = self.reads.entry(node).or_default();
        // A reader can turn out to follow the log. But later on, the node has only forgotten it.
        let is_recent = convert_time(unix_ms) < self.observed_unix_ms + RECENT_AGE_MS;
        for (known, height) in [
            (&mut known.lookup_height, summary.lookup_height),
            (&mut known.ambiguous_height, summary.ambiguous_height),
        ] {
            *known = known.filter(|_| height.is_some() || !is_recent).into_iter().chain(height).min();
        }
        known.is_served |= summary.is_served;
        known.listed_unix_ms = known.listed_unix_ms.max(summary.listed_unix_ms.map(convert_time));
        let convert_wait = |wait: DrawWait| DrawWait {
            first_unix_ms: convert_time(wait.first_unix_ms),
            resumed_unix_ms: convert_time(wait.resumed_unix_ms),
            last_unix_ms: convert_time(wait.last_unix_ms),
            ..wait
        };
        known.wait = summary.wait.map(convert_wait).or(known.wait);
        if !summary.earlier_waits.is_empty() {
            let waits = summary.earlier_waits.iter();
            known.earlier_waits =
                waits.map(|wait| convert_time(wait.start)..convert_time(wait.end)).collect();
        }
    }

    /// The first records, each with its position and height.
    fn list_records(&self) -> impl Iterator<Item = (u64, Height, &str)> {
        let records = self
            .description
            .iter()
            .flat_map(|description| description.fingerprints.iter().zip(&description.records));
        records.map(|((position, _), text)| (*position, self.receipt.height, text.as_str()))
    }

    /// Adds this write's fields, and the first of its own records and `other_records`.
    fn describe_finding<'a>(
        &'a self,
        finding: Finding,
        other_records: impl Iterator<Item = (u64, Height, &'a str)>,
    ) -> Finding {
        let description = self.description.clone().unwrap_or_default();
        let records = BTreeSet::from_iter(self.list_records().chain(other_records)).into_iter();
        let records = records
            .map(|(position, height, text)| format_record(Position(position), height, text.as_bytes()));
        Finding {
            key: description.key,
            kind: description.kind,
            idempotency_key: description.idempotency_key,
            time_unix_ms: Some(self.clock_offset.convert_to_local(self.start_unix_ms)),
            records: records.take(MAX_RECORD_COUNT).collect(),
            ..finding
        }
    }
}

/// What the last answer of a node said about it.
#[derive(Clone, Copy, Default)]
struct NodeProgress {
    process_id: u64,
    observation_count: u64,
    dropped_count: u64,
    interrupted_count: u64,
    /// The time of the last answer without an interrupted write.
    resolved_unix_ms: u64,
    unsaved_draw_unix_ms: Option<u64>,
    observed_height: Option<Height>,
    saved_height: Height,
    unix_ms: u64,
    committed_height: Height,
}

/// What an answer says about the use of a further inquiry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct InquiryProgress {
    /// It had observations, descriptions or claimable bets, about which the next inquiry asks.
    pub has_news: bool,
    /// It reached a limit of its size, or acquitted a bet that has a further report.
    pub has_backlog: bool,
}

pub struct Inspector {
    /// Add the sample of an answer before `apply_answer`.
    pub clocks: NodeClocks,
    settings: FindingSettings,
    /// The most validators that can lie.
    fault_limit: usize,
    gateway_count: usize,
    nodes: BTreeMap<Peer, NodeProgress>,
    writes: LostWrites,
    draws: SuspectDraws,
    direct_reads: DirectReads,
    storms: SuspectStorms,
    /// The gateways that have answered since the last `end_inspection`.
    answered_gateways: BTreeSet<Peer>,
    /// The gateways that did not answer the last inspection, and have not since.
    silent_gateways: BTreeSet<Peer>,
    /// Of each `Observation::RecordsUnchecked`.
    unchecked_keys: Vec<Vec<String>>,
    selection_counts: BTreeMap<Peer, BTreeMap<FaultId, u64>>,
    /// The observations that a node or this has had no memory for.
    dropped_count: u64,
    /// The part of `dropped_count` that the inspector of another machine has acknowledged.
    taken_count: u64,
}

fn measure_progress(inquiry: &Inquiry, answer: &InquiryAnswer) -> InquiryProgress {
    let described_count = answer.descriptions.iter().flatten().count();
    let is_search_cut = (inquiry.copy_search.as_ref()).is_some_and(|search| {
        (search.first_height..answer.committed_height).contains(&answer.searched_height)
    });
    InquiryProgress {
        has_news: described_count > 0 || !answer.claimable_bets.is_empty() || !answer.observations.is_empty(),
        has_backlog: is_search_cut
            || described_count == MAX_RECEIPT_COUNT
            || (1..inquiry.receipts.len()).contains(&described_count)
            || answer.observations.len() == MAX_ANSWERED_COUNT,
    }
}

impl Inspector {
    pub fn new(settings: FindingSettings, fault_limit: usize, gateway_count: usize) -> Self {
        let (nodes, writes, draws, direct_reads, storms, selection_counts, dropped_count) =
            Default::default();
        Self {
            clocks: NodeClocks::default(),
            settings,
            fault_limit,
            gateway_count,
            nodes,
            writes,
            draws,
            direct_reads,
            storms,
            answered_gateways: BTreeSet::new(),
            silent_gateways: BTreeSet::new(),
            unchecked_keys: Vec::new(),
            selection_counts,
            dropped_count,
            taken_count: 0,
        }
    }

    fn list_subjects(&self) -> impl Iterator<Item = &Subject> {
        self.writes.list_subjects().chain(self.draws.list_subjects())
    }

    fn list_subjects_mut(&mut self) -> (impl Iterator<Item = &mut Subject>, &NodeClocks) {
        (self.writes.list_subjects_mut().chain(self.draws.list_subjects_mut()), &self.clocks)
    }

    fn get_time(&self, node: Peer) -> u64 {
        self.nodes.get(&node).map_or(0, |progress| progress.unix_ms)
    }

    /// `get_time` on the coordinator's clock.
    fn get_local_time(&self, node: Peer) -> u64 {
        self.clocks.get_offset(node).convert_to_local(self.get_time(node))
    }

    /// The requests that the fault has selected, by the gateways' last answers.
    pub fn count_selections(&self, fault_id: FaultId) -> u64 {
        self.selection_counts.values().filter_map(|counts| counts.get(&fault_id)).sum()
    }

    fn is_recent(&self, subject: &Subject) -> bool {
        subject.probed_unix_ms.is_none()
            || self.get_time(subject.gateway) < subject.observed_unix_ms + RECENT_AGE_MS
    }

    /// The start of the earliest write whose reads are still needed. A gateway reports the writes that its crash has
    /// interrupted only after its restart. The result is on the clock of `target`.
    fn find_retained_time(&self, target: Peer) -> Option<u64> {
        let gateways = self.nodes.iter().filter(|(node, _)| matches!(node, Peer::Producer(_)));
        let unreported = gateways.map(|(gateway, progress)| {
            let unix_ms = progress.resolved_unix_ms.saturating_sub(READER_RETENTION_MS);
            (*gateway, unix_ms.min(progress.unsaved_draw_unix_ms.unwrap_or(u64::MAX)))
        });
        let draws = self.draws.list_awaited_subjects().filter(|subject| subject.probed_unix_ms.is_none());
        let reported = self.writes.list_subjects().filter(|subject| self.is_recent(subject)).chain(draws);
        let times = unreported.chain(reported.map(|subject| (subject.gateway, subject.start_unix_ms)));
        times.map(|(gateway, unix_ms)| self.clocks.convert_time(unix_ms, gateway, target)).min()
    }

    /// The same for all nodes. Call with `includes_old` at least every 30 s, or a node may forget a read.
    /// Each probe has the gateway on whose clock its time is.
    pub fn list_probes(&self, includes_old: bool) -> Vec<(Peer, ReadProbe)> {
        let is_due = |subject: &&Subject| includes_old || self.is_recent(subject);
        let subjects = self.writes.list_subjects().chain(self.draws.list_awaited_subjects());
        subjects
            .filter(is_due)
            .filter_map(|subject| Some((subject.gateway, subject.create_probe()?)))
            .collect()
    }

    /// `reads_log` must be set for one gateway, which then describes the writes and searches for their copies.
    pub fn create_inquiry(&self, node: Peer, probes: Vec<(Peer, ReadProbe)>, reads_log: bool) -> Inquiry {
        let progress = self.nodes.get(&node);
        let acknowledged = progress.map(|progress| (progress.process_id, progress.observation_count));
        let retained_unix_ms = self.find_retained_time(node);
        let convert_probe = |(gateway, probe): (Peer, ReadProbe)| ReadProbe {
            start_unix_ms: self.clocks.convert_time(probe.start_unix_ms, gateway, node),
            ..probe
        };
        let probes = probes.into_iter().map(convert_probe).collect();
        let mut inquiry = Inquiry { acknowledged, probes, retained_unix_ms, ..Inquiry::default() };
        if matches!(node, Peer::Producer(_)) {
            inquiry.bets = self.draws.list_bet_probes(node, &self.clocks);
            inquiry.draws = self.draws.list_draw_probes(node);
            inquiry.storms = self.storms.list_deadlines(self.clocks.get_offset(node));
        }
        if reads_log {
            inquiry.receipts.extend(self.list_undescribed_receipts().take(MAX_RECEIPT_COUNT));
            inquiry.copy_search = self.writes.create_copy_search();
        }
        inquiry
    }

    fn list_undescribed_receipts(&self) -> impl Iterator<Item = Receipt> {
        let entry_count: usize = self.list_subjects().map(Subject::count_entries).sum();
        let subjects = self.list_subjects().take_while(move |_| entry_count < MAX_DESCRIBED_ENTRY_COUNT);
        subjects.filter(|subject| subject.description.is_none()).map(|subject| subject.receipt)
    }

    pub fn apply_answer(&mut self, node: Peer, inquiry: &Inquiry, answer: InquiryAnswer) -> InquiryProgress {
        let InquiryAnswer {
            process_id,
            observation_count,
            dropped_count,
            interrupted_count,
            unix_ms,
            committed_height,
            ..
        } = answer;
        // The end of a search for copies and the expiry of a reader are permanent, so a brief clock step must not cause them.
        let unix_ms = answer.confirmed_unix_ms.map_or(unix_ms, |confirmed_ms| confirmed_ms.min(unix_ms));
        let earlier_progress = self.nodes.get(&node).filter(|_| interrupted_count > 0);
        let progress = NodeProgress {
            resolved_unix_ms: earlier_progress.map_or(unix_ms, |progress| progress.resolved_unix_ms),
            unsaved_draw_unix_ms: answer.unsaved_draw_unix_ms,
            observed_height: answer.observed_height,
            saved_height: answer.saved_height,
            process_id,
            observation_count,
            dropped_count,
            interrupted_count,
            unix_ms,
            committed_height,
        };
        let reported_unix_ms = self.get_local_time(node);
        let previous = self.nodes.insert(node, progress);
        let is_restarted = previous.is_some_and(|previous| previous.process_id != process_id);
        let previous = previous.filter(|_| !is_restarted).unwrap_or_default();
        // The inspector of another machine has acknowledged these.
        let taken_count =
            observation_count.saturating_sub(previous.observation_count + answer.observations.len() as u64);
        let new_dropped_count = dropped_count - previous.dropped_count + taken_count;
        self.dropped_count += new_dropped_count;
        self.taken_count += taken_count;
        if is_restarted || new_dropped_count > 0 {
            // The answer to a retry, or a read, may be among what is lost.
            self.writes.record_gap(node);
            self.draws.record_gap(node);
            if matches!(node, Peer::Producer(_)) {
                self.storms.record_gap(reported_unix_ms);
            }
        }
        let mut inquiry_progress = measure_progress(inquiry, &answer);
        self.update_subjects(node, inquiry, &answer);
        let reports =
            self.draws.remove_deferred_bets(node, &inquiry.bets, &answer, &self.clocks, self.gateway_count);
        inquiry_progress.has_backlog |= !reports.is_empty();
        for (gateway, observation, unix_ms) in reports {
            self.add_observation(gateway, observation, unix_ms);
        }
        for (probe, times) in inquiry.draws.iter().zip(&answer.draw_times) {
            self.draws.add_draw_times(node, probe, times, &self.clocks);
        }
        self.selection_counts.insert(node, answer.selection_counts);
        for (unix_ms, observation) in answer.observations {
            self.add_observation(node, observation, unix_ms);
        }
        let (subjects, clocks) = self.list_subjects_mut();
        for subject in subjects.filter(|subject| subject.description.is_none()) {
            subject.clock_offset = clocks.get_offset(subject.gateway);
        }
        self.writes.advance_time(node, &progress);
        self.draws.remove_acquitted(&self.writes);
        if matches!(node, Peer::Producer(_)) {
            self.answered_gateways.insert(node);
            self.silent_gateways.remove(&node);
            let report_times = self.list_gateways().map(|gateway| self.get_local_time(gateway));
            self.storms.advance_time(report_times.min().unwrap_or(0));
        }
        inquiry_progress
    }

    /// Those that have ever answered.
    fn list_gateways(&self) -> impl Iterator<Item = Peer> {
        self.nodes.keys().copied().filter(|node| matches!(node, Peer::Producer(_)))
    }

    /// Whether a gateway may still report a bet or a draw once it has read the others' batches.
    fn has_lagging_gateway(&self) -> bool {
        let saved_height = self.nodes.values().map(|node| node.saved_height).max().unwrap_or_default();
        let answering = self.nodes.iter().filter(|(node, _)| !self.silent_gateways.contains(node));
        answering.filter_map(|(_, node)| node.observed_height).any(|height| height < saved_height)
    }

    fn update_subjects(&mut self, node: Peer, inquiry: &Inquiry, answer: &InquiryAnswer) {
        let probed = inquiry.probes.iter().map(|probe| (probe.positions.start, probe.positions.end));
        let reads: HashMap<_, _> = probed.zip(&answer.reads).collect();
        let descriptions = inquiry.receipts.iter().zip(&answer.descriptions);
        let get_range = |receipt: &Receipt| {
            (receipt.first_position.0, receipt.first_position.0 + u64::from(receipt.record_count))
        };
        let descriptions: HashMap<_, _> = descriptions
            .filter_map(|(receipt, description)| Some((get_range(receipt), description.as_ref()?)))
            .collect();
        let (subjects, clocks) = self.list_subjects_mut();
        for subject in subjects {
            let range = get_range(&subject.receipt);
            if let Some(summary) = reads.get(&range) {
                subject.add_reads(node, summary, answer.unix_ms, clocks);
            }
            if let Some(description) = descriptions.get(&range) {
                subject.description = Some((*description).clone());
            }
        }
        if let Some(search) = &inquiry.copy_search {
            self.writes.add_copies(search, &answer.copies, answer.searched_height);
        }
    }

    fn add_observation(&mut self, node: Peer, observation: Observation, unix_ms: u64) {
        let clock_offset = self.clocks.get_offset(node);
        let is_stored = match observation {
            Observation::ReceiptLost { .. }
            | Observation::RetryWithheld { .. }
            | Observation::RetryLost { .. }
            | Observation::WriteRefused { .. }
            | Observation::RetryUnconfirmed { .. }
            | Observation::AnswerPrepared { .. }
            | Observation::AnswerCancelled { .. }
            | Observation::WriteRead { .. }
            | Observation::ReadUnconfirmed { .. }
            | Observation::GatewayRestarted
            | Observation::BatchInterrupted { .. }
            | Observation::RetryAnswered { .. } => self.writes.add_observation(node, &observation, unix_ms),
            Observation::RoundWithheld { .. }
            | Observation::WaitHalfClosed { .. }
            | Observation::DrawIdRepeated { .. }
            | Observation::DrawRepeated { .. }
            | Observation::DrawsUnseen { .. }
            | Observation::BetAfterDraw { .. } => self.draws.add_observation(node, observation, unix_ms),
            Observation::RetryStorm { .. }
            | Observation::RetryStormExtended { .. }
            | Observation::RetryStormWithdrawn { .. }
            | Observation::RequestAnswered { .. } => {
                self.storms.add_observation(node, observation, clock_offset)
            }
            Observation::Replicated { gateway, observation } => {
                return self.add_observation(gateway, *observation, unix_ms);
            }
            Observation::WriteUnchecked => false,
            Observation::RecordsUnchecked { keys } => {
                let has_space = self.unchecked_keys.len() < MAX_UNCHECKED_KEY_LIST_COUNT;
                self.unchecked_keys.extend(has_space.then_some(keys));
                has_space
            }
            Observation::DirectRead { target, round } => {
                let unix_ms = clock_offset.convert_to_local(unix_ms);
                self.direct_reads.add_read((node, &target, round, unix_ms), self.fault_limit, &self.settings)
            }
        };
        self.dropped_count += u64::from(!is_stored);
    }

    /// Call after each inspection, because a cancelled write is forgotten.
    pub fn end_inspection(&mut self, faults: &[FaultSpan]) {
        self.writes.mark_delayed_writes(faults);
        let answered = std::mem::take(&mut self.answered_gateways);
        self.silent_gateways = self.list_gateways().filter(|gateway| !answered.contains(gateway)).collect();
    }

    /// The findings and the undecided or unchecked requests that would be lost with this inspector.
    pub fn count_collected_requests(&self) -> u64 {
        let options = ListOptions { key: None, is_final: true, exit_age_ms: 0, faults: &[] };
        let (list, _) = self.list_findings(&options, 0);
        list.finding_counts.values().sum::<u64>() + list.unchecked_request_count - self.taken_count
    }

    /// Also returns whether the app's requests in the next seconds may decide a further finding with a matching key
    /// or, for a final list, whether further inquiries may.
    pub fn list_findings(&self, options: &ListOptions, unix_ms: u64) -> (FindingList, bool) {
        let silent_unix_ms = self.silent_gateways.iter().map(|gateway| self.get_local_time(*gateway)).min();
        let storms = self.storms.judge_storms(options, silent_unix_ms);
        let ignored = &self.settings.ignore;
        let is_reported = |name| !ignored.contains(&name);
        let reads = self.direct_reads.judge_reads(options, unix_ms);
        let judgements = (self.writes.judge_writes(options, ignored))
            .chain(self.draws.judge_draws(&self.writes, options, ignored, self.gateway_count))
            .chain(self.unchecked_keys.iter().map(|keys| (&keys[..], Judgement::Undecidable)))
            .chain(reads.filter(|_| is_reported(FindingName::UnverifiedRead)))
            .chain(storms.filter(|_| is_reported(FindingName::RetryStorm)));
        let mut list = FindingList {
            unchecked_request_count: self.dropped_count,
            unattributed_request_count: self.dropped_count,
            ..FindingList::default()
        };
        if options.is_final
            && (is_reported(FindingName::AbandonedWrite) || is_reported(FindingName::DuplicateWrite))
        {
            list.unchecked_request_count +=
                self.nodes.values().map(|node| node.interrupted_count).sum::<u64>();
        }
        let mut has_undecided = options.is_final && self.has_lagging_gateway();
        for (keys, judgement) in judgements {
            let is_match = options.matches_key(keys);
            match judgement {
                Judgement::Defect(finding) if is_match => list.add_finding(*finding),
                Judgement::Correct | Judgement::Defect(_) => {}
                Judgement::Undecided if !options.is_final => has_undecided |= is_match,
                Judgement::Undecided | Judgement::Undecidable => {
                    list.unchecked_request_count += u64::from(is_match)
                }
                // Its keys may be unknown. The latest observations wait for the next inquiries.
                Judgement::Unchecked(gateway, unix_ms) => {
                    has_undecided |= options.is_final;
                    let is_overdue =
                        options.is_final || self.get_time(gateway) > unix_ms + MAX_PROBE_DELAY_MS;
                    list.unchecked_request_count += u64::from(is_overdue && (is_match || keys.is_empty()));
                }
            }
        }
        (list, has_undecided)
    }
}
