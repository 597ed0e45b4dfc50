//! An operator's durable order of its signatures and the draws' commits, from which it answers the producers. It has no IO.
//!
//! - A round is stored before it is signed: only this module creates the [`StoredRound`] that signing requires.
//! - A commit's time is stored before a producer gets an answer on it, so that the sender's successor gets no higher one.
//! - An operator trusts its file only if nothing else can have signed with its share since the file's last entry.
//!   Otherwise it answers only once it has copied the rounds of both others; see [`LogTrust`].
//!
//! A *log time* is the machine's uptime in microseconds, plus an offset that puts each boot after all stored times.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use wildgate_types::{
    CutoffAnswer, CutoffQuery, CutoffReply, CutoffRequest, Digest, FencingTokens, Message, OperatorIndex,
    Peer, Round, RoundRange, SignedRange, SignedRoundsReply, SignedRoundsRequest,
};

use crate::Now;
use crate::log_trust::LogTrust;
use crate::pacing::Pace;
use crate::signed_rounds::SignedRounds;

/// Beyond this, the oldest commit is dropped. A successor's query on it then describes a later time.
const MAX_COMMIT_COUNT: usize = 4_096;
/// Further requests and rounds are dropped, and their senders repeat them.
const MAX_QUEUED_COUNT: usize = 1_024;
/// After this many appended entries the file is replaced, which bounds its size.
const MAX_APPENDED_ENTRY_COUNT: usize = 8_192;
/// Bounds the fsyncs under a stream of draws, and the retries. A new round does not wait for it.
const WRITE_PACE: Pace = Pace::new(250, 1);
/// The log time of a round whose time is unknown. It precedes every commit.
pub const IMPORT_TIME_US: u64 = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum LogEntry {
    /// The operator signs none of the rounds before `time_us`, unless an earlier entry has it.
    Rounds {
        range: RoundRange,
        time_us: u64,
    },
    /// The block was committed by `time_us`. `clock_round` is the lowest in the producers' queries.
    Commit {
        block_hash: Digest,
        time_us: u64,
        clock_round: Round,
    },
    FencingTokens(FencingTokens),
    /// The log has every round that was signed with the operator's share until the log's last entry.
    Complete,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogContent {
    /// The log time at which the machine's present boot began; `None` if `entries` are from another boot.
    pub boot_time_us: Option<u64>,
    pub entries: Vec<LogEntry>,
    /// Another directory may have signed with the operator's share after the last of `entries`.
    pub may_be_stale: bool,
    /// The files of all operators are from one snapshot, or from one launch of an earlier release. So none is more stale than another.
    pub has_common_origin: bool,
    /// Another directory has run as this machine. Its process may resume, and may have signed before the last of `entries`.
    pub has_other_directory: bool,
}

/// Must be durable before it is confirmed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogWrite {
    Replace { boot_time_us: u64, entries: Vec<LogEntry> },
    Append(Vec<LogEntry>),
}

/// A round that the operator may sign.
#[derive(Clone, Copy)]
pub(crate) struct StoredRound(Round);

impl StoredRound {
    /// On demand, the order of a draw and its round's closure is in the chain, so no round is stored.
    pub fn from_closed_round(round: Round) -> Self {
        Self(round)
    }

    pub fn get_round(self) -> Round {
        self.0
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct CommitRecord {
    time_us: u64,
    clock_round: Round,
}

impl CommitRecord {
    const UNKNOWN: Self = Self { time_us: u64::MAX, clock_round: Round(u64::MAX) };

    fn merge_with(self, other: Self) -> Self {
        Self {
            time_us: self.time_us.min(other.time_us),
            clock_round: self.clock_round.min(other.clock_round),
        }
    }
}

/// What waits for the write in progress.
struct ActiveWrite {
    ranges: Vec<RoundRange>,
    time_us: u64,
    requests: Vec<(Peer, CutoffRequest)>,
    tokens: FencingTokens,
}

pub(crate) struct SigningLog {
    boot_time_us: u64,
    rounds: SignedRounds,
    /// The rounds that anyone can request during the present drift, because another operator drifts too. They flag draws as
    /// if they were signed. They are not stored, since a request makes the operator store its round.
    drift_rounds: SignedRounds,
    commits: BTreeMap<Digest, CommitRecord>,
    /// The keys of `commits`, oldest first.
    commit_order: VecDeque<Digest>,
    trust: LogTrust,
    has_other_directory: bool,
    stored_tokens: FencingTokens,
    /// The latest of each operator. It waits until its token is stored.
    copy_requests: BTreeMap<OperatorIndex, SignedRoundsRequest>,
    /// The log time from which this log may lack signatures. No copied round has an earlier time.
    gap_time_us: u64,
    /// The last round of each range that waits for the next write, by its first round.
    unstored_ranges: BTreeMap<Round, Round>,
    unstored_commits: BTreeSet<Digest>,
    /// They wait for the next write, unless nothing is unstored.
    queued_requests: Vec<(Peer, CutoffRequest)>,
    active_write: Option<ActiveWrite>,
    /// Since the file was replaced; `None` if the next write must replace it.
    appended_count: Option<usize>,
    write_pace: Pace,
    has_write_failed: bool,
}

impl SigningLog {
    pub fn new(index: OperatorIndex, now: Now, content: LogContent) -> Self {
        let has_all_entries = content.entries.contains(&LogEntry::Complete)
            && !(content.may_be_stale && content.has_other_directory);
        let mut log = Self {
            boot_time_us: 0,
            rounds: SignedRounds::default(),
            drift_rounds: SignedRounds::default(),
            commits: BTreeMap::new(),
            commit_order: VecDeque::new(),
            trust: LogTrust::new(index, [0; _]),
            has_other_directory: content.has_other_directory,
            stored_tokens: [0; _],
            copy_requests: BTreeMap::new(),
            gap_time_us: IMPORT_TIME_US,
            unstored_ranges: BTreeMap::new(),
            unstored_commits: BTreeSet::new(),
            queued_requests: Vec::new(),
            active_write: None,
            appended_count: None,
            write_pace: WRITE_PACE,
            has_write_failed: false,
        };
        let mut max_time_us = IMPORT_TIME_US;
        for entry in content.entries {
            match entry {
                LogEntry::Rounds { range, time_us } => {
                    log.rounds.insert_range(range, time_us);
                    max_time_us = max_time_us.max(time_us);
                }
                LogEntry::Commit { block_hash, time_us, clock_round } => {
                    log.insert_commit(block_hash, CommitRecord { time_us, clock_round });
                    max_time_us = max_time_us.max(time_us);
                }
                LogEntry::FencingTokens(tokens) => log.trust = LogTrust::new(index, tokens),
                LogEntry::Complete => {}
            }
        }
        if has_all_entries {
            log.gap_time_us = max_time_us;
        }
        if !has_all_entries || content.may_be_stale {
            // The time usually exceeds the token of a lost file, which saves a second request.
            log.trust.start_copies(now.unix_ms, has_all_entries && content.has_common_origin);
        }
        // A virtual machine that returns to a snapshot keeps its boot id, with a lower uptime.
        let is_valid =
            |boot_time_us: &u64| boot_time_us.saturating_add(now.uptime.as_micros() as u64) >= max_time_us;
        log.boot_time_us = content.boot_time_us.filter(is_valid).unwrap_or(max_time_us.saturating_add(1));
        log
    }

    fn convert_uptime(&self, uptime: Duration) -> u64 {
        self.boot_time_us.saturating_add(uptime.as_micros() as u64)
    }

    /// `None` if `round` is not stored yet. The next write then stores it. If it is below `due_round`, that write stores
    /// all such rounds, so that a backlog or a client of the drand routes causes one write.
    pub fn reserve_round(&mut self, round: Round, due_round: Round) -> Option<StoredRound> {
        if self.rounds.contains_round(round) {
            return Some(StoredRound(round));
        }
        let mut active_ranges = self.active_write.iter().flat_map(|write| &write.ranges);
        if self.unstored_ranges.len() < MAX_QUEUED_COUNT
            && !active_ranges.any(|range| (range.first..=range.last).contains(&round))
        {
            let (first, last) =
                if round < due_round { (Round(1), Round(due_round.0 - 1)) } else { (round, round) };
            self.unstored_ranges.insert(first, last);
        }
        None
    }

    /// The clocks of this operator and of another one have both reached `round` before its due time.
    pub fn record_drift(&mut self, uptime: Duration, round: Round) {
        if !self.drift_rounds.contains_round(round) {
            self.drift_rounds
                .insert_range(RoundRange { first: Round(1), last: round }, self.convert_uptime(uptime));
        }
    }

    pub fn has_drift_round(&self, round: Round) -> bool {
        self.drift_rounds.contains_round(round)
    }

    /// This operator's clock now shows `round`.
    pub fn limit_drift(&mut self, round: Round) {
        self.drift_rounds.remove_rounds_after(round);
    }

    /// Returns the earliest record of the block.
    fn insert_commit(&mut self, block_hash: Digest, record: CommitRecord) -> CommitRecord {
        let previous = self.commits.get(&block_hash).copied();
        if previous.is_none() {
            self.commit_order.push_back(block_hash);
        }
        let earliest = previous.unwrap_or(record).merge_with(record);
        if previous != Some(earliest) {
            self.commits.insert(block_hash, earliest);
            self.unstored_commits.insert(block_hash);
        }
        if self.commit_order.len() > MAX_COMMIT_COUNT
            && let Some(oldest_hash) = self.commit_order.pop_front()
        {
            self.commits.remove(&oldest_hash);
            self.unstored_commits.remove(&oldest_hash);
        }
        earliest
    }

    /// The block is committed, so a round that is stored from now on flags none of its draws.
    pub fn record_commit(&mut self, uptime: Duration, block_hash: Digest) {
        self.insert_commit(
            block_hash,
            CommitRecord { time_us: self.convert_uptime(uptime), ..CommitRecord::UNKNOWN },
        );
    }

    /// `request` must be from a producer's connection. Producers are trusted, so it has no commit proofs.
    pub fn handle_request(&mut self, uptime: Duration, sender: Peer, request: CutoffRequest) {
        // The commit of a block implies those of the earlier ones.
        let mut later_record = CommitRecord::UNKNOWN;
        for &CutoffQuery { block_hash, age_us, clock_round, .. } in request.queries.iter().rev() {
            let time_us = self.convert_uptime(uptime.saturating_sub(Duration::from_micros(age_us)));
            later_record = self
                .insert_commit(block_hash, later_record.merge_with(CommitRecord { time_us, clock_round }));
        }
        if self.is_trusted() && self.queued_requests.len() < MAX_QUEUED_COUNT {
            self.queued_requests.push((sender, request));
        }
    }

    fn answer_query(&self, query: &CutoffQuery) -> Option<CutoffAnswer> {
        let CommitRecord { time_us, clock_round } = *self.commits.get(&query.block_hash)?;
        let find_round = |range: &RoundRange| {
            let range = RoundRange { first: range.first.max(clock_round.get_next()), last: range.last };
            self.rounds
                .find_highest_round(range, time_us)
                .max(self.drift_rounds.find_highest_round(range, time_us))
        };
        let signed_round = query.rounds.iter().filter_map(find_round).max().unwrap_or_default();
        Some(CutoffAnswer { height: query.height, block_hash: query.block_hash, clock_round, signed_round })
    }

    fn build_replies(
        &self,
        requests: Vec<(Peer, CutoffRequest)>,
        max_due_round: Round,
    ) -> Vec<(Peer, CutoffReply)> {
        let build_reply = |(sender, CutoffRequest { producer, send_time_us, queries })| {
            let answers = queries.iter().filter_map(|query| self.answer_query(query)).collect();
            let fencing_tokens = self.trust.get_tokens();
            (sender, CutoffReply { producer, send_time_us, max_due_round, fencing_tokens, answers })
        };
        requests.into_iter().filter(|_| self.is_trusted()).map(build_reply).collect()
    }

    /// The replies that need no write.
    pub fn take_replies(&mut self, max_due_round: Round) -> Vec<(Peer, CutoffReply)> {
        if self.active_write.is_some() || self.has_unstored_entry() {
            return Vec::new();
        }
        let requests = std::mem::take(&mut self.queued_requests);
        self.build_replies(requests, max_due_round)
    }

    fn is_trusted(&self) -> bool {
        self.trust.is_trusted()
    }

    /// Whether the process of another directory could still answer without the rounds that this one signs.
    pub fn awaits_fencing(&self) -> bool {
        self.has_other_directory && !self.is_trusted()
    }

    /// For the operators whose rounds this one still needs.
    pub fn list_copy_requests(&self, uptime: Duration) -> impl Iterator<Item = (Peer, Message)> {
        let (fencing_token, send_time_us) = (self.trust.get_own_token(), uptime.as_micros() as u64);
        let request = Message::SignedRoundsRequest(SignedRoundsRequest { fencing_token, send_time_us });
        self.trust.list_missing_copies().map(move |index| (Peer::Operator(index), request.clone()))
    }

    pub fn handle_copy_request(&mut self, sender: OperatorIndex, request: SignedRoundsRequest) {
        if self.trust.record_token(sender, request.fencing_token) {
            self.appended_count = None;
        }
        self.copy_requests.insert(sender, request);
    }

    /// The replies to the requests whose tokens are stored.
    pub fn take_copies(&mut self, uptime: Duration) -> Vec<(Peer, Message)> {
        let requests = Vec::from_iter(self.copy_requests.extract_if(.., |sender, request| {
            request.fencing_token <= self.stored_tokens[sender.to_usize()]
        }));
        let convert_range = |(range, time_us)| {
            // The duration between two boots is unknown.
            let is_dated = time_us >= self.boot_time_us;
            let age_us =
                if is_dated { self.convert_uptime(uptime).saturating_sub(time_us) } else { u64::MAX };
            SignedRange { range, age_us }
        };
        let build_reply = |(sender, request)| {
            let (fencing_tokens, ranges) =
                (self.trust.get_tokens(), self.rounds.list_ranges().map(convert_range).collect());
            (
                Peer::Operator(sender),
                Message::SignedRounds(SignedRoundsReply { request, fencing_tokens, ranges }),
            )
        };
        requests.into_iter().map(build_reply).collect()
    }

    /// Each public round that was signed with this operator's share is in the `reply` of one of the others.
    pub fn copy_ranges(&mut self, sender: OperatorIndex, reply: SignedRoundsReply) {
        let SignedRoundsReply { request, fencing_tokens, ranges } = reply;
        if !self.trust.record_copy(sender, request.fencing_token, fencing_tokens) {
            return;
        }
        for SignedRange { range, age_us } in ranges {
            // The request precedes the reply, so a delay can only lower the time.
            let uptime = request.send_time_us.checked_sub(age_us).map(Duration::from_micros);
            let time_us = uptime.map_or(IMPORT_TIME_US, |uptime| self.convert_uptime(uptime));
            self.rounds.lower_range(range, time_us.max(self.gap_time_us));
        }
        self.appended_count = None;
    }

    fn has_unstored_entry(&self) -> bool {
        self.appended_count.is_none() || !self.unstored_ranges.is_empty() || !self.unstored_commits.is_empty()
    }

    /// The time until `poll_write` returns a write.
    pub fn get_write_delay_ms(&self, unix_ms: u64) -> Option<u64> {
        let is_urgent = !self.unstored_ranges.is_empty() && !self.has_write_failed;
        (self.active_write.is_none() && self.has_unstored_entry())
            .then(|| if is_urgent { 0 } else { self.write_pace.get_delay_ms(unix_ms) })
    }

    pub fn poll_write(&mut self, now: Now) -> Option<LogWrite> {
        self.get_write_delay_ms(now.unix_ms).filter(|delay_ms| *delay_ms == 0)?;
        self.write_pace.take_token(now.unix_ms);
        let time_us = self.convert_uptime(now.uptime);
        let ranges = std::mem::take(&mut self.unstored_ranges).into_iter();
        let ranges = Vec::from_iter(ranges.map(|(first, last)| RoundRange { first, last }));
        let new_rounds = ranges.iter().map(|&range| LogEntry::Rounds { range, time_us });
        let new_hashes = std::mem::take(&mut self.unstored_commits);
        let tokens = self.trust.get_tokens();
        let write = match self.appended_count.filter(|count| *count < MAX_APPENDED_ENTRY_COUNT) {
            Some(count) => {
                self.appended_count = Some(count + ranges.len() + new_hashes.len());
                LogWrite::Append(new_rounds.chain(self.list_commit_entries(new_hashes.iter())).collect())
            }
            None => {
                self.appended_count = Some(0);
                let rounds =
                    self.rounds.list_ranges().map(|(range, time_us)| LogEntry::Rounds { range, time_us });
                let entries =
                    rounds.chain(new_rounds).chain(self.list_commit_entries(self.commit_order.iter()));
                let entries = entries.chain([LogEntry::FencingTokens(tokens)]);
                // This entry is the last one, so a truncated copy of these entries lacks it.
                let entries = entries.chain(self.is_trusted().then_some(LogEntry::Complete)).collect();
                LogWrite::Replace { boot_time_us: self.boot_time_us, entries }
            }
        };
        self.active_write = Some(ActiveWrite {
            ranges,
            time_us,
            requests: std::mem::take(&mut self.queued_requests),
            tokens,
        });
        Some(write)
    }

    fn list_commit_entries<'a>(
        &self,
        hashes: impl Iterator<Item = &'a Digest>,
    ) -> impl Iterator<Item = LogEntry> {
        hashes.map(|&block_hash| {
            let CommitRecord { time_us, clock_round } = self.commits[&block_hash];
            LogEntry::Commit { block_hash, time_us, clock_round }
        })
    }

    /// Ends the write of the last `poll_write`, and returns the replies that waited for it.
    pub fn finish_write(&mut self, is_stored: bool, max_due_round: Round) -> Vec<(Peer, CutoffReply)> {
        let Some(ActiveWrite { ranges, time_us, requests, tokens }) = self.active_write.take() else {
            return Vec::new();
        };
        self.has_write_failed = !is_stored;
        if !is_stored {
            // The file may end in a partial entry. The operator and the producers request their rounds and answers again.
            self.appended_count = None;
            return Vec::new();
        }
        self.stored_tokens = tokens;
        ranges.into_iter().for_each(|range| self.rounds.insert_range(range, time_us));
        self.build_replies(requests, max_due_round)
    }
}
