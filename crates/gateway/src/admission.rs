//! Turns a request body into a queued write, or into the receipt of the earlier write with its key.

use std::collections::VecDeque;
use std::sync::Arc;

use axum::http::StatusCode;
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use wildgate_api::Problem;
use wildgate_client::{Client, LeaseState, RoundHold, SharedReceipt, WriteError};
use wildgate_node::get_unix_time_ms;
use wildgate_payload::{Record, RecordError, Request, parse_request_body};
use wildgate_server::ChainIndex;
use wildgate_types::{ProducerId, Round};

use crate::attempt_age::AttemptAge;
use crate::expired_keys::ExpiredKeys;
use crate::identity::{RequestIdentity, ShortHash};
use crate::lease::{FaultWindow, WriteRouter};
use crate::load_shedder::LoadShedder;
use crate::request_faults::SelectedRounds;
use crate::write_table::{
    Admission, KeyState, NewWrite, Refusal, WriteTable, convert_write_error, create_overload,
    create_undecided_key,
};

const MAX_DEFERRED_ROUND_COUNT: usize = 1 << 10;

/// A valid attempt that is not queued yet. It may outlive its connection.
#[derive(Clone)]
pub(crate) struct ParsedWrite {
    pub request: Request,
    pub identity: Option<RequestIdentity>,
    pub allow_late: bool,
    /// The gateway that the app called.
    pub origin: ProducerId,
    /// From a lookup at another gateway that holds the write lease.
    pub holder_key_state: Option<KeyState>,
    /// From the same lookup: those of earlier attempts at other gateways.
    pub fault_windows: Vec<FaultWindow>,
    pub age: AttemptAge,
    /// The answer if the key is new. Such a write is never saved, and needs no records.
    pub refusal: Option<Box<Problem>>,
    /// The rounds that the operators are to withhold once the write is queued.
    pub selected_rounds: Vec<SelectedRounds>,
}

impl ParsedWrite {
    /// `key_hash` must be that of `idempotency_key`.
    pub fn new(
        idempotency_key: Option<String>,
        key_hash: Option<ShortHash>,
        records: Vec<Record>,
        allow_late: bool,
        origin: ProducerId,
    ) -> Self {
        let identity = key_hash.map(|key_hash| RequestIdentity {
            key_hash,
            records_hash: ShortHash::hash_records(records.iter().map(Record::get_leaf_hash)),
        });
        Self {
            request: Request { idempotency_key, records },
            identity,
            allow_late,
            origin,
            holder_key_state: None,
            fault_windows: Vec::new(),
            age: AttemptAge::default(),
            refusal: None,
            selected_rounds: Vec::new(),
        }
    }

    /// An attempt that gets `refusal` unless its key is known. `records_hash` is that of its records.
    pub fn from_refusal(key: String, records_hash: ShortHash, refusal: Problem, origin: ProducerId) -> Self {
        let identity = Some(RequestIdentity { key_hash: ShortHash::hash_key(&key), records_hash });
        Self {
            identity,
            refusal: Some(refusal.into()),
            ..Self::new(Some(key), None, Vec::new(), false, origin)
        }
    }

    /// Whether only the holder of the write lease may save it.
    pub fn needs_lease(&self) -> bool {
        self.identity.is_some() || self.request.records.iter().any(|record| record.get_draw_round().is_some())
    }

    pub fn get_key_hash(&self) -> Option<ShortHash> {
        self.identity.map(|identity| identity.key_hash)
    }

    pub fn hash_records(&self) -> ShortHash {
        ShortHash::hash_records(self.request.records.iter().map(Record::get_leaf_hash))
    }
}

pub(crate) struct WriteAdmitter {
    pub gateway: ProducerId,
    pub table: WriteTable,
    /// `None` in a network with one gateway, which always holds the write lease.
    pub router: Option<WriteRouter>,
    pub client: Client,
    pub chain_index: Arc<ChainIndex>,
    pub shedder: LoadShedder,
    /// The rounds of the latest draws that a fault has refused or held.
    pub deferred_rounds: Mutex<VecDeque<Round>>,
}

/// Gives `refusal` once `receipt` is issued, and 503 if the tenure ends first.
fn defer_refusal(refusal: Problem, receipt: SharedReceipt) -> Admission {
    let problem = receipt.wait_for_receipt().map(|receipt| match receipt {
        Some(_) => refusal,
        None => Problem::create_unavailable("this gateway could not confirm that it holds the write lease"),
    });
    Admission::Refused(problem.boxed().shared())
}

impl WriteAdmitter {
    pub fn parse_write(
        &self,
        key: Option<&str>,
        allow_late: bool,
        body: &[u8],
    ) -> Result<ParsedWrite, Problem> {
        let key_hash = key.map(ShortHash::hash_key);
        let records = parse_request_body(body).map_err(|error| match error {
            RecordError::Malformed(_) => Problem::new(StatusCode::BAD_REQUEST, error),
            RecordError::TooLarge { .. } => Problem::new(StatusCode::PAYLOAD_TOO_LARGE, error),
        })?;
        Ok(ParsedWrite::new(key.map(str::to_owned), key_hash, records, allow_late, self.gateway))
    }

    /// Parsing refused requests would take the CPU from the queued ones. A parsed request is larger than
    /// its body, and a retry of a known key needs no space. Call it on the request's HTTP thread.
    pub fn check_capacity(&self, key: Option<&str>, body_bytes: usize) -> Result<(), Problem> {
        let result = self.client.check_capacity(body_bytes + body_bytes / 2).map_err(convert_write_error);
        let result = result
            .and_then(|()| self.shedder.check_write(&self.client, key, body_bytes).map_err(create_overload));
        if result.is_ok() || self.is_retry(key.map(ShortHash::hash_key))? {
            return Ok(());
        }
        self.shedder.record_refusal(key, body_bytes);
        result
    }

    /// Whether a write with this key is queued or saved. Only the holder of the write lease knows that.
    pub fn is_retry(&self, key_hash: Option<ShortHash>) -> Result<bool, Problem> {
        key_hash.map_or(Ok(false), |key_hash| self.table.contains_key(key_hash))
    }

    /// The router, if another gateway decides the keyed writes.
    pub fn get_forwarding_router(&self) -> Option<&WriteRouter> {
        self.router.as_ref().filter(|router| !router.is_local(self))
    }

    /// Whether this gateway holds the write lease and has indexed every earlier key.
    pub fn has_complete_index(&self) -> bool {
        let lease = self.table.get_lease_generation().map(|generation| LeaseState::Own { generation });
        lease == Some(self.client.get_status().lease)
    }

    /// Why a gateway without a complete index takes no new key.
    pub fn describe_missing_lease(&self) -> Problem {
        let readiness_problem = self.chain_index.read_readiness().check_ready().err();
        readiness_problem.unwrap_or_else(|| convert_write_error(WriteError::LeaseNotHeld))
    }

    /// Withholds `refusal`, which says that a key is not saved, until a new batch of the tenure `generation` is committed.
    /// The index of a holder that was paused or cut off lacks its successor's keys.
    fn confirm_refusal(&self, refusal: Problem, generation: u64) -> Result<Admission, Problem> {
        let receipt = self.client.confirm_lease(generation).map_err(convert_write_error)?;
        Ok(defer_refusal(refusal, receipt))
    }

    /// Withholds `refusal`, which ends a write's retries, until a tombstone of `key` is committed in the tenure `generation`.
    /// No gateway can tell an earlier attempt that a proxy has delayed from a new write.
    fn commit_refusal(&self, refusal: Problem, key: String, generation: u64) -> Result<Admission, Problem> {
        let identity = Some(RequestIdentity::for_tombstone(ShortHash::hash_key(&key)));
        let tombstone = NewWrite { identity, draw_rounds: Vec::new(), origin: self.gateway };
        let admission = self.table.admit_write(tombstone, |lease_generation, _| {
            if lease_generation != Some(generation) {
                return Err(convert_write_error(WriteError::LeaseNotHeld));
            }
            self.client.enqueue_tombstone(key, generation).map_err(convert_write_error)
        });
        match admission {
            Ok(Admission::New(receipt)) => Ok(defer_refusal(refusal, receipt)),
            Err(Refusal::Other(problem)) => Err(problem),
            _ => Err(create_undecided_key()),
        }
    }

    /// Whether this gateway would now admit the rounds of the draws in `write`.
    pub fn check_draws(&self, write: &ParsedWrite) -> Result<(), WriteError> {
        self.check_deferred_draws(&write.request, write.allow_late)?;
        self.client.check_draws(&write.request, write.allow_late)
    }

    /// On demand the commit of a draw would release its round, so that stays open until the operators withhold it.
    pub fn hold_selected_rounds(&self, write: &ParsedWrite) -> Option<RoundHold> {
        let rounds = Vec::from_iter(write.selected_rounds.iter().flat_map(|(_, rounds)| rounds).copied());
        (!rounds.is_empty()).then(|| self.client.hold_rounds(rounds))
    }

    /// A fault has refused or held an attempt with these `records`.
    pub fn record_deferral(&self, records: &[Record]) {
        for round in records.iter().filter_map(Record::get_draw_round) {
            let mut rounds = self.deferred_rounds.lock();
            rounds.retain(|other| *other != round);
            rounds.push_front(round);
            rounds.truncate(MAX_DEFERRED_ROUND_COUNT);
        }
    }

    /// Refuses a deferred draw whose round has closed meanwhile. On demand, the client would take its delay for that
    /// of a distant app, and keep the rounds of all other draws open for twice as long.
    fn check_deferred_draws(&self, request: &Request, allow_late: bool) -> Result<(), WriteError> {
        for (record_index, record) in request.records.iter().enumerate() {
            let Some(round) = record.get_draw_round() else { continue };
            if !allow_late && self.deferred_rounds.lock().contains(&round) {
                let current_round =
                    self.chain_index.read_ledger(|ledger| ledger.get_due_round(get_unix_time_ms()));
                if round <= current_round {
                    return Err(WriteError::PublicRound { record_index, round, current_round });
                }
            }
        }
        Ok(())
    }

    /// A write for which this fails is never saved. `queue_signal` is for `Admission::wait_until_queued`.
    pub fn admit_write(
        self: &Arc<Self>,
        write: ParsedWrite,
        queue_signal: Option<oneshot::Sender<()>>,
    ) -> Result<Admission, Problem> {
        match &self.router {
            None => self.admit_local_write(write),
            Some(router) => router.route_write(self, write, queue_signal),
        }
    }

    /// `admit_write` without forwarding. It decides every write, whichever gateway the app has called.
    pub fn admit_local_write(&self, write: ParsedWrite) -> Result<Admission, Problem> {
        let ParsedWrite { request, identity, allow_late, origin, age, refusal, .. } = write;
        let mut draw_rounds: Vec<_> = request.records.iter().filter_map(Record::get_draw_round).collect();
        draw_rounds.dedup();
        let (mut unqueued, has_draw) = (Some(request), !draw_rounds.is_empty());
        let (needs_lease, mut lookup_generation) = (identity.is_some() || has_draw, None);
        let mut needs_tombstone = false;
        let check_key = |expired_keys: &ExpiredKeys, key_hash| {
            expired_keys.check_key(key_hash, age, self.chain_index.read_retained().retention.retry_window_s)
        };
        let admission = self.table.admit_write(
            NewWrite { identity, draw_rounds, origin },
            |lease_generation, expired_keys| {
                // Under the table's lock, which the indexer takes between making the gateway unready and ready.
                self.chain_index.read_readiness().check_ready()?;
                if let Some(identity) = identity {
                    lookup_generation =
                        Some(lease_generation.ok_or_else(|| convert_write_error(WriteError::LeaseNotHeld))?);
                    check_key(expired_keys, identity.key_hash).inspect_err(|problem| {
                        needs_tombstone =
                            problem.status == 422 && !expired_keys.contains_key(identity.key_hash);
                    })?;
                }
                if let Some(problem) = refusal {
                    return Err(*problem);
                }
                self.chain_index.read_retained().check_space()?;
                let request = unqueued.take().expect("the table enqueues a write at most once");
                if has_draw {
                    self.check_deferred_draws(&request, allow_late).map_err(convert_write_error)?;
                }
                let byte_count = request.count_bytes();
                let result = match lease_generation {
                    _ if !needs_lease => self.client.enqueue_write(request, allow_late),
                    Some(generation) => self.client.enqueue_leased_write(request, allow_late, generation),
                    None => Err(WriteError::LeaseNotHeld),
                };
                result
                    .inspect(|receipt| self.shedder.record_admission(byte_count, receipt))
                    .map_err(convert_write_error)
            },
        );
        admission.or_else(|refusal| {
            let key = unqueued.and_then(|request| request.idempotency_key).unwrap_or_default();
            match (refusal, lookup_generation) {
                (Refusal::Other(problem), Some(generation)) if needs_tombstone => {
                    self.commit_refusal(problem, key, generation)
                }
                (Refusal::Other(problem), Some(generation))
                    if self.router.is_some() && matches!(problem.status, 400 | 413 | 422) =>
                {
                    self.confirm_refusal(problem, generation)
                }
                // An attempt whose deadline has passed in the gateway gets 503, as it does without a tombstone.
                (Refusal::KeyExpired, _) => {
                    check_key(&self.table.get_expired_keys(), ShortHash::hash_key(&key))?;
                    Refusal::KeyExpired.into_admission(key)
                }
                (refusal, _) => refusal.into_admission(key),
            }
        })
    }
}
