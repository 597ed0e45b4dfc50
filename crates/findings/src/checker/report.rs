//! Collects the rules' findings into a list.

use std::fmt;

use wildgate_trace::{GapCause, Node, RecordSummary};
use wildgate_types::names::matches_pattern;

use super::context::Context;
use super::exchange::Exchange;
use crate::finding::{MAX_RECORD_COUNT, format_record};
use crate::{Finding, FindingList, FindingName};

/// Why a finding is only suspected; `None` for a proven one.
pub(super) type OpenFact = Option<&'static str>;

pub(super) const MISSING_ENTRIES: &str = "whether requests that are missing from it explain the finding";

pub(super) struct Report<'a> {
    pub context: &'a Context,
    pub is_final: bool,
    /// The app could send requests until this time.
    pub now_us: u64,
    key: Option<&'a str>,
    list: FindingList,
    has_undecided: bool,
}

impl<'a> Report<'a> {
    pub fn new(context: &'a Context, key: Option<&'a str>, is_final: bool, watermark_us: u64) -> Self {
        let is_loss = |gap: &&super::context::Gap| {
            gap.cause == GapCause::LostEntries && matches!(gap.node, Node::Gateway(_) | Node::Supervisor)
        };
        let loss_count = context.gaps.iter().filter(is_loss).count() as u64;
        let list = FindingList {
            unchecked_request_count: loss_count,
            unattributed_request_count: loss_count,
            ..FindingList::default()
        };
        let now_us = context.exit_us.filter(|_| is_final).unwrap_or(watermark_us);
        Self { context, is_final, now_us, key, list, has_undecided: false }
    }

    fn is_selected<'k>(&self, name: FindingName, mut keys: impl Iterator<Item = &'k str>) -> bool {
        !self.context.settings.ignore.contains(&name)
            && self.key.is_none_or(|pattern| keys.any(|key| matches_pattern(pattern, key)))
    }

    /// The app's next requests decide a finding on one of `keys`.
    pub fn add_undecided<'k>(&mut self, name: FindingName, keys: impl IntoIterator<Item = &'k str>) {
        self.has_undecided |= !self.is_final && self.is_selected(name, keys.into_iter());
    }

    /// `create_finding` is called only if the finding is listed.
    pub fn add_finding<'k>(
        &mut self,
        (name, open_fact): (FindingName, OpenFact),
        keys: impl IntoIterator<Item = &'k str>,
        create_finding: impl FnOnce(&Context) -> Finding,
    ) {
        if self.is_selected(name, keys.into_iter()) {
            let create_finding =
                || Finding { open_fact: open_fact.map(Into::into), ..create_finding(self.context) };
            self.list.add_lazy_finding(name, open_fact.is_some(), create_finding);
        }
    }

    /// For a finding that may concern any key.
    pub fn add_finding_on_all_keys(
        &mut self,
        level: (FindingName, OpenFact),
        create_finding: impl FnOnce(&Context) -> Finding,
    ) {
        let key = self.key.take();
        self.add_finding(level, None, create_finding);
        self.key = key;
    }

    pub fn into_list(self) -> (FindingList, bool) {
        (self.list, self.has_undecided)
    }
}

/// The parts of a finding that are not its level.
pub(super) struct Description<'a, T> {
    pub name: FindingName,
    /// A sentence without its period.
    pub event: T,
    pub positions: Vec<u64>,
    pub fault: Option<String>,
    /// The request that gives the finding its idempotency key and time, and the record that gives it its key and kind.
    pub subject: (&'a Exchange, Option<&'a RecordSummary>),
    /// Each with its position and height, if it is saved.
    pub records: Vec<(Option<(u64, u64)>, &'a RecordSummary)>,
    pub other_requests: Vec<&'a Exchange>,
}

impl<T: fmt::Display> Description<'_, T> {
    pub fn create_finding(mut self, context: &Context) -> Finding {
        let (exchange, record) = self.subject;
        let key = record.map_or(exchange.target.get_key(), |record| &record.key).as_deref();
        let kind = record.map(|record| &record.kind).or(exchange.target.kind.as_ref());
        let keys = Vec::from_iter(key.into_iter().chain(exchange.list_keys()));
        self.records.sort_by_key(|(location, _)| *location);
        let texts = self.records.iter().filter_map(|(location, record)| {
            let text = record.text.as_ref()?;
            Some(
                location
                    .map_or_else(|| text.clone(), |(position, height)| format_record(position, height, text)),
            )
        });
        let exchanges = self.other_requests.into_iter().chain([exchange]);
        let mut requests = Vec::from_iter(exchanges.flat_map(Exchange::list_entries));
        requests.sort_by_key(|entry| (entry.time_us, entry.node));
        requests.dedup();
        Finding {
            fault: self.fault,
            key: key.map(Into::into),
            kind: kind.map(ToString::to_string),
            idempotency_key: exchange.get_idempotency_key().map(Into::into),
            time_unix_ms: context.convert_time(exchange.arrival.latest_us),
            records: texts.take(MAX_RECORD_COUNT).collect(),
            test: context.find_test(&keys, exchange.arrival.latest_us),
            requests,
            ..Finding::new(self.name, self.positions, self.event)
        }
    }
}
