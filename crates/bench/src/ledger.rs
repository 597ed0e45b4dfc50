//! Compares receipts with the log, in about one bit of memory per record.
//!
//! Each range of positions keeps a bitmap of the positions that receipts named, and the sum of a hash of
//! (position, height, record) over them. A sum does not depend on the order of the receipts, and reading
//! the log must give the same one.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;

use anyhow::{Context, Result};
use memchr::memmem;
use parking_lot::Mutex;
use serde::Deserialize;
use wildgate_payload::JsonText;
use wildgate_sdk::Receipt;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub(crate) const BUCKET_RECORD_COUNT: u64 = 1 << 14;
const MAX_VIOLATION_COUNT: usize = 20;

/// `fields` is a record's text after its `{`, which is the part that the log returns unchanged.
pub(crate) fn hash_record(fields: &[u8]) -> u64 {
    xxh3_64(fields)
}

fn hash_placement(position: u64, height: u64, record_hash: u64) -> u64 {
    xxh3_64_with_seed([position.to_le_bytes(), height.to_le_bytes()].as_flattened(), record_hash)
}

type Bitmap = [u64; BUCKET_RECORD_COUNT as usize / 64];

struct ReadRecord {
    position: u64,
    height: u64,
    record_hash: u64,
}

struct Bucket {
    /// Each receipt's records are added, and each record that is read is subtracted.
    sum: u64,
    bitmap: Bitmap,
}

impl Default for Bucket {
    fn default() -> Self {
        Self { sum: 0, bitmap: [0; _] }
    }
}

impl Bucket {
    fn locate_bit(position: u64) -> (usize, u64) {
        ((position % BUCKET_RECORD_COUNT / 64) as usize, 1 << (position % 64))
    }
}

#[derive(Default)]
pub(crate) struct Ledger {
    buckets: Mutex<BTreeMap<u64, Bucket>>,
    /// The hashes of records that were sent and got no receipt. Each may be in the log once.
    unconfirmed: Mutex<HashSet<u64>>,
    /// This run's records that had no receipt when they were read.
    unmatched: Mutex<Vec<ReadRecord>>,
    violations: Mutex<Vec<String>>,
}

impl Ledger {
    pub fn report_violation(&self, violation: String) {
        let mut violations = self.violations.lock();
        if violations.len() < MAX_VIOLATION_COUNT {
            violations.push(violation);
        }
    }

    pub fn list_violations(&self) -> Vec<String> {
        self.violations.lock().clone()
    }

    pub fn add_receipt(&self, receipt: &Receipt, record_hashes: &[u64]) {
        if receipt.record_count as usize != record_hashes.len() {
            self.report_violation(format!("a request of {} records got {receipt:?}", record_hashes.len()));
        }
        let mut buckets = self.buckets.lock();
        for (position, &record_hash) in (receipt.first_position.0..).zip(record_hashes) {
            let bucket = buckets.entry(position / BUCKET_RECORD_COUNT).or_default();
            let (word_index, mask) = Bucket::locate_bit(position);
            if bucket.bitmap[word_index] & mask != 0 {
                self.report_violation(format!("two receipts name position {position}"));
            }
            bucket.bitmap[word_index] |= mask;
            bucket.sum = bucket.sum.wrapping_add(hash_placement(position, receipt.height.0, record_hash));
        }
    }

    pub fn add_unconfirmed(&self, record_hashes: &[u64]) {
        self.unconfirmed.lock().extend(record_hashes);
    }

    /// Starts to compare `positions` with the receipts, which may also arrive later. Each position is checked once. `tag` is
    /// the text that marks this run's records, if other writers may have used the network too.
    pub fn start_check<'a>(&'a self, positions: Range<u64>, tag: Option<&'a str>) -> RangeCheck<'a> {
        let index = positions.start / BUCKET_RECORD_COUNT;
        assert!(positions.end <= (index + 1) * BUCKET_RECORD_COUNT, "{positions:?} spans several buckets");
        let bitmap = self.buckets.lock().entry(index).or_default().bitmap;
        RangeCheck { ledger: self, tag, positions, bitmap }
    }

    /// Call it once every receipt is added, and the whole log is checked.
    pub fn finish_checks(&self) {
        let mut buckets = self.buckets.lock();
        for ReadRecord { position, height, record_hash } in self.unmatched.lock().drain(..) {
            let (bucket, (word_index, mask)) =
                (buckets.entry(position / BUCKET_RECORD_COUNT).or_default(), Bucket::locate_bit(position));
            if bucket.bitmap[word_index] & mask != 0 {
                bucket.sum = bucket.sum.wrapping_sub(hash_placement(position, height, record_hash));
            } else if !self.unconfirmed.lock().remove(&record_hash) {
                self.report_violation(format!(
                    "the record at position {position} is a duplicate, was refused, or was never sent"
                ));
            }
        }
        for (index, _) in buckets.iter().filter(|(_, bucket)| bucket.sum != 0) {
            let (first, last) = (index * BUCKET_RECORD_COUNT, (index + 1) * BUCKET_RECORD_COUNT - 1);
            self.report_violation(format!("the log differs from a receipt in positions {first} to {last}"));
        }
    }
}

/// Splits `positions` into the ranges that `Ledger::start_check` accepts.
pub(crate) fn split_buckets(positions: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let indexes = positions.start / BUCKET_RECORD_COUNT..positions.end.div_ceil(BUCKET_RECORD_COUNT);
    indexes.map(move |index| {
        positions.start.max(index * BUCKET_RECORD_COUNT)..positions.end.min((index + 1) * BUCKET_RECORD_COUNT)
    })
}

pub(crate) struct RangeCheck<'a> {
    ledger: &'a Ledger,
    tag: Option<&'a str>,
    /// The positions that remain to be read.
    pub positions: Range<u64>,
    /// That of the bucket at the start of the check.
    bitmap: Bitmap,
}

impl RangeCheck<'_> {
    /// `body` is the response to `GET /v1/records` for `self.positions`.
    pub fn check_page(&mut self, body: &[u8]) -> Result<()> {
        #[derive(Deserialize)]
        struct Page<'a> {
            #[serde(borrow)]
            records: Vec<JsonText<&'a str>>,
        }
        let page: Page = serde_json::from_str(std::str::from_utf8(body)?)?;
        anyhow::ensure!(
            !page.records.is_empty(),
            "the log has no record at position {}",
            self.positions.start
        );
        let (index, mut sum) = (self.positions.start / BUCKET_RECORD_COUNT, 0_u64);
        for record in page.records {
            let (position, height, fields) = split_record(record.get())
                .filter(|(position, ..)| Some(*position) == self.positions.next())
                .with_context(|| format!("a record is malformed or out of order: {:.100}", record.get()))?;
            let ((word_index, mask), record_hash) =
                (Bucket::locate_bit(position), hash_record(fields.as_bytes()));
            if self.bitmap[word_index] & mask != 0 {
                sum = sum.wrapping_add(hash_placement(position, height, record_hash));
            } else if self.tag.is_none_or(|tag| memmem::find(fields.as_bytes(), tag.as_bytes()).is_some()) {
                self.ledger.unmatched.lock().push(ReadRecord { position, height, record_hash });
            }
        }
        self.ledger
            .buckets
            .lock()
            .entry(index)
            .and_modify(|bucket| bucket.sum = bucket.sum.wrapping_sub(sum));
        Ok(())
    }
}

fn split_record(text: &str) -> Option<(u64, u64, &str)> {
    let (position, rest) = text.strip_prefix("{\"position\":")?.split_once(',')?;
    let (height, fields) = rest.strip_prefix("\"height\":")?.split_once(',')?;
    Some((position.parse().ok()?, height.parse().ok()?, fields))
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Height, Position};

    use super::*;

    /// Records `a` and `b` have a receipt for positions 0 and 1 at height 5; `c` has none.
    fn count_violations(log: &[(u64, &str)], tag: Option<&str>) -> usize {
        let [early, late] = [true, false].map(|is_receipt_first| count_in_order(log, tag, is_receipt_first));
        assert_eq!(early, late, "the count depends on whether the receipt precedes the read");
        early
    }

    fn count_in_order(log: &[(u64, &str)], tag: Option<&str>, is_receipt_first: bool) -> usize {
        let hash_kind = |kind: &str| hash_record(format!(r#""kind":"{kind}"}}"#).as_bytes());
        let ledger = Ledger::default();
        let receipt = Receipt { first_position: Position(0), record_count: 2, height: Height(5) };
        let add_receipt = || ledger.add_receipt(&receipt, &["run-a", "run-b"].map(hash_kind));
        is_receipt_first.then(add_receipt);
        ledger.add_unconfirmed(&[hash_kind("run-c")]);
        let records = log.iter().enumerate().map(|(position, (height, kind))| {
            format!(r#"{{"position":{position},"height":{height},"kind":"{kind}"}}"#)
        });
        let mut check = ledger.start_check(0..log.len() as u64, tag);
        check.check_page(&wildgate_sdk::build_request_body(records)).unwrap();
        (!is_receipt_first).then(add_receipt);
        ledger.finish_checks();
        ledger.list_violations().len()
    }

    #[test]
    fn accepts_a_matching_log() {
        assert_eq!(count_violations(&[(5, "run-a"), (5, "run-b")], None), 0);
        assert_eq!(count_violations(&[(5, "run-a"), (5, "run-b"), (6, "run-c")], None), 0);
        assert_eq!(count_violations(&[(5, "run-a"), (5, "run-b"), (6, "other")], Some("run-")), 0);
    }

    #[test]
    fn detects_each_kind_of_wrong_log() {
        for log in [
            &[(5, "run-a")][..],
            &[(5, "run-b"), (5, "run-a")],
            &[(5, "run-a"), (6, "run-b")],
            &[(5, "run-a"), (5, "run-x")],
            &[(5, "run-a"), (5, "run-b"), (6, "run-a")],
            &[(5, "run-a"), (5, "run-b"), (6, "run-c"), (6, "run-c")],
        ] {
            assert_eq!(count_violations(log, Some("run-")), 1, "{log:?}");
        }
        assert_eq!(count_violations(&[(5, "run-a"), (5, "run-b"), (6, "other")], None), 1);
    }
}
