//! A member leads with a bare quorum, so that 33 honest validators lack its blocks when the coalition stops helping.

use std::cell::Cell;
use std::rc::Rc;

use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::check_seeds;
use crate::support::*;

/// In even epochs, a member's blocks from `hidden_block_count` below the epoch's end reach only 34 honest validators. In odd epochs,
/// its blocks reach none. Members always report to the producer, and send honest validators nothing else.
fn check_lagging_validators(seed: u64, hidden_block_count: u64) {
    let mut coalition = Coalition::start_seed(seed);
    let epoch_length = u64::from(coalition.cluster.get_committee().get_parameters().epoch_length);
    let hidden_count = Rc::new(Cell::new(0));
    let counter = hidden_count.clone();
    coalition.set_policy(move |recipient, message| match (recipient, message) {
        _ if is_hostile(recipient) => true,
        (Peer::Validator(recipient), Message::Proposal(Proposal { block, .. })) => {
            let epoch = block.rank.view.epoch.0;
            let is_late = block.get_height().0 + hidden_block_count > (epoch + 1) * epoch_length;
            let is_hidden = is_late && recipient.to_usize() >= HOSTILE_COUNT + REQUIRED_SHARE_COUNT;
            counter.set(counter.get() + u32::from(is_hidden && epoch % 2 == 0));
            epoch % 2 == 0 && !is_hidden
        }
        _ => matches!(message, Message::Progress(_)),
    });
    let mut hostile_pair_count = 0;
    while hostile_pair_count == 0 {
        assert!(
            coalition.get_elapsed_time() < 600 * SECOND,
            "seed {seed}: no two epochs in a row were hostile"
        );
        let (view, leader) = get_view_and_leader(&coalition.cluster);
        wait_until(&mut coalition.cluster, |cluster| get_view_and_leader(cluster).0 > view);
        let (next_view, next_leader) = get_view_and_leader(&coalition.cluster);
        let is_pair = is_hostile(leader) && is_hostile(next_leader) && next_view.epoch > view.epoch;
        hostile_pair_count += u32::from(is_pair && view.epoch.0 % 2 == 0);
    }
    coalition.cluster.run_for(10 * SECOND);
    assert!(hidden_count.get() > 0, "seed {seed}");
    coalition.assert_service(&format!("{hidden_block_count} hidden blocks at the ends of epochs"), BOUNDS);
}

#[test]
fn validators_that_lack_the_end_of_an_epoch_keep_the_bounds() {
    check_seeds(1, |seed| check_lagging_validators(seed, 0));
}

#[test]
fn validators_that_lack_half_of_an_epoch_keep_the_bounds() {
    check_seeds(1, |seed| check_lagging_validators(seed, 32));
}
