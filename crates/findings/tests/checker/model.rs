//! Seeded models of apps on two gateways under random faults, and the checker's memory under load.
//!
//! A record's position and height follow from the time of its commit, so each table is modelled by itself.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wildgate_findings::FindingName::{self, *};
use wildgate_findings::{Checker, FindingList, FindingSettings};
use wildgate_trace::*;

use crate::trace::START_US;

const MS: u64 = 1_000;
const TABLE_COUNT: u64 = 6;
const ROUND_US: u64 = 1_000 * MS;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    NewKey,
    NoRetry,
    LateBet,
    Redraw,
    TightLoop,
}

struct Model {
    random: ChaCha8Rng,
    defect: Option<Defect>,
    entries: Vec<Entry>,
    /// By gateway. The clock of gateway 1 is off by `clock_offset_us`.
    gaps: [Vec<(GapCause, Range<u64>)>; 2],
    clock_offset_us: i64,
    /// By round.
    ready_times_us: Vec<u64>,
    /// The following fields belong to the current table.
    table: u64,
    now_us: u64,
    gateway: usize,
    sends_call_header: bool,
    sends_operation: bool,
    seen_height: u64,
    next_id: u64,
}

fn compute_height(time_us: u64) -> u64 {
    time_us / MS
}

impl Model {
    fn generate_trace(seed: u64, defect: Option<Defect>) -> Vec<Entry> {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let gaps = [(); 2].map(|()| {
            let mut end_us = START_US;
            Vec::from_iter((0..random.random_range(0..4)).map(|_| {
                let start_us = end_us + random.random_range(1..40_000 * MS);
                end_us = start_us + random.random_range(1..12_000 * MS);
                (if random.random() { GapCause::Crash } else { GapCause::Pause }, start_us..end_us)
            }))
        });
        let select_delay =
            |random: &mut ChaCha8Rng| if random.random_bool(0.2) { 15_000 * MS } else { 100 * MS };
        let ready_times_us =
            (0..1_500).map(|round| START_US + round * ROUND_US + select_delay(&mut random)).collect();
        let clock_offset_us = random.random_range(-30_000..30_000);
        let mut model = Self {
            random,
            defect,
            entries: Vec::new(),
            gaps,
            clock_offset_us,
            ready_times_us,
            table: 0,
            now_us: 0,
            gateway: 0,
            sends_call_header: false,
            sends_operation: false,
            seen_height: 0,
            next_id: 0,
        };
        let end_us = (0..TABLE_COUNT).map(|table| model.run_table(table)).max().unwrap();
        for gateway in 0..2 {
            for (cause, times_us) in model.gaps[gateway].clone() {
                model.add_entry(gateway, times_us.start, Event::GapStart { cause, age_us: 0 });
                model.add_entry(gateway, times_us.end, Event::GapEnd { cause });
            }
        }
        for (round, time_us) in
            (0..).zip(model.ready_times_us.clone()).filter(|(_, time_us)| *time_us <= end_us)
        {
            model.add_commit(time_us, vec![round]);
        }
        model.entries.sort_by_key(|entry| entry.time_us);
        model.entries
    }

    fn add_entry(&mut self, gateway: usize, time_us: u64, event: Event) {
        let offset_us = self.clock_offset_us * gateway as i64;
        let (time_us, clock_error_us) =
            (time_us.saturating_add_signed(offset_us), offset_us.unsigned_abs() as u32);
        self.entries.push(Entry { time_us, clock_error_us, node: Node::Gateway(gateway as u16), event });
    }

    fn find_gap(&self, gateway: usize, times_us: Range<u64>) -> Option<(GapCause, Range<u64>)> {
        self.gaps[gateway]
            .iter()
            .find(|(_, gap)| gap.start <= times_us.end && times_us.start < gap.end)
            .cloned()
    }

    /// The first time from `time_us` on at which `gateway` runs.
    fn skip_gap(&self, gateway: usize, time_us: u64) -> u64 {
        self.find_gap(gateway, time_us..time_us).map_or(time_us, |(_, gap)| gap.end)
    }

    fn add_commit(&mut self, time_us: u64, ready_rounds: Vec<u64>) {
        for gateway in 0..2 {
            let event = Event::Commit {
                height: compute_height(time_us),
                ready_rounds: ready_rounds.clone(),
                uncovered_heights: Vec::new(),
            };
            self.add_entry(gateway, self.skip_gap(gateway, time_us), event);
        }
    }

    /// Returns the request's id, at the time when the gateway reads it; `None` if the gateway is down.
    fn send_request(&mut self, request: Request) -> Option<u64> {
        let arrival_us = self.now_us + self.random.random_range(1..200);
        self.now_us = arrival_us;
        if matches!(self.find_gap(self.gateway, arrival_us..arrival_us), Some((GapCause::Crash, _))) {
            return None;
        }
        self.now_us = self.skip_gap(self.gateway, arrival_us) + 1;
        let (age_us, is_dated) = (self.now_us - arrival_us, self.random.random_bool(0.9));
        let min_age_us = if is_dated { age_us.saturating_sub(10 * MS) } else { 0 };
        let max_age_us = age_us + self.random.random_range(0..if is_dated { 10 * MS } else { 5_000 * MS });
        self.next_id += 1;
        let request = Request { id: self.next_id, connection: self.table, min_age_us, max_age_us, ..request };
        self.add_entry(self.gateway, self.now_us, Event::Request(request));
        Some(self.next_id)
    }

    /// Returns the end of the gateway's outage if a crash precedes the response.
    fn end_request(&mut self, duration_us: u64, response: Response) -> Result<(), u64> {
        let start_us = self.now_us;
        self.now_us = self.skip_gap(self.gateway, start_us + duration_us) + 1;
        let is_crash = |(cause, gap): &&(GapCause, Range<u64>)| {
            *cause == GapCause::Crash && (start_us..=self.now_us).contains(&gap.start)
        };
        if let Some((_, gap)) = self.gaps[self.gateway].iter().find(is_crash) {
            self.now_us = gap.start + 1;
            return Err(gap.end);
        }
        self.add_entry(self.gateway, self.now_us, Event::Response(response));
        Ok(())
    }

    fn pause_app(&mut self, backoff_us: &mut u64) {
        self.now_us += *backoff_us;
        *backoff_us = (2 * *backoff_us).min(8_000 * MS);
        self.gateway = if self.random.random_bool(0.3) { 1 - self.gateway } else { self.gateway };
    }

    fn save_record(&mut self, mut record: RecordSummary) -> Option<Receipt> {
        let (start_us, seen_height, name) =
            (self.now_us, self.seen_height, format!("{}/{}", self.table, self.now_us));
        let (mut saved, mut backoff_us, mut is_resend) = (None::<(u64, Receipt)>, 20 * MS, false);
        loop {
            let is_new_key = self.defect == Some(Defect::NewKey);
            let key = if is_new_key { format!("{name}/{}", self.now_us) } else { name.clone() };
            saved = saved.filter(|_| !is_new_key);
            if let Some(draw) = &mut record.draw {
                draw.timing.due_in_ms =
                    Some(((START_US + draw.round * ROUND_US) as i64 - self.now_us as i64) / 1_000);
                draw.timing.is_ready = self.ready_times_us[draw.round as usize] <= self.now_us;
            }
            let write = Write {
                idempotency_key: Some(key.into()),
                call_age_ms: self.sends_call_header.then_some((self.now_us - start_us).div_ceil(MS)),
                seen_height: self.sends_call_header.then_some(seen_height),
                records: vec![record.clone()],
                is_waiting: false,
            };
            let (target, operation) = (
                format!("/v1/records?allow_late={is_resend}").into(),
                self.sends_operation.then(|| name.as_str().into()),
            );
            if let Some(id) =
                self.send_request(Request { target, operation, write: Some(write), ..Request::default() })
            {
                if saved.is_none() && self.random.random_bool(0.15) {
                    self.refuse_attempt(id, &mut backoff_us);
                    continue;
                }
                if self.admit_attempt(id, &record, &mut saved) {
                    return saved
                        .map(|(_, receipt)| receipt)
                        .inspect(|receipt| self.seen_height = receipt.height);
                }
            }
            if self.defect == Some(Defect::NoRetry) {
                return None;
            }
            is_resend = true;
            self.pause_app(&mut backoff_us);
        }
    }

    fn refuse_attempt(&mut self, request: u64, backoff_us: &mut u64) {
        let refusal = Response { request, status: Some(429), retry_after_s: Some(1), ..Response::default() };
        _ = self.end_request(100, refusal.clone());
        if self.defect != Some(Defect::TightLoop) {
            self.now_us += 1_000 * MS;
            return self.pause_app(backoff_us);
        }
        let is_request = |entry: &&Entry| matches!(entry.event, Event::Request(_));
        let Event::Request(attempt) = self.entries.iter().rfind(is_request).unwrap().event.clone() else {
            unreachable!()
        };
        for _ in 0..20 {
            let request = self.send_request(attempt.clone());
            request.map(|request| self.end_request(100, Response { request, ..refusal.clone() }));
        }
    }

    /// `saved` has the time of the write's commit. Returns whether the app gets the receipt.
    fn admit_attempt(
        &mut self,
        request: u64,
        record: &RecordSummary,
        saved: &mut Option<(u64, Receipt)>,
    ) -> bool {
        let (is_replay, gateway, is_held) = (saved.is_some(), self.gateway, self.random.random_bool(0.1));
        let commit_us =
            self.now_us + self.random.random_range(2 * MS..if is_held { 8_000 * MS } else { 50 * MS });
        let first_position = commit_us * TABLE_COUNT + self.table;
        let (commit_us, receipt) = *saved.get_or_insert((
            commit_us,
            Receipt { first_position, height: compute_height(commit_us), is_replay },
        ));
        if !is_replay {
            self.add_commit(commit_us, Vec::new());
        }
        let (receipt, wait_us) =
            (Receipt { is_replay, ..receipt }, commit_us.saturating_sub(self.now_us) + 1);
        let answer = Response { request, status: Some(200), receipt: Some(receipt), ..Response::default() };
        let (duration_us, response) = match self.random.random_range(0..10) {
            _ if wait_us > 3_000 * MS => {
                (3_000 * MS, Response { request, delivery: Delivery::Lost, ..Response::default() })
            }
            0 => (wait_us, Response { status: None, delivery: Delivery::Lost, fault: Some(1), ..answer }),
            1 => (100, Response { request, status: Some(504), fault: Some(1), ..Response::default() }),
            2 => (wait_us, Response { delivery: Delivery::Unknown, ..answer }),
            _ => (wait_us, answer),
        };
        let (has_receipt, is_sent) = (response.receipt.is_some(), response.delivery == Delivery::Sent);
        match self.end_request(duration_us, response) {
            Err(end_us) => {
                let event = Event::Batch {
                    first_position: receipt.first_position,
                    height: receipt.height,
                    hashes: vec![record.hash],
                };
                self.add_entry(gateway, end_us - 1, event);
                return false;
            }
            Ok(()) if !has_receipt => {
                let time_us = self.skip_gap(gateway, commit_us.max(self.now_us)) + 1;
                self.add_entry(gateway, time_us, Event::Saved { request, receipt, receipt_delay_ms: 0 });
            }
            Ok(()) => {}
        }
        has_receipt && is_sent
    }

    /// Returns whether the draw is ready within `timeout_us`.
    fn wait_for_draw(&mut self, position: u64, round: u64, timeout_us: u64) -> bool {
        let (ready_us, end_us) =
            (self.ready_times_us[round as usize], self.now_us.saturating_add(timeout_us));
        let (wait_us, mut backoff_us) = (if self.random.random() { 0 } else { 2_000 * MS }, 20 * MS);
        while self.now_us < end_us {
            let read = Request { target: format!("/v1/draws/{position}").into(), ..Request::default() };
            let Some(request) = self.send_request(read) else {
                self.pause_app(&mut backoff_us);
                continue;
            };
            let duration_us = ready_us.saturating_sub(self.now_us).min(wait_us);
            let is_ready = self.now_us + duration_us >= ready_us;
            let (positions, pending_positions) =
                (Some(position..position + 1), Vec::from_iter((!is_ready).then_some(position)));
            let response =
                Response { request, status: Some(200), positions, pending_positions, ..Response::default() };
            if self.end_request(duration_us, response).is_ok() && is_ready {
                return true;
            }
            self.now_us += 500 * MS;
        }
        false
    }

    fn create_record(&self, kind: &str, hash: u64) -> RecordSummary {
        // Two tables write to each key, so equal records of different players occur.
        let key = if kind == "payout" { self.table / 2 } else { TABLE_COUNT + self.table };
        RecordSummary {
            kind: kind.into(),
            key: Some(key.to_string().into()),
            hash: (hash * 64 + key).into(),
            ..RecordSummary::default()
        }
    }

    /// Returns its position and its round.
    fn save_draw(&mut self) -> Option<(u64, u64)> {
        let round = (self.now_us - START_US) / ROUND_US + 2;
        let draw = Some(Box::new(Draw { id: self.now_us.to_string().into(), round, ..Draw::default() }));
        Some((
            self.save_record(RecordSummary { draw, ..self.create_record("deal", self.now_us) })?
                .first_position,
            round,
        ))
    }

    /// Returns the time of its end.
    fn run_table(&mut self, table: u64) -> u64 {
        (self.table, self.now_us, self.seen_height) = (table, START_US + 100 * MS, 0);
        (self.sends_call_header, self.sends_operation) = self.random.random();
        for _ in 0..5 {
            for _ in 0..3 {
                let amount = self.random.random_range(0..2);
                let is_unique = self.defect.is_some();
                self.save_record(self.create_record("bet", if is_unique { self.now_us } else { amount }));
            }
            let mut draws = Vec::from_iter(self.save_draw());
            match (self.defect, draws.first().copied()) {
                (Some(Defect::LateBet), _) => {
                    self.now_us += 100 * MS;
                    self.save_record(self.create_record("bet", self.now_us));
                }
                (Some(Defect::Redraw), Some((position, round)))
                    if !self.wait_for_draw(position, round, 6_000 * MS) =>
                {
                    draws = Vec::from_iter(self.save_draw());
                }
                // A correct table may need a second draw of the same shape, and awaits both in any order.
                (None, Some((position, round))) if self.random.random_bool(0.3) => {
                    self.wait_for_draw(position, round, 6_000 * MS);
                    let second = self.save_draw().unwrap();
                    draws.insert(self.random.random_range(0..2), second);
                }
                _ => {}
            }
            draws.into_iter().for_each(|(position, round)| _ = self.wait_for_draw(position, round, u64::MAX));
            self.save_record(self.create_record("payout", 2));
        }
        self.now_us
    }
}

/// A scope declares that a bet belongs to the pending draw on its key.
fn create_checker() -> Checker {
    Checker::new(FindingSettings { scope: vec!["/hand".into()], ..FindingSettings::default() }, 1)
}

fn check_trace(entries: &[Entry]) -> FindingList {
    let mut checker = create_checker();
    entries.iter().for_each(|entry| checker.push_entry(entry.clone()));
    checker.advance_watermark(entries.last().unwrap().time_us);
    checker.list_findings(None, true).0
}

#[test]
fn correct_apps_get_no_proven_finding_under_random_faults() {
    let mut suspected_names = BTreeSet::new();
    for seed in 0..1_000 {
        let list = check_trace(&Model::generate_trace(seed, None));
        assert_eq!((&list.findings[..], list.unchecked_request_count), (&[][..], 0), "seed={seed}");
        suspected_names.extend(list.suspected_counts.into_keys());
    }
    // Two draws of one shape are always suspected, and the others after a gap or with an uncertain arrival.
    assert_eq!(suspected_names, [Redraw, BetAfterDraw, UnsafeDrawRetry, NeedlessAllowLate].into());
}

const DEFECTS: [(Defect, FindingName); 5] = [
    (Defect::NewKey, DuplicateWrite),
    (Defect::NoRetry, AbandonedWrite),
    (Defect::LateBet, BetAfterDraw),
    (Defect::Redraw, Redraw),
    (Defect::TightLoop, RetryStorm),
];

pub fn generate_defective_trace(seed: u64) -> Vec<Entry> {
    Model::generate_trace(seed, Some(DEFECTS[seed as usize % DEFECTS.len()].0))
}

#[test]
fn each_defect_is_proven_under_random_faults() {
    for (defect, name) in DEFECTS {
        let lists =
            Vec::from_iter((0..50).map(|seed| check_trace(&Model::generate_trace(seed, Some(defect)))));
        let proven_count = lists.iter().filter(|list| list.finding_counts.contains_key(&name)).count();
        assert!(proven_count >= 35, "{defect:?}: proven_count={proven_count}");
    }
}

#[test]
fn any_split_of_a_trace_gives_the_same_findings() {
    for seed in 0..200 {
        let entries = generate_defective_trace(seed);
        let (mut random, mut checker) = (ChaCha8Rng::seed_from_u64(seed), create_checker());
        let mut queues = [0, 1]
            .map(|index| entries.iter().filter(move |entry| entry.node == Node::Gateway(index)).peekable());
        while queues.iter_mut().any(|queue| queue.peek().is_some()) {
            let count = random.random_range(0..60);
            queues[random.random_range(0..2)]
                .by_ref()
                .take(count)
                .for_each(|entry| checker.push_entry(entry.clone()));
            let next_us = queues.iter_mut().filter_map(|queue| Some(queue.peek()?.time_us)).min();
            checker.advance_watermark(
                next_us
                    .map_or(entries.last().unwrap().time_us, |time_us| time_us - random.random_range(1..MS)),
            );
            checker.list_findings(None, random.random());
        }
        assert_eq!(checker.list_findings(None, true).0, check_trace(&entries), "seed={seed}");
    }
}

/// The entries of second `index` at `rate` writes a second. 1% are draws. With faults, 5% lose a receipt and 5% are refused once.
fn encode_second(index: u64, rate: u64, has_faults: bool, output: &mut Vec<u8>) {
    for position in index * rate..(index + 1) * rate {
        let (time_us, height) = (START_US + position * 1_000 * MS / rate, position / 100 + 1);
        let mut add_entry =
            |event| Entry { time_us, clock_error_us: 0, node: Node::Gateway(0), event }.encode_binary(output);
        let draw = (position % 100 == 99)
            .then(|| Box::new(Draw { id: position.to_string().into(), round: height, ..Draw::default() }));
        if position % 100 == 0 {
            add_entry(Event::Commit {
                height,
                ready_rounds: vec![height - 1],
                uncovered_heights: Vec::new(),
            });
        }
        let (kind, key) = (
            if draw.is_some() { "deal" } else { "bet" }.into(),
            Some(format!("table/{}", position % 4_999).into()),
        );
        let records =
            vec![RecordSummary { kind, key, hash: position.into(), draw, ..RecordSummary::default() }];
        let write = Some(Write {
            idempotency_key: Some(format!("{position:032x}").into()),
            records,
            ..Write::default()
        });
        let receipt = Receipt { first_position: position, height, is_replay: false };
        let answer = Response { status: Some(200), receipt: Some(receipt), ..Response::default() };
        let first_response = match position % 20 {
            _ if !has_faults => None,
            0 => Some(Response { delivery: Delivery::Lost, ..answer.clone() }),
            1 => Some(Response { status: Some(429), retry_after_s: Some(1), ..Response::default() }),
            _ => None,
        };
        for (id, response) in (2 * position..).zip(first_response.into_iter().chain([answer])) {
            add_entry(Event::Request(Request {
                id,
                target: "/v1/records".into(),
                write: write.clone(),
                ..Request::default()
            }));
            add_entry(Event::Response(Response { request: id, ..response }));
        }
    }
}

/// `--nocapture` shows the checker's time.
#[test]
fn memory_is_bounded_at_50_000_writes_a_second() {
    [false, true].into_iter().for_each(check_under_load);
}

fn check_under_load(has_faults: bool) {
    let (mut checker, mut bytes) = (Checker::new(FindingSettings::default(), 1), Vec::new());
    let (mut duration, mut counts) = (std::time::Duration::ZERO, Vec::new());
    for index in 0..80 {
        bytes.clear();
        encode_second(index, 50_000, has_faults, &mut bytes);
        let start_time = std::time::Instant::now();
        for (entry, entry_index) in decode_entries(&bytes).map(Result::unwrap).zip(0..) {
            if entry_index % 32 == 0 {
                checker.advance_watermark(entry.time_us - 1);
            }
            checker.push_entry(entry);
        }
        duration += start_time.elapsed();
        counts.push(checker.count_retained_items());
    }
    println!(
        "has_faults={has_faults}: {:.3} cores, {} bytes a second",
        duration.as_secs_f64() / 80.0,
        bytes.len()
    );
    assert!(counts.iter().all(|count| *count < 230_000), "{counts:?}");
    assert_eq!(checker.list_findings(None, true).0, FindingList::default());
}
