//! `skipped_events`: after a node ended a stream, the app resumed it beyond a record that no read with its filter had
//! served. It is suspected unless both streams have one `Wildgate-Operation`, since the second may be another consumer's.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use rangemap::RangeSet;
use wildgate_trace::{Delivery, Node, RecordSummary, RequestId, SmolStr};

use super::RETRY_PERIOD_US;
use super::attempts::SavedWrite;
use super::exchange::{End, Exchange, Read, Route};
use super::report::{Description, MISSING_ENTRIES, Report};
use crate::FindingName;

/// The `key`, the `kind` and the `key_prefix`.
type Filter = (Option<SmolStr>, Option<SmolStr>, Option<SmolStr>);

/// Whether a filter has a `key` and a `kind`, and the byte count of its `key_prefix`.
type FilterShape = (bool, bool, Option<usize>);

struct BrokenStream {
    exchange: Arc<Exchange>,
    end_us: u64,
    next_position: u64,
    /// The first record that a later stream has skipped, and that stream.
    skip: Option<(u64, Arc<Exchange>)>,
}

#[derive(Default)]
struct FilterStreams {
    /// The position after the last event of each open stream, and its operation.
    next_positions: BTreeMap<(Node, RequestId), (u64, Option<SmolStr>)>,
    /// By operation: what its streams have sent. One consumer may follow several gateways at once.
    sent_positions: HashMap<SmolStr, RangeSet<u64>>,
    broken: Vec<BrokenStream>,
    /// The saved records that pass the filter, from the lowest next position on. It is empty without a filter.
    positions: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct StreamTable {
    filters: HashMap<Filter, FilterStreams>,
    /// Of `filters`, so that a record is looked up only under the kinds of filters that are in use.
    shapes: BTreeSet<FilterShape>,
}

/// `None` for the filter that passes every record.
fn get_shape(filter @ (key, kind, prefix): &Filter) -> Option<FilterShape> {
    (*filter != Filter::default()).then(|| (key.is_some(), kind.is_some(), prefix.as_ref().map(SmolStr::len)))
}

/// The filter of that shape which passes `record`.
fn build_filter((has_key, has_kind, prefix_length): FilterShape, record: &RecordSummary) -> Option<Filter> {
    let key = if has_key { Some(record.key.clone()?) } else { None };
    let prefix = match prefix_length {
        Some(length) => Some(record.key.as_ref()?.get(..length)?.into()),
        None => None,
    };
    Some((key, has_kind.then(|| record.kind.clone()), prefix))
}

fn get_filter(exchange: &Exchange) -> Filter {
    (exchange.target.key.clone(), exchange.target.kind.clone(), exchange.target.key_prefix.clone())
}

impl StreamTable {
    pub fn start_stream(&mut self, exchange: &Arc<Exchange>) {
        if exchange.target.route != Route::Stream {
            return;
        }
        let start = exchange.request.last_event_id.map_or(exchange.target.from, |id| id.saturating_add(1));
        let (filter, is_unfiltered) = (get_filter(exchange), get_filter(exchange) == Filter::default());
        self.shapes.extend(get_shape(&filter));
        let FilterStreams { next_positions, sent_positions, broken, positions } =
            self.filters.entry(filter).or_default();
        next_positions
            .insert((exchange.node, exchange.request.id), (start, exchange.request.operation.clone()));
        let find_skipped = |stream: &BrokenStream| {
            let (range, no_positions) = (stream.next_position.min(start)..start, RangeSet::new());
            let sent = stream
                .exchange
                .request
                .operation
                .as_ref()
                .and_then(|operation| sent_positions.get(operation));
            sent.unwrap_or(&no_positions).gaps(&range).find_map(|mut gap| {
                if is_unfiltered { gap.next() } else { positions.range(gap).next().copied() }
            })
        };
        let may_resume = |stream: &BrokenStream| stream.exchange.shares_operation(exchange) != Some(false);
        let complete = broken
            .iter()
            .enumerate()
            .filter(|(_, stream)| may_resume(stream) && find_skipped(stream).is_none());
        if let Some((index, _)) = complete.min_by_key(|(_, stream)| stream.next_position) {
            broken.remove(index);
        } else if let Some(stream) =
            broken.iter_mut().rfind(|stream| may_resume(stream) && stream.skip.is_none())
        {
            stream.skip = find_skipped(stream).map(|position| (position, exchange.clone()));
        }
    }

    pub fn end_stream(&mut self, exchange: &Arc<Exchange>, end: &End) {
        let is_stream = exchange.target.route == Route::Stream;
        let Some(streams) = is_stream.then(|| self.filters.get_mut(&get_filter(exchange))).flatten() else {
            return;
        };
        let next_position = streams.next_positions.remove(&(exchange.node, exchange.request.id));
        let is_broken =
            end.is_crash || end.response.fault.is_some() || end.response.delivery == Delivery::Sent;
        if let Some((next_position, _)) = next_position.filter(|_| is_broken) {
            streams.broken.push(BrokenStream {
                exchange: exchange.clone(),
                end_us: end.time_us,
                next_position,
                skip: None,
            });
        }
    }

    pub fn add_read(&mut self, read: &Read) {
        let Some(streams) = self.filters.get_mut(&get_filter(&read.exchange)) else { return };
        match read.exchange.target.route {
            Route::Stream => {
                let id = (read.exchange.node, read.exchange.request.id);
                let Some((next_position, operation)) = streams.next_positions.get_mut(&id) else { return };
                let sent = std::mem::replace(next_position, read.positions.end).min(read.positions.start)
                    ..read.positions.end;
                let Some(operation) = operation else { return };
                streams.broken.retain(|stream| {
                    stream.exchange.shares_operation(&read.exchange) != Some(true)
                        || stream.skip.as_ref().is_none_or(|(position, _)| !sent.contains(position))
                });
                streams.sent_positions.entry(operation.clone()).or_default().insert(sent);
            }
            // The app may catch up by pages, before or after it opens the next stream.
            Route::Records => streams.broken.retain_mut(|stream| {
                if read.positions.contains(&stream.next_position) {
                    stream.next_position = read.positions.end;
                }
                stream.skip.as_ref().is_none_or(|(position, _)| !read.positions.contains(position))
            }),
            _ => {}
        }
    }

    pub fn add_saved_records(&mut self, saved: &SavedWrite) {
        for &shape in &self.shapes {
            for (_, position, record) in saved.list_records() {
                let streams = build_filter(shape, record).and_then(|filter| self.filters.get_mut(&filter));
                streams.into_iter().for_each(|streams| _ = streams.positions.insert(position));
            }
        }
    }

    pub fn expire_streams(&mut self, now_us: u64) {
        self.filters.retain(|_, streams| {
            streams.broken.retain(|stream| {
                stream.skip.is_some() || now_us < stream.end_us.saturating_add(RETRY_PERIOD_US)
            });
            let resumable = streams.broken.iter().filter(|stream| stream.skip.is_none());
            let operations = streams.next_positions.values().map(|(_, operation)| operation);
            let operations =
                operations.chain(streams.broken.iter().map(|stream| &stream.exchange.request.operation));
            let operations = BTreeSet::from_iter(operations.flatten());
            streams.sent_positions.retain(|operation, _| operations.contains(operation));
            let positions = streams
                .next_positions
                .values()
                .map(|(position, _)| position)
                .chain(resumable.map(|stream| &stream.next_position));
            streams.positions = streams.positions.split_off(positions.min().unwrap_or(&u64::MAX));
            !(streams.next_positions.is_empty() && streams.broken.is_empty())
        });
        self.shapes = self.filters.keys().filter_map(get_shape).collect();
    }

    pub fn report_findings(&self, report: &mut Report) {
        let broken = self.filters.values().flat_map(|streams| &streams.broken);
        let mut skips = Vec::from_iter(broken.filter_map(|stream| Some((stream, stream.skip.as_ref()?))));
        skips.sort_by_key(|(_, (_, second))| (second.time_us, second.node, second.request.id));
        for (stream, (position, second)) in skips {
            if second.target.kind.as_ref().is_some_and(|kind| report.context.settings.is_ignored_kind(kind)) {
                continue;
            }
            let open_fact = match stream.exchange.shares_operation(second) {
                Some(_) => report
                    .context
                    .may_lack_entries(stream.exchange.time_us..u64::MAX)
                    .then_some(MISSING_ENTRIES),
                None => Some("whether the second stream resumes the first, or belongs to another consumer"),
            };
            let (name, fault) =
                (FindingName::SkippedEvents, stream.exchange.end.get().and_then(|end| end.response.fault));
            report.add_finding((name, open_fact), second.list_keys(), |context| {
                Description {
                    name,
                    event: format_args!("A stream ended before the record at position {position}, and the next one started after it"),
                    positions: vec![*position],
                    fault: fault.and_then(|id| context.describe_fault(id)),
                    subject: (second, None),
                    records: Vec::new(),
                    other_requests: vec![&stream.exchange],
                }
                .create_finding(context)
            });
        }
    }

    pub fn count_items(&self) -> usize {
        self.filters.values().map(|streams| 1 + streams.broken.len() + streams.positions.len()).sum()
    }
}
