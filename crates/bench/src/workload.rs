//! Generates fresh records, in the canonical text in which the log returns them.

use std::ops::Range;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;
use wildgate_beacon::{DrawKind, DrawRequest};
use wildgate_types::Round;

use crate::Workload;
use crate::ledger::hash_record;
use crate::text::{Hex, append_text};

const TABLE_COUNT: u16 = 5_000;
const PLAYER_COUNT: u64 = 100_000;
const RANDOM_RECORD_BYTES: usize = 200;
/// The shares of the mixed workload, per 10,000 records. The rest are bets.
const DRAW_SHARE: u32 = 100;
const GAME_DRAW_SHARE: u32 = 2_500;
const RESULT_SHARE: u32 = 200;
const LARGE_RESULT_SHARE: u32 = 3;
/// The length of the base64 of a 48-byte signature.
const SIGNATURE_LENGTH: usize = 64;
const ACTIONS: [&str; 5] = ["call", "raise", "fold", "check", "all_in"];
const REGIONS: [&str; 4] = ["eu-west", "eu-north", "us-east", "ap-south"];

pub(crate) struct GeneratedRequest {
    pub body: Vec<u8>,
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
    /// Zipf's distribution with exponent 1.
    tables: WeightedAliasIndex<f32>,
}

impl RecordGenerator {
    pub fn new(workload: Workload, record_size: Option<u32>) -> Self {
        let default_size = if workload == Workload::Random { RANDOM_RECORD_BYTES } else { 0 };
        Self {
            workload,
            record_size: record_size.map_or(default_size, |size| size as usize),
            tag: format!("{:08x}-", rand::random::<u32>()),
            tables: WeightedAliasIndex::new((1..=TABLE_COUNT).map(|rank| 1.0 / f32::from(rank)).collect())
                .expect("the weights are positive"),
        }
    }

    pub fn get_tag(&self) -> &str {
        &self.tag
    }

    /// Requests with one `seed` differ only in their `draw_round`, so a fault with `per_key` takes one for a retry.
    pub fn generate_request(&self, record_count: usize, draw_round: Round, seed: u64) -> GeneratedRequest {
        let mut body = Vec::with_capacity(record_count * self.record_size.max(320) + 64);
        body.extend_from_slice(b"{\"records\":[");
        let mut writer = RecordWriter { generator: self, rng: SmallRng::seed_from_u64(seed), body };
        let (mut record_hashes, mut draws) = (Vec::with_capacity(record_count), Vec::new());
        for index in 0..record_count {
            let start = writer.body.len();
            let draw = writer.write_record(draw_round);
            let record = &writer.body[start..];
            record_hashes.push(hash_record(&record[1..]));
            draws.extend(draw.map(|request| GeneratedDraw { index, record: record.to_vec(), request }));
            writer.body.push(if index + 1 < record_count { b',' } else { b']' });
        }
        writer.body.push(b'}');
        GeneratedRequest { body: writer.body, record_hashes, draws }
    }
}

fn choose_text(rng: &mut SmallRng, texts: &[&'static str]) -> &'static str {
    texts[rng.random_range(0..texts.len())]
}

struct RecordWriter<'a> {
    generator: &'a RecordGenerator,
    rng: SmallRng,
    body: Vec<u8>,
}

impl RecordWriter<'_> {
    fn write_record(&mut self, draw_round: Round) -> Option<DrawRequest> {
        let start = self.body.len();
        let (workload, share) = (self.generator.workload, self.rng.random_range(0..10_000));
        let draw_share = if workload == Workload::Game { GAME_DRAW_SHARE } else { DRAW_SHARE };
        let mut draw = None;
        if workload == Workload::Random {
            append_text!(&mut self.body, r#"{"kind":"bet","data":""#, self.generator.get_tag());
            self.write_random_text(self.generator.record_size.saturating_sub(self.body.len() - start + 2));
            append_text!(&mut self.body, "\"}");
            return None;
        } else if workload == Workload::Draws || share < draw_share {
            self.write_opening("card_draw");
            draw = Some(self.generate_draw(draw_round));
        } else if share < draw_share + LARGE_RESULT_SHARE {
            self.write_result(100..1_000);
        } else if share < draw_share + LARGE_RESULT_SHARE + RESULT_SHARE {
            self.write_result(2..10);
        } else if workload == Workload::Compact {
            self.write_compact_bet();
        } else {
            self.write_bet();
        }
        if workload == Workload::Game {
            self.write_signature();
        }
        let encode_draw = |draw| serde_json::to_string(draw).expect("a draw has string keys");
        let draw_field =
            draw.as_ref().map(|draw| format!(r#","draw":{}"#, encode_draw(draw))).unwrap_or_default();
        self.write_padding(self.body.len() - start + draw_field.len() + 2);
        append_text!(&mut self.body, "}", &*draw_field, "}");
        draw
    }

    /// Writes the fields that all game records share, and leaves `data` open.
    fn write_opening(&mut self, kind: &str) {
        let Self { generator, rng, body } = self;
        let (table, [id_high, id_low]) = (rng.sample(&generator.tables) as u64 + 1, rng.random());
        append_text!(body, r#"{"kind":""#, kind, r#"","key":"table/"#, table);
        // A draw on the table's key makes that table's bets and later draws findings of `wildgate run`.
        // Real games use that key, and the checker's work for it is part of their load.
        if kind == "card_draw" && generator.workload != Workload::Game {
            append_text!(body, "/", Hex(id_low));
        }
        append_text!(body, r#"","data":{"id":""#, generator.get_tag(), Hex(id_high), Hex(id_low));
        append_text!(body, r#"","hand":"#, rng.random_range(0..1_000_000_u64));
    }

    fn write_bet(&mut self) {
        self.write_opening("bet");
        let Self { rng, body, .. } = self;
        append_text!(body, r#","player":"spieler-"#, rng.random_range(0..PLAYER_COUNT));
        append_text!(body, r#"-é","wallet":"#, rng.next_u64() >> 1);
        append_text!(body, r#","action":""#, choose_text(rng, &ACTIONS));
        append_text!(body, r#"","amount_cents":"#, 25 * rng.random_range(0..2_000_u64));
        append_text!(body, r#","currency":"EUR","seat":"#, rng.random_range(1..10_u64));
        append_text!(body, r#","region":""#, choose_text(rng, &REGIONS));
        append_text!(body, r#"","balance_cents":"#, rng.random_range(0..10_000_000_u64));
    }

    fn write_signature(&mut self) {
        append_text!(
            &mut self.body,
            r#","build":"1.42."#,
            self.rng.random_range(0..8_u64),
            r#"","signature":""#
        );
        self.write_random_text(SIGNATURE_LENGTH);
        self.body.push(b'"');
    }

    fn write_compact_bet(&mut self) {
        let Self { generator, rng, body } = self;
        let table = rng.sample(&generator.tables) as u64 + 1;
        append_text!(body, r#"{"kind":"bet","key":"table/"#, table);
        append_text!(body, r#"","data":{"id":""#, generator.get_tag(), Hex(rng.next_u64()), "\"");
    }

    fn write_result(&mut self, player_counts: Range<u64>) {
        self.write_opening("tournament_result");
        let Self { rng, body, .. } = self;
        let player_count = rng.random_range(player_counts);
        append_text!(body, r#","standings":["#);
        for rank in 1..=player_count {
            append_text!(
                body,
                r#"{"rank":"#,
                rank,
                r#","player":"spieler-"#,
                rng.random_range(0..PLAYER_COUNT)
            );
            append_text!(body, r#"-é","prize_cents":"#, rng.random_range(0..500_000_u64));
            append_text!(body, if rank < player_count { "}," } else { "}]" });
        }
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
            let (seat, amount) = (self.rng.random_range(1..10_u64), 25 * self.rng.random_range(0..2_000_u64));
            append_text!(
                &mut self.body,
                "seat ",
                seat,
                " ",
                choose_text(&mut self.rng, &ACTIONS),
                " ",
                amount,
                " EUR; "
            );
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
        let request =
            RecordGenerator::new(workload, record_size).generate_request(20_000, Round(9), rand::random());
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
    fn game_records_average_350_to_400_bytes_and_a_quarter_are_draws() {
        let sizes = generate_sizes(Workload::Game, None);
        assert!((350..400).contains(&(sizes.iter().sum::<usize>() / sizes.len())));
        let request = RecordGenerator::new(Workload::Game, None).generate_request(20_000, Round(9), 1);
        assert!((4_700..5_300).contains(&request.draws.len()));
    }

    #[test]
    fn compact_records_average_70_to_120_bytes() {
        let sizes = generate_sizes(Workload::Compact, None);
        assert!((70..120).contains(&(sizes.iter().sum::<usize>() / sizes.len())));
    }

    #[test]
    fn first_table_has_its_zipf_share() {
        let body = RecordGenerator::new(Workload::Mixed, None)
            .generate_request(20_000, Round(9), rand::random())
            .body;
        // 1 / H(5,000) is 11% of the records.
        assert!((1_900..2_500).contains(&memchr::memmem::find_iter(&body, br#""table/1""#).count()));
    }

    #[test]
    fn record_size_is_exact_for_records_that_fit() {
        assert!(generate_sizes(Workload::Random, None).iter().all(|size| *size == 200));
        assert!(generate_sizes(Workload::Draws, Some(400)).iter().all(|size| *size == 400));
    }
}
