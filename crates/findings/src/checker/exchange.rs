//! A request with its response, in the form that the rules share.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use wildgate_trace::{
    Delivery, Entry, Event, FaultId, Fingerprint, Node, RecordSummary, Request, Response, SmolStr, Write,
};

use super::hash_value;

/// Of a write in a finding's `requests`.
pub(super) const MAX_LISTED_RECORD_COUNT: usize = 10;

/// The true time is within these bounds.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bounds {
    pub earliest_us: u64,
    pub latest_us: u64,
}

impl Bounds {
    pub fn around(time_us: u64, error_us: u32) -> Self {
        let error_us = u64::from(error_us);
        Self { earliest_us: time_us.saturating_sub(error_us), latest_us: time_us.saturating_add(error_us) }
    }

    /// The bounds of the earlier of the two times.
    pub fn select_earlier(self, other: Self) -> Self {
        Self {
            earliest_us: self.earliest_us.min(other.earliest_us),
            latest_us: self.latest_us.min(other.latest_us),
        }
    }

    pub fn add_offset(self, offset_us: i64) -> Self {
        Self {
            earliest_us: self.earliest_us.saturating_add_signed(offset_us),
            latest_us: self.latest_us.saturating_add_signed(offset_us),
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Route {
    Records,
    Stream,
    Draws,
    Draw(u64),
    Proof,
    Heights,
    Round,
    #[default]
    Other,
}

/// The parsed path and query of a read.
#[derive(Debug, Default)]
pub(super) struct Target {
    pub route: Route,
    pub key: Option<SmolStr>,
    pub key_prefix: Option<SmolStr>,
    pub kind: Option<SmolStr>,
    pub from: u64,
    /// Of a `Route::Round` with a number.
    pub round: Option<u64>,
    pub is_descending: bool,
}

impl Target {
    fn parse_target(target: &str) -> Self {
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let route = match (path, path.strip_prefix("/v1/draws/").map(str::parse)) {
            (_, Some(Ok(position))) => Route::Draw(position),
            ("/v1/records", _) => Route::Records,
            ("/v1/records/stream", _) => Route::Stream,
            ("/v1/draws", _) => Route::Draws,
            ("/v1/heights", _) => Route::Heights,
            _ if path.starts_with("/v1/proofs/") => Route::Proof,
            _ if path.contains("/public/") => Route::Round,
            _ => Route::Other,
        };
        let round = path.split_once("/public/").and_then(|(_, round)| round.parse().ok());
        let mut parsed = Self { route, round, ..Self::default() };
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            match &*name {
                "key" => parsed.key = Some(value.into()),
                "key_prefix" => parsed.key_prefix = Some(value.into()),
                "order" => parsed.is_descending = value.eq_ignore_ascii_case("desc"),
                "kind" => parsed.kind = Some(value.into()),
                "from" => parsed.from = value.parse().unwrap_or(0),
                _ => {}
            }
        }
        parsed
    }

    /// What attributes the read to a key and to a test.
    pub fn get_key(&self) -> &Option<SmolStr> {
        if self.key.is_some() { &self.key } else { &self.key_prefix }
    }

    pub fn matches_record(&self, record: &RecordSummary) -> bool {
        self.matches_labels(&record.kind, &record.key)
            && (self.route != Route::Draws || record.draw.is_some())
    }

    pub fn matches_labels(&self, kind: &SmolStr, key: &Option<SmolStr>) -> bool {
        let has_prefix = |prefix: &SmolStr| key.as_ref().is_some_and(|key| key.starts_with(prefix.as_str()));
        (self.key.is_none() || self.key == *key)
            && self.key_prefix.as_ref().is_none_or(has_prefix)
            && self.kind.as_ref().is_none_or(|expected| expected == kind)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct End {
    pub time_us: u64,
    pub clock_error_us: u32,
    pub response: Response,
    pub is_crash: bool,
}

impl End {
    pub fn get_time(&self) -> Bounds {
        Bounds::around(self.time_us, self.clock_error_us)
    }

    pub fn has_code(&self, code: &str) -> bool {
        self.response.code.as_deref() == Some(code)
    }

    /// Whether the app may not know if this attempt to write is saved.
    pub fn is_outcome_unknown(&self) -> bool {
        self.response.delivery != Delivery::Sent || matches!(self.response.status, None | Some(500 | 504))
    }

    /// Whether the app may have learned that the write is saved: after its half-close, or from a status without its body.
    pub fn may_be_confirmation(&self) -> bool {
        self.response.delivery == Delivery::Unknown || self.response.status == Some(200)
    }

    /// Whether the app has learned that the write is saved.
    pub fn is_confirmation(&self) -> bool {
        !self.is_outcome_unknown() && (self.response.status == Some(200) || self.response.receipt.is_some())
    }
}

#[derive(Debug)]
pub(super) struct Exchange {
    pub node: Node,
    pub time_us: u64,
    pub clock_error_us: u32,
    pub request: Request,
    pub arrival: Bounds,
    pub target: Target,
    /// Equal for the attempts with one idempotency key, on any gateway.
    pub write_id: u64,
    pub end: OnceLock<End>,
}

impl Exchange {
    pub fn new(node: Node, time_us: u64, clock_error_us: u32, request: Request) -> Self {
        let time = Bounds::around(time_us, clock_error_us);
        let arrival = Bounds {
            earliest_us: time.earliest_us.saturating_sub(request.max_age_us),
            latest_us: time.latest_us.saturating_sub(request.min_age_us),
        };
        let (target, write_id) = match request.write.as_ref().map(|write| &write.idempotency_key) {
            None => (Target::parse_target(&request.target), 0),
            Some(Some(key)) => (Target::default(), hash_value(key)),
            Some(None) => (Target::default(), hash_value((node, request.id))),
        };
        Self { node, time_us, clock_error_us, request, arrival, target, write_id, end: OnceLock::new() }
    }

    /// The request with `records` in place of its own.
    pub fn copy_request(&self, records: Vec<RecordSummary>) -> Request {
        let Request { target, operation, client, write, .. } = &self.request;
        let write = write.as_ref().map(|write| Write {
            idempotency_key: write.idempotency_key.clone(),
            records,
            ..*write
        });
        Request {
            target: target.clone(),
            operation: operation.clone(),
            client: client.clone(),
            write,
            ..self.request
        }
    }

    /// The exchange with `records` in place of its own.
    pub fn copy_exchange(&self, records: Vec<RecordSummary>) -> Arc<Self> {
        let exchange = Self::new(self.node, self.time_us, self.clock_error_us, self.copy_request(records));
        Arc::new(Self { end: self.end.clone(), ..exchange })
    }

    /// Those that a finding lists.
    pub fn copy_listed_records(&self) -> Vec<RecordSummary> {
        self.list_records().iter().take(MAX_LISTED_RECORD_COUNT).cloned().collect()
    }

    /// Identifies the write of `records` among those of its `Wildgate-Operation`. One action of an app may have several
    /// writes, which differ in their kinds or keys.
    pub fn hash_operation(&self, records: &[RecordSummary]) -> Option<Fingerprint> {
        let operation_hash = hash_value(self.request.operation.as_ref()?);
        Some(
            records
                .iter()
                .fold(operation_hash, |hash, record| hash_value((hash, &record.kind, &record.key)))
                .into(),
        )
    }

    pub fn list_records(&self) -> &[RecordSummary] {
        self.request.write.as_ref().map_or(&[], |write| &write.records)
    }

    /// The record keys of a write, or the key in a read's filter.
    pub fn list_keys(&self) -> impl Iterator<Item = &str> {
        self.list_records()
            .iter()
            .map(|record| &record.key)
            .chain([self.target.get_key()])
            .flat_map(Option::as_deref)
    }

    pub fn get_idempotency_key(&self) -> Option<&str> {
        self.request.write.as_ref()?.idempotency_key.as_deref()
    }

    /// The fault that has left this attempt's outcome unknown.
    pub fn get_loss_fault(&self) -> Option<FaultId> {
        self.end.get().filter(|end| end.is_outcome_unknown())?.response.fault
    }

    fn list_parameters(&self) -> form_urlencoded::Parse<'_> {
        form_urlencoded::parse(self.request.target.split_once('?').unwrap_or_default().1.as_bytes())
    }

    pub fn allows_late(&self) -> bool {
        self.list_parameters().any(|(name, value)| name == "allow_late" && value == "true")
    }

    /// Equal for the reads that ask for the same content.
    pub fn hash_read_content(&self) -> u64 {
        let is_descending = self.target.is_descending;
        let is_content = |(name, value): &(Cow<str>, Cow<str>)| {
            name != "wait" && name != "order" && (name != "from" || value != "0" || is_descending)
        };
        let path = self.request.target.split('?').next();
        hash_value((path, is_descending, BTreeSet::from_iter(self.list_parameters().filter(is_content))))
    }

    /// Whether both have one `Wildgate-Operation`; `None` unless both have that header.
    pub fn shares_operation(&self, other: &Self) -> Option<bool> {
        Some(self.request.operation.as_ref()? == other.request.operation.as_ref()?)
    }

    pub fn list_entries(&self) -> impl Iterator<Item = Entry> {
        let create_entry =
            |time_us, clock_error_us, event| Entry { time_us, clock_error_us, node: self.node, event };
        let request = self.copy_request(self.copy_listed_records());
        let response = (self.end.get())
            .map(|end| create_entry(end.time_us, end.clock_error_us, Event::Response(end.response.clone())));
        [create_entry(self.time_us, self.clock_error_us, Event::Request(request))].into_iter().chain(response)
    }
}

/// A page, a draw, a proof or a stream's events, which the app has or may have received.
pub(super) struct Read {
    pub exchange: Arc<Exchange>,
    pub positions: Range<u64>,
    pub time: Bounds,
}
