//! Moves a restored network to on-demand rounds that its original and other copies have not published.
//!
//! On demand only the chain tells which rounds are public, and a restore shortens the chain. So a copy first closes all
//! rounds up to one in the next *interval*, at an offset that its seed selects. See `journal/rounds-after-a-restore.md`.

use wildgate_types::{Round, hash_parts};

use crate::BeaconLedger;
use crate::policy::MAX_ROUND_ADVANCE;

/// After 2^15 successive restores, rounds are still exact in JavaScript.
const INTERVAL_ROUND_COUNT: u64 = 1 << 38;

pub struct RoundJump {
    seed: u64,
    target_round: Round,
    /// Whether `target_round` was chosen with the whole chain.
    is_final: bool,
}

fn compute_target_round(seed: u64, closed_round: Round) -> Round {
    let interval = closed_round.0 / INTERVAL_ROUND_COUNT + 1;
    let hash = hash_parts(&[b"wildgate/v1/round-jump", &seed.to_le_bytes(), &interval.to_le_bytes()]).0;
    // The upper half of an interval stays free for the rounds that follow a jump.
    let offset = u64::from_le_bytes(std::array::from_fn(|index| hash[index])) % (INTERVAL_ROUND_COUNT / 2);
    Round(interval.saturating_mul(INTERVAL_ROUND_COUNT).saturating_add(offset))
}

impl RoundJump {
    /// `ledger` is the stored one, so that the gateways of one restore select one round. `None` with a periodic beacon.
    pub fn new(seed: u64, ledger: &BeaconLedger) -> Option<Self> {
        let target_round = compute_target_round(seed, ledger.get_clock_round());
        ledger.get_policy().get_time_parameters().is_none().then_some(Self {
            seed,
            target_round,
            is_final: false,
        })
    }

    /// The round to close, or `None` once the chain has closed it. `closed_round` must be that of the whole chain.
    pub fn poll_target_round(&mut self, closed_round: Round) -> Option<Round> {
        // The stored ledger may have lacked the jump of an earlier restore.
        if !std::mem::replace(&mut self.is_final, true)
            && closed_round.0 > self.target_round.0.saturating_add(MAX_ROUND_ADVANCE)
        {
            self.target_round = compute_target_round(self.seed, closed_round);
        }
        (closed_round < self.target_round).then_some(self.target_round)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_jump_leaves_the_interval_of_the_whole_chain_even_if_the_stored_ledger_was_empty() {
        for seed in 0..1_000 {
            let earlier_round = compute_target_round(seed + 1, compute_target_round(seed + 1, Round(5)));
            let mut jump =
                RoundJump { seed, target_round: compute_target_round(seed, Round(0)), is_final: false };
            let target_round = jump.poll_target_round(earlier_round).unwrap();
            assert!(target_round.0 - earlier_round.0 > INTERVAL_ROUND_COUNT / 2, "seed is {seed}");
            assert_eq!(jump.poll_target_round(Round(target_round.0 + 2 * MAX_ROUND_ADVANCE)), None);
        }
    }

    #[test]
    fn a_second_gateway_accepts_the_jump_of_the_first() {
        let target_round = compute_target_round(7, Round(5));
        assert_eq!(
            RoundJump { seed: 7, target_round, is_final: false }.poll_target_round(target_round),
            None
        );
    }
}
