//! A ledger whose history is in a page store.

use std::sync::{Arc, Mutex};

use wildgate_beacon::{BeaconLedger, CommittedRound};
use wildgate_types::*;

use crate::fixture::{build_block, create_committee};
use crate::ledger::build_draw_header;

#[derive(Debug, Default)]
struct ByteStore(Mutex<Vec<u8>>);

impl PageStore for ByteStore {
    fn write_page(&self, page: &[u8]) -> Option<PageLocation> {
        let mut bytes = self.0.lock().unwrap();
        bytes.extend(page);
        Some(PageLocation { offset: (bytes.len() - page.len()) as u64, byte_count: page.len() as u32 })
    }

    fn read_page(&self, location: PageLocation) -> Vec<u8> {
        self.0.lock().unwrap()[location.offset as usize..][..location.byte_count as usize].to_vec()
    }
}

#[test]
fn stores_its_history_and_answers_as_a_ledger_in_memory() {
    const ROUND_COUNT: u64 = 2_000;
    let (committee, store) = (create_committee(), Arc::new(ByteStore::default()));
    let mut paged = BeaconLedger::with_store(&committee, Some(store.clone()));
    let mut expected = BeaconLedger::new(&committee);
    for round in 1..=ROUND_COUNT {
        // Each hundredth round is committed 150 rounds late, into a stored page.
        let rounds = Vec::from_iter(
            [round]
                .into_iter()
                .filter(|round| round % 100 != 0)
                .chain(round.checked_sub(150).filter(|round| round % 100 == 0)),
        );
        let block = build_block(&expected, &rounds, vec![build_draw_header(0, round, round - 1)]);
        paged.append_block(&block);
        expected.append_block(&block);
    }
    for index in 0..ROUND_COUNT + 5 {
        let (round, height) = (Round(index), Height(index));
        let read_answers = |ledger: &BeaconLedger| {
            let draw_state = ledger.get_draw_state(round.get_next(), Position(100 * index), height);
            (
                ledger.get_round(round),
                ledger.get_latest_published_round(round),
                ledger.get_state(height),
                draw_state,
            )
        };
        assert_eq!(read_answers(&paged), read_answers(&expected), "index {index}");
    }
    let round: CommittedRound = expected.get_round(Round(1)).unwrap();
    let (byte_count, round_bytes) = (store.0.lock().unwrap().len(), encode_value(&round).len());
    assert!((1..3).contains(&(byte_count / (ROUND_COUNT as usize * round_bytes))), "{byte_count}");
}

#[test]
fn stores_the_batches_that_wait_for_a_cutoff() {
    const BATCH_COUNT: u64 = 2_000;
    let store = Arc::new(ByteStore::default());
    let mut ledger = BeaconLedger::with_store(&create_committee(), Some(store.clone()));
    for _ in 0..BATCH_COUNT {
        ledger.append_block(&build_block(&ledger, &[], vec![build_draw_header(0, 1, 0)]));
    }
    assert!(store.0.lock().unwrap().len() > BATCH_COUNT as usize * size_of::<Digest>());
    ledger.append_block(&build_block(&ledger, &[], vec![build_draw_header(0, 7, BATCH_COUNT / 2)]));
    let is_late =
        |height: &u64| ledger.get_draw_state(Round(7), Position(100 * height), Height(*height)).is_late;
    assert!((1..=BATCH_COUNT).filter(is_late).eq(1..=BATCH_COUNT / 2));
}
