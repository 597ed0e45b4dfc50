//! Builds the replies that carry blocks, and keeps producers informed.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::limits::{SEGMENT_BLOCK_COUNT, SEGMENT_BYTES};
use wildgate_types::{
    Block, CommitProof, CommittedSegment, Height, History, Message, Peer, ProducerId, Progress,
    QuorumCertificate, SyncInfo, SyncResponse,
};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::Effects;
use crate::interface::Envelope;
use crate::timers::Timer;
use crate::timing::HEARTBEAT_INTERVAL;

/// The stored chain with the commits that the driver has not yet taken.
struct PendingHistory<'a> {
    stored: &'a dyn History,
    pending: &'a [CommittedSegment],
}

impl History for PendingHistory<'_> {
    fn get_latest_proof(&self) -> Option<CommitProof> {
        self.pending.last().map(|segment| segment.proof.clone()).or_else(|| self.stored.get_latest_proof())
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        let mut blocks = self.pending.iter().flat_map(|segment| &segment.blocks);
        blocks.find(|block| block.get_height() == height).cloned().or_else(|| self.stored.read_block(height))
    }
}

pub(crate) fn read_segment(
    context: &Context,
    history: &dyn History,
    effects: &Effects,
    first_height: Height,
) -> Option<CommittedSegment> {
    let history = PendingHistory { stored: history, pending: &effects.output.committed };
    history.read_segment(&context.committee, first_height, SEGMENT_BLOCK_COUNT)
}

/// `committed` with the uncommitted blocks up to the one that `certificate` certifies, unless `committed` ends below them.
/// A follower adds that block's descendants up to its last vote, since the requester may have verified a higher certificate.
/// They are optional, so they end before the uncommitted blocks exceed `SEGMENT_BYTES`.
pub(crate) fn build_sync_response(
    context: &Context,
    certificates: &Certificates,
    committed: Option<CommittedSegment>,
    certificate: &QuorumCertificate,
) -> Message {
    let height = certificates.get_chain().get_height();
    let is_truncated =
        committed.as_ref().is_some_and(|segment| segment.proof.get_committed_height() < height);
    let mut path = certificates.find_path(certificate.vote.block).unwrap_or_default();
    let last_vote = certificates.get_safety().get_last_vote().filter(|_| !context.is_leader());
    let voted_path = last_vote.and_then(|vote| certificates.find_path(vote.block));
    if let Some(voted_path) = voted_path.filter(|voted| count_shared_blocks(voted, &path) == path.len()) {
        let mut byte_count = 0;
        let fitting_blocks = voted_path.into_iter().take_while(|block| {
            byte_count += block.count_encoded_bytes();
            byte_count <= SEGMENT_BYTES
        });
        path.extend(fitting_blocks.skip(path.len()));
    }
    let uncommitted = path.into_iter().filter(|_| !is_truncated).cloned().collect();
    let sync_info =
        SyncInfo { highest_certificate: certificate.clone(), ..certificates.build_sync_info(context.view) };
    Message::SyncResponse(SyncResponse { committed, uncommitted, sync_info })
}

fn count_shared_blocks(path: &[&Block], other_path: &[&Block]) -> usize {
    path.iter().zip(other_path).take_while(|&(&block, &other)| std::ptr::eq(block, other)).count()
}

/// The uncommitted blocks up to the one that `certificate` certifies, without the block of `parent` and its ancestors.
pub(crate) fn list_unshared_blocks(
    certificates: &Certificates,
    certificate: &QuorumCertificate,
    parent: &QuorumCertificate,
) -> Vec<Block> {
    let [path, parent_path] =
        [certificate, parent].map(|end| certificates.find_path(end.vote.block).unwrap_or_default());
    path[count_shared_blocks(&path, &parent_path)..].iter().copied().cloned().collect()
}

/// The reply to a proposal on `parent`, which is below the lock: the highest certificate, with those of its
/// uncommitted blocks that are not ancestors of the proposal.
pub(crate) fn build_refusal(
    context: &Context,
    certificates: &Certificates,
    parent: &QuorumCertificate,
) -> Message {
    let uncommitted = list_unshared_blocks(certificates, certificates.get_highest(), parent);
    let sync_info = certificates.build_sync_info(context.view);
    Message::SyncResponse(SyncResponse { committed: None, uncommitted, sync_info })
}

/// `next_proposal_time` is `None` unless this validator leads.
pub(crate) fn send_progress(
    context: &Context,
    certificates: &Certificates,
    recipients: Vec<Peer>,
    committed: Option<CommittedSegment>,
    next_proposal_time: Option<Duration>,
    effects: &mut Effects,
) {
    let next_proposal_delay_us =
        next_proposal_time.and_then(|time| u32::try_from(time.saturating_sub(context.now).as_micros()).ok());
    let sync_info = certificates.build_sync_info(context.view);
    let message = Message::Progress(Progress { committed, sync_info, next_proposal_delay_us });
    // Ahead of any broadcast: receipts wait for this message.
    let messages = &mut effects.output.messages;
    let index =
        messages.iter().take_while(|envelope| matches!(envelope.message, Message::Progress(_))).count();
    messages.insert(index, Envelope { recipients, message });
}

/// The reports that a validator sends to all producers unasked.
#[derive(Default)]
pub(crate) struct ProgressPublisher {
    /// The connected ones, each with its latest `BacklogNotice`.
    producers: BTreeMap<ProducerId, u32>,
    commits: Vec<CommittedSegment>,
    is_report_due: bool,
}

impl ProgressPublisher {
    pub fn set_connected(&mut self, producer: ProducerId, is_connected: bool) {
        if is_connected {
            self.producers.insert(producer, 0);
            self.request_report();
        } else {
            self.producers.remove(&producer);
        }
    }

    pub fn set_backlog(&mut self, producer: ProducerId, backlog_bytes: u32) {
        self.producers.entry(producer).and_modify(|stored| *stored = backlog_bytes);
    }

    /// Of all producers but `producer`.
    pub fn sum_foreign_backlogs(&self, producer: ProducerId) -> u32 {
        let others = self.producers.iter().filter(|(other, _)| **other != producer);
        others.fold(0, |sum, (_, &backlog_bytes)| backlog_bytes.saturating_add(sum))
    }

    /// The view or the time of the next proposal has changed.
    pub fn request_report(&mut self) {
        self.is_report_due = true;
    }

    pub fn queue_commit(&mut self, segment: &CommittedSegment) {
        if !self.producers.is_empty() {
            self.commits.push(segment.clone());
        }
    }

    pub fn get_first_producer(&self) -> Option<ProducerId> {
        self.producers.keys().next().copied()
    }

    pub fn list_producers(&self) -> Vec<Peer> {
        self.producers.keys().copied().map(Peer::Producer).collect()
    }

    /// Call last, so that the reports have the resulting view.
    pub fn publish_reports(
        &mut self,
        context: &Context,
        certificates: &Certificates,
        next_proposal_time: Option<Duration>,
        effects: &mut Effects,
    ) {
        // An audit takes a report as a bound of this validator's votes.
        if certificates.get_safety().is_recovering() {
            return self.commits.clear();
        }
        let is_report_due = std::mem::take(&mut self.is_report_due) && context.is_leader();
        let mut reports: Vec<_> = self.commits.drain(..).map(Some).collect();
        if is_report_due && reports.is_empty() && !self.producers.is_empty() {
            reports.push(None);
        }
        if !context.is_leader() || self.producers.is_empty() {
            effects.timers.stop_timer(Timer::Heartbeat);
        } else if !reports.is_empty() || !effects.timers.is_running(Timer::Heartbeat) {
            effects.timers.set_timer(Timer::Heartbeat, context.now + HEARTBEAT_INTERVAL);
            if reports.is_empty() {
                effects.send_message(self.list_producers(), Message::Heartbeat);
            }
        }
        for committed in reports {
            let recipients = self.list_producers();
            send_progress(context, certificates, recipients, committed, next_proposal_time, effects);
        }
    }
}
