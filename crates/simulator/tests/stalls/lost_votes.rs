//! Proposals and probes arrive at once, while the responses to proposals are lost or late. These runs have no CPU model.

use std::collections::BTreeMap;
use std::time::Duration;

use strum::VariantArray;
use wildgate_simulator::Cluster;
use wildgate_types::*;

use crate::measurement::check_seeds;
use crate::partitions::start_partition;
use crate::support::*;

#[test]
fn commits_resume_if_the_first_copies_of_every_vote_are_lost() {
    // With 4, each voter loses another count of copies, and a quorum needs the fourth copy.
    for max_lost_count in [1, 4] {
        check_seeds(3, |seed| {
            let (mut cluster, mut copy_counts) = (start_partition(seed, 7, 0), BTreeMap::new());
            cluster.set_filter(move |sender, _, message| {
                let (Peer::Validator(voter), Message::Vote(vote)) = (sender, message) else { return true };
                let copy_count = copy_counts.entry((voter, vote.data.rank)).or_insert(0);
                *copy_count += 1;
                *copy_count > voter.0.clamp(1, max_lost_count)
            });
            cluster.run_for(SECOND);
            let saved_height = cluster.get_saved_height(0);
            let is_saved =
                cluster.run_until(150 * SECOND, |cluster| cluster.get_saved_height(0) > saved_height);
            assert!(is_saved, "seed {seed}: no receipt with up to {max_lost_count} lost copies");
        });
    }
}

/// Calls `run_step` for `outage`, and returns the mean duration of the turns in the 100 s after that.
fn measure_turn_duration(
    cluster: &mut Cluster,
    outage: Duration,
    run_step: impl Fn(&mut Cluster),
) -> Duration {
    let [first_count, last_count] = [outage, 100 * SECOND].map(|duration| {
        let end_time = cluster.get_time() + duration;
        while cluster.get_time() < end_time {
            run_step(cluster);
        }
        cluster.get_leaders().len() as u32
    });
    100 * SECOND / (last_count - first_count).max(1)
}

#[test]
fn hostile_behaviors_do_not_lengthen_turns_while_votes_are_lost() {
    for &behavior in Behavior::VARIANTS {
        let mut cluster = start_partition(1, 7, 0);
        cluster.set_batch_interval(Some(SECOND));
        cluster.set_behaviors(&list_validators(0..2), &[behavior]);
        cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
        let duration = measure_turn_duration(&mut cluster, 500 * SECOND, |cluster| cluster.run_for(SECOND));
        assert!(duration < SECOND, "{behavior}: turns of {duration:?}");
    }
}

/// A cap on the backoff would stop commits if every leader needed a refusal with a delay above it.
#[test]
fn turns_grow_while_refusals_arrive_after_their_views() {
    for is_deferred in [false, true] {
        let mut cluster = start_partition(1, 4, 0);
        cluster.set_batch_interval(Some(SECOND));
        cluster.set_filter(|_, _, message| !matches!(message, Message::Vote(_)));
        let mut sync_info = get_replica(&cluster, 0).build_sync_info();
        sync_info.highest_certificate.vote.rank.step = u32::MAX;
        let refusal = if is_deferred {
            Message::DeferredCertificate(sync_info.highest_certificate)
        } else {
            Message::SyncResponse(SyncResponse { committed: None, uncommitted: Vec::new(), sync_info })
        };
        for duration in [500 * SECOND, 5_000 * SECOND] {
            let turn_duration = measure_turn_duration(&mut cluster, duration, |cluster| {
                cluster.send_message(0, &[ValidatorIndex(1).into()], refusal.clone());
                cluster.run_for(SECOND / 2);
            });
            let root = cluster.get_time().as_secs().isqrt() as u32 * SECOND;
            assert!(
                (root / 7..root / 5).contains(&turn_duration),
                "{turn_duration:?} at {:?}",
                cluster.get_time()
            );
        }
    }
}
