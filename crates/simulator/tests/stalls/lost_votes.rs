//! Proposals and probes arrive at once, while the responses to proposals are lost or late. These runs have no CPU model.

use std::cell::RefCell;
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use strum::VariantArray;
use wildgate_consensus::Input;
use wildgate_simulator::Cluster;
use wildgate_types::*;

use crate::load::MILLISECOND;
use crate::measurement::check_seeds;
use crate::partitions::start_partition;
use crate::support::*;

/// `count_lost_copies` takes a vote's sender and step. Requires a receipt within `timeout`.
fn check_lost_copies(
    timeout: Duration,
    count_lost_copies: impl Fn(ValidatorIndex, u32) -> u16 + Copy + Send + Sync + 'static,
) {
    check_seeds(3, |seed| {
        let (mut cluster, mut copy_counts) = (start_partition(seed, 7, 0), BTreeMap::new());
        cluster.set_filter(move |sender, _, message| {
            let (Peer::Validator(voter), Message::Vote(vote)) = (sender, message) else { return true };
            let copy_count = copy_counts.entry((voter, vote.data.rank)).or_insert(0);
            *copy_count += 1;
            *copy_count > count_lost_copies(voter, vote.data.rank.step)
        });
        cluster.run_for(SECOND);
        let saved_height = cluster.get_saved_height(0);
        let is_saved = cluster.run_until(timeout, |cluster| cluster.get_saved_height(0) > saved_height);
        assert!(is_saved, "seed {seed}: no receipt in {timeout:?}");
        println!("seed {seed}: a receipt after {:?}", cluster.get_time());
    });
}

#[test]
fn commits_resume_if_the_first_copies_of_every_vote_are_lost() {
    // With 4, each voter loses another count of copies, and a quorum needs the fourth copy.
    for max_lost_count in [1, 4] {
        check_lost_copies(150 * SECOND, move |voter, _| voter.0.clamp(1, max_lost_count));
    }
}

/// No vote is late and views do not grow, so the later proposals need early copies too.
#[test]
fn commits_resume_if_two_copies_of_every_later_vote_of_a_view_are_lost() {
    check_lost_copies(300 * SECOND, |_, step| if step > 1 { 2 } else { 0 });
}

/// No vote is late, so the third copy must leave within a view that does not grow.
#[test]
fn commits_resume_if_two_copies_of_every_vote_are_lost() {
    check_lost_copies(300 * SECOND, |_, _| 2);
}

#[test]
fn commits_resume_if_three_copies_of_every_vote_are_lost() {
    check_lost_copies(1_200 * SECOND, |_, _| 3);
}

/// The messages that `is_delayed` selects take 2 s. Requires a receipt within `timeout`.
fn check_delayed_messages(timeout: Duration, is_delayed: fn(&Message) -> bool) {
    const TICK: Duration = Duration::from_millis(20);
    check_seeds(3, |seed| {
        let mut cluster = start_partition(seed, 7, 0);
        let (held, mut queue) = (Rc::new(RefCell::new(Vec::new())), VecDeque::from(vec![Vec::new(); 100]));
        let inbox = held.clone();
        cluster.set_filter(move |sender, recipient, message| match recipient {
            Peer::Validator(index) if is_delayed(message) => {
                inbox.borrow_mut().push((index.to_usize(), Input::Message(sender, message.clone())));
                false
            }
            _ => true,
        });
        let (start_time, mut receipt_count) = (cluster.get_time(), usize::MAX);
        while cluster.get_receipts().len() <= receipt_count {
            let elapsed_time = cluster.get_time() - start_time;
            assert!(elapsed_time < timeout, "seed {seed}: no receipt in {timeout:?}");
            if elapsed_time == SECOND {
                receipt_count = cluster.get_receipts().len();
            }
            cluster.run_for(TICK);
            queue.push_back(held.take());
            for (endpoint, input) in queue.pop_front().unwrap_or_default() {
                cluster.queue_input(endpoint, input);
            }
        }
        println!("seed {seed}: a receipt after {:?}", cluster.get_time() - start_time);
    });
}

#[test]
fn commits_resume_if_only_the_later_votes_of_each_view_are_late() {
    check_delayed_messages(
        300 * SECOND,
        |message| matches!(message, Message::Vote(vote) if vote.data.rank.step > 1),
    );
}

#[test]
fn commits_resume_if_only_the_later_proposals_of_each_view_are_late() {
    check_delayed_messages(
        600 * SECOND,
        |message| matches!(message, Message::Proposal(proposal) if proposal.block.rank.step > 1),
    );
}

#[test]
fn commits_resume_if_only_batches_are_late() {
    check_delayed_messages(600 * SECOND, |message| matches!(message, Message::Batch(_)));
}

/// Calls `run_step` for `outage`, and returns the mean duration of the views in the next tenth of that time, at least 100 s.
fn measure_view_duration(
    cluster: &mut Cluster,
    outage: Duration,
    run_step: impl Fn(&mut Cluster),
) -> Duration {
    let window = (outage / 10).max(100 * SECOND);
    let [first_count, last_count] = [outage, window].map(|duration| {
        let end_time = cluster.get_time() + duration;
        while cluster.get_time() < end_time {
            run_step(cluster);
        }
        cluster.get_leaders().len() as u32
    });
    window / (last_count - first_count).max(1)
}

#[test]
fn hostile_behaviors_do_not_lengthen_views_while_votes_are_lost() {
    for &behavior in Behavior::VARIANTS {
        let mut cluster = start_vote_loss(7);
        cluster.set_behaviors(&list_validators(0..2), &[behavior]);
        let duration = measure_view_duration(&mut cluster, 500 * SECOND, |cluster| cluster.run_for(SECOND));
        assert!(duration < SECOND, "{behavior}: views of {duration:?}");
    }
}

/// Its certificate is invalid, and ranks above every block of validator 0's highest certified view.
fn build_refusal(cluster: &Cluster, is_deferred: bool) -> Message {
    let mut sync_info = get_replica(cluster, 0).build_sync_info();
    sync_info.highest_certificate.vote.rank.step = u32::MAX;
    if is_deferred {
        Message::DeferredCertificate(sync_info.highest_certificate, Vec::new())
    } else {
        Message::SyncResponse(SyncResponse { committed: None, uncommitted: Vec::new(), sync_info })
    }
}

fn start_vote_loss(validator_count: usize) -> Cluster {
    let mut cluster = start_partition(1, validator_count, 0);
    cluster.set_batch_interval(Some(SECOND));
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
    cluster
}

/// `select_recipient` gets a refusal twice a second. Returns the cluster, whose votes are still lost.
fn check_late_refusals(
    validator_count: usize,
    is_deferred: bool,
    select_recipient: fn(&Cluster) -> ValidatorIndex,
) -> Cluster {
    let mut cluster = start_vote_loss(validator_count);
    // A commit resets the stated delays, so no validator may still defer one. The last certificate spreads, and a read verifies it.
    cluster.run_for(2 * SECOND);
    (0..validator_count).for_each(|endpoint| cluster.queue_input(endpoint, Input::ReadRequested));
    cluster.run_for(MILLISECOND);
    for endpoint in 0..validator_count {
        let height = get_replica(&cluster, endpoint).get_chain().get_height();
        assert_eq!(height, cluster.get_committed_height(), "validator {endpoint} has deferred a commit");
    }
    let refusal = build_refusal(&cluster, is_deferred);
    for duration in [500 * SECOND, 5_000 * SECOND, 4_500 * SECOND] {
        let view_duration = measure_view_duration(&mut cluster, duration, |cluster| {
            let recipient = select_recipient(cluster);
            cluster.send_message(usize::from(recipient.0 == 0), &[recipient.into()], refusal.clone());
            cluster.run_for(SECOND / 2);
        });
        let root = cluster.get_time().as_secs().isqrt() as u32 * SECOND;
        assert!(
            (root / 7..root / 5).contains(&view_duration),
            "{view_duration:?} at {:?}",
            cluster.get_time()
        );
    }
    cluster
}

/// A cap on the backoff would stop commits if every leader needed a refusal with a delay above it.
#[test]
fn turns_grow_while_refusals_arrive_after_their_views() {
    for is_deferred in [false, true] {
        check_late_refusals(4, is_deferred, |_| ValidatorIndex(1));
    }
}

/// An honest voter sends a refusal only to the proposer, so each validator receives one in `n` views.
#[test]
fn turns_grow_as_fast_if_each_late_refusal_reaches_only_its_leader() {
    for is_deferred in [false, true] {
        check_late_refusals(7, is_deferred, |cluster| {
            *cluster.get_leaders().values().nth_back(1).unwrap_or(&ValidatorIndex(1))
        });
    }
}

#[test]
fn commits_end_the_effect_of_forged_refusals() {
    let mut cluster = check_late_refusals(4, true, |_| ValidatorIndex(1));
    cluster.heal_faults();
    cluster.set_batch_interval(Some(SECOND / 5));
    cluster.run_for(60 * SECOND);
    cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
    let duration = measure_view_duration(&mut cluster, 500 * SECOND, |cluster| cluster.run_for(SECOND));
    assert!(duration < SECOND, "views of {duration:?}");
}
