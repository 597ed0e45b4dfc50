//! Generates fresh records, in the canonical text in which the log returns them.

use std::io::{self, Write};

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::Zipf;
use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::Round;

use crate::Workload;
use crate::ledger::hash_record;

const TABLE_COUNT: f64 = 5_000.0;
const PLAYER_COUNT: u32 = 100_000;
const RANDOM_RECORD_BYTES: usize = 200;
/// The shares of the mixed workload, per 10,000 records. The rest are bets.
const DRAW_SHARE: u32 = 100;
const RESULT_SHARE: u32 = 200;
const LARGE_RESULT_SHARE: u32 = 3;
const ACTIONS: [&str; 5] = ["call", "raise", "fold", "check", "all_in"];
const REGIONS: [&str; 4] = ["eu-west", "eu-north", "us-east", "ap-south"];

pub(crate) struct GeneratedRequest {
    pub body: Bytes,
    pub record_hashes: Vec<u64>,
    pub draws: Vec<GeneratedDraw>,
}

pub(crate) struct GeneratedDraw {
    pub index: usize,
    pub record: Vec<u8>,
    pub request: DrawRequest,
}

pub(crate) struct RecordGenerator {
    workload: Workload,
    record_size: usize,
    /// In every record, to tell this run's records from those of other writers.
    tag: String,
    tables: Zipf<f64>,
}

impl RecordGenerator {
    pub fn new(workload: Workload, record_size: Option<u32>) -> Self {
        let default_size = if workload == Workload::Random { RANDOM_RECORD_BYTES } else { 0 };
        Self {
            workload,
            record_size: record_size.map_or(default_size, |size| size as usize),
            tag: format!("{:08x}-", rand::random::<u32>()),
            tables: Zipf::new(TABLE_COUNT, 1.0).expect("the table count and the exponent are positive"),
        }
    }

    pub fn get_tag(&self) -> &str {
        &self.tag
    }

    pub fn generate_request(&self, record_count: usize, draw_round: Round) -> GeneratedRequest {
        let mut body = Vec::with_capacity(record_count * self.record_size.max(320) + 64);
        body.extend_from_slice(b"{\"records\":[");
        let mut writer = RecordWriter { generator: self, rng: SmallRng::from_rng(&mut rand::rng()), body };
        let (mut record_hashes, mut draws) = (Vec::with_capacity(record_count), Vec::new());
        for index in 0..record_count {
            let start = writer.body.len();
            let draw = writer.write_record(draw_round).expect("a Vec accepts every write");
            let record = &writer.body[start..];
            record_hashes.push(hash_record(&record[1..]));
            draws.extend(draw.map(|request| GeneratedDraw { index, record: record.to_vec(), request }));
            writer.body.push(if index + 1 < record_count { b',' } else { b']' });
        }
        writer.body.push(b'}');
        GeneratedRequest { body: writer.body.into(), record_hashes, draws }
    }
}

struct RecordWriter<'a> {
    generator: &'a RecordGenerator,
    rng: SmallRng,
    body: Vec<u8>,
}

impl RecordWriter<'_> {
    fn write_record(&mut self, draw_round: Round) -> io::Result<Option<DrawRequest>> {
        let start = self.body.len();
        let (workload, share) = (self.generator.workload, self.rng.random_range(0..10_000));
        let mut draw = None;
        if workload == Workload::Random {
            write!(self.body, r#"{{"kind":"bet","data":"{}"#, self.generator.tag)?;
            self.write_random_text(self.generator.record_size.saturating_sub(self.body.len() - start + 2));
            return self.body.write_all(b"\"}").map(|()| None);
        } else if workload == Workload::Draws || share < DRAW_SHARE {
            self.write_opening("card_draw")?;
            draw = Some(self.generate_draw(draw_round));
        } else if share < DRAW_SHARE + LARGE_RESULT_SHARE {
            let player_count = self.rng.random_range(100..1_000);
            self.write_result(player_count)?;
        } else if share < DRAW_SHARE + LARGE_RESULT_SHARE + RESULT_SHARE {
            let player_count = self.rng.random_range(2..10);
            self.write_result(player_count)?;
        } else {
            self.write_bet()?;
        }
        let mut closing = b"}".to_vec();
        if let Some(draw) = &draw {
            write!(closing, r#","draw":{}"#, serde_json::to_string(draw)?)?;
        }
        closing.push(b'}');
        self.write_padding(self.body.len() - start + closing.len());
        self.body.write_all(&closing).map(|()| draw)
    }

    /// Writes the fields that all game records share, and leaves `data` open.
    fn write_opening(&mut self, kind: &str) -> io::Result<()> {
        let (table, tag) = (self.rng.sample(self.generator.tables) as u32, &self.generator.tag);
        let (id, hand) = (self.rng.random::<u128>(), self.rng.random_range(0..1_000_000));
        // A draw on the table's key would make that table's bets and later draws findings of `wildgate run`.
        let suffix = if kind == "card_draw" { format!("/{:016x}", id as u64) } else { String::new() };
        write!(
            self.body,
            r#"{{"kind":"{kind}","key":"table/{table}{suffix}","data":{{"id":"{tag}{id:032x}","hand":{hand}"#
        )
    }

    fn write_bet(&mut self) -> io::Result<()> {
        self.write_opening("bet")?;
        let rng = &mut self.rng;
        write!(
            self.body,
            r#","player":"spieler-{}-é","wallet":{},"action":"{}","amount_cents":{},"currency":"EUR","seat":{},"region":"{}","balance_cents":{}"#,
            rng.random_range(0..PLAYER_COUNT),
            rng.next_u64() >> 1,
            ACTIONS.choose(rng).unwrap_or(&""),
            25 * rng.random_range(0..2_000),
            rng.random_range(1..10),
            REGIONS.choose(rng).unwrap_or(&""),
            rng.random_range(0..10_000_000),
        )
    }

    fn write_result(&mut self, player_count: u32) -> io::Result<()> {
        self.write_opening("tournament_result")?;
        self.body.extend_from_slice(br#","standings":["#);
        for rank in 1..=player_count {
            let (player, prize) = (self.rng.random_range(0..PLAYER_COUNT), self.rng.random_range(0..500_000));
            write!(self.body, r#"{{"rank":{rank},"player":"spieler-{player}-é","prize_cents":{prize}}}"#)?;
            self.body.push(if rank < player_count { b',' } else { b']' });
        }
        Ok(())
    }

    fn generate_draw(&mut self, round: Round) -> DrawRequest {
        let (kind, count) = if self.rng.random_bool(0.8) {
            (DrawKind::Shuffle { size: 52 }, 5)
        } else {
            (DrawKind::Integers { min: 1, max: 6 }, 2)
        };
        DrawRequest { id: format!("hand-{:016x}", self.rng.next_u64()), round, kind, count }
    }

    /// Pads a record of `byte_count` bytes with JSON that is about as compressible as a bet.
    fn write_padding(&mut self, byte_count: usize) {
        const OPENING: &[u8] = br#","history":""#;
        let Some(length) = self.generator.record_size.checked_sub(byte_count + OPENING.len() + 1) else {
            return;
        };
        self.body.extend_from_slice(OPENING);
        let end = self.body.len() + length;
        while self.body.len() < end {
            let action = ACTIONS.choose(&mut self.rng).unwrap_or(&"");
            let (seat, amount) = (self.rng.random_range(1..10), 25 * self.rng.random_range(0..2_000));
            write!(self.body, "seat {seat} {action} {amount} EUR; ").expect("a Vec accepts every write");
        }
        self.body.truncate(end);
        self.body.push(b'"');
    }

    /// Base64 of random bytes: the usual way to put binary data into JSON. It compresses by a quarter.
    fn write_random_text(&mut self, length: usize) {
        let mut bytes = vec![0; length.div_ceil(4) * 3];
        self.rng.fill_bytes(&mut bytes);
        self.body.extend_from_slice(&STANDARD_NO_PAD.encode(bytes).as_bytes()[..length]);
    }
}

#[cfg(test)]
mod tests {
    use wildgate_payload::parse_request_body;

    use super::*;

    fn generate_sizes(workload: Workload, record_size: Option<u32>) -> Vec<usize> {
        let request = RecordGenerator::new(workload, record_size).generate_request(20_000, Round(9));
        let records = parse_request_body(&request.body).unwrap();
        let hashes: Vec<_> = records.iter().map(|record| hash_record(&record.as_bytes()[1..])).collect();
        assert_eq!(hashes, request.record_hashes, "the generated text is canonical");
        assert_eq!(records.iter().filter_map(|record| record.get_draw_round()).count(), request.draws.len());
        records.iter().map(|record| record.as_bytes().len()).collect()
    }

    #[test]
    fn mixed_records_average_200_to_400_bytes() {
        let sizes = generate_sizes(Workload::Mixed, None);
        assert!((200..400).contains(&(sizes.iter().sum::<usize>() / sizes.len())));
    }

    #[test]
    fn record_size_is_exact_for_records_that_fit() {
        assert!(generate_sizes(Workload::Random, None).iter().all(|size| *size == 200));
        assert!(generate_sizes(Workload::Draws, Some(400)).iter().all(|size| *size == 400));
    }
}
