//! The coalition overloads one process or all, within the transport's rate limits.

use std::time::Duration;

use rayon::prelude::*;
use wildgate_consensus::Input;
use wildgate_simulator::{Cluster, Operation, ServiceBounds};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::{check_seeds, count_actions, search_failing_seed};
use crate::support::*;

const DURATION: Duration = Duration::from_secs(20);
/// More than the transport admits at once from one validator.
const BURST_COUNT: usize = 128;

/// Each member sends each of `recipients` `count` messages that have no effect.
fn send_ignored_messages(coalition: &mut Coalition, recipients: &[Peer], count: usize) {
    let message = Message::Vote(Vote {
        data: SyncInfo::create_genesis(coalition.cluster.get_committee()).highest_certificate.vote,
        signature: BlsSignature::default(),
    });
    for member in list_hostile().into_iter().cycle().take(count * HOSTILE_COUNT) {
        coalition.cluster.send_message(member.to_usize(), recipients, message.clone());
    }
}

/// Calls `attack` once for each view with an honest leader, as soon as any validator has entered it.
fn attack_honest_views(
    coalition: &mut Coalition,
    mut attack: impl FnMut(&mut Coalition, View, ValidatorIndex),
) {
    while coalition.get_elapsed_time() < DURATION {
        let previous_view_and_leader = get_view_and_leader(&coalition.cluster);
        wait_until(&mut coalition.cluster, |cluster| {
            get_view_and_leader(cluster) != previous_view_and_leader
        });
        let (view, leader) = get_view_and_leader(&coalition.cluster);
        if !is_hostile(leader) {
            attack(coalition, view, leader);
        }
    }
}

#[test]
fn burst_at_each_new_leader_does_not_depose_it() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        attack_honest_views(&mut coalition, |coalition, _, leader| {
            send_ignored_messages(coalition, &[leader.into()], BURST_COUNT)
        });
        assert!(coalition.traffic.borrow().hostile_message_count > 4 * BURST_COUNT * HOSTILE_COUNT);
        coalition.assert_service("bursts at new leaders", BOUNDS);
        coalition.assert_no_honest_leader_is_deposed();
    });
}

/// The members' other votes are valid, so a new leader finds them in recent certificates.
#[test]
fn invalid_first_votes_do_not_depose_a_leader() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        let traffic = coalition.traffic.clone();
        attack_honest_views(&mut coalition, |coalition, view, leader| {
            coalition.cluster.run_until(SECOND, |cluster| {
                traffic.borrow().latest_rank.view >= view || get_view_and_leader(cluster).0 > view
            });
            let proposal = traffic
                .borrow()
                .proposals
                .values()
                .find(|proposal| proposal.block.rank.view == view)
                .cloned();
            let Some(Proposal { block, signature, .. }) = proposal else { return };
            let message = Message::Vote(Vote { data: block.build_vote_data(), signature });
            for member in
                list_hostile().into_iter().filter(|member| u64::from(member.0) % 2 == view.epoch.0 % 2)
            {
                coalition
                    .cluster
                    .queue_input(leader.to_usize(), Input::Message(member.into(), message.clone()));
            }
        });
        assert!(coalition.cluster.build_statistics().rejected_messages > 0, "seed {seed}");
        coalition.assert_service("invalid first votes", BOUNDS);
        coalition.assert_no_honest_leader_is_deposed();
    });
}

/// A pairing check takes that long without vector instructions, so a search among all shares, or a check by every voter,
/// outlasts a leader's deadline. The members count as recent signers at first, and the first leaders must search their shares.
#[test]
fn invalid_signatures_depose_honest_leaders_only_at_their_start() {
    check_seeds(1, |seed| {
        let mut config = build_load_config(seed);
        config.parameters.epoch_length = 32;
        config.machine.as_mut().unwrap().costs.set_cost(Operation::Pairing, Duration::from_micros(1_100));
        let mut coalition = Coalition::new(start_load(Cluster::new(config)));
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::InvalidSignatures]);
        coalition.cluster.run_for(DURATION / 8);
        coalition.restart_measurement();
        coalition.cluster.run_for(DURATION / 2);
        assert!(count_actions(&coalition.cluster, Behavior::InvalidSignatures) > 0, "seed {seed}");
        coalition.assert_service("invalid signatures", BOUNDS);
        coalition.assert_no_honest_leader_is_deposed();
    });
}

/// Every `interval`, each member sends each of `recipients` `count` messages.
fn run_flood(seed: u64, recipients: &[Peer], count: usize, interval: Duration) -> Coalition {
    let mut coalition = Coalition::start_seed(seed);
    while coalition.get_elapsed_time() < DURATION / 2 {
        send_ignored_messages(&mut coalition, recipients, count);
        coalition.cluster.run_for(interval);
    }
    assert!(coalition.traffic.borrow().hostile_message_count >= count * HOSTILE_COUNT * recipients.len());
    coalition
}

fn check_flood(recipients: &[Peer], count: usize, interval: Duration, attack: &str) {
    check_seeds(1, |seed| run_flood(seed, recipients, count, interval).assert_service(attack, BOUNDS));
}

fn list_honest_peers() -> Vec<Peer> {
    list_honest().into_iter().map(Peer::Validator).collect()
}

#[test]
fn burst_at_all_validators_keeps_the_bounds() {
    check_flood(&list_honest_peers(), BURST_COUNT, DURATION / 2, "a burst at all validators");
}

#[test]
fn flood_of_all_validators_keeps_the_bounds() {
    check_flood(&list_honest_peers(), 1, 25 * MILLISECOND, "a flood of all validators");
}

#[test]
fn flood_of_the_producer_keeps_the_bounds() {
    check_flood(&[ProducerId(0).into()], 10, 10 * MILLISECOND, "a flood of the producer");
}

#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn burst_at_all_validators_deposes_no_honest_leader() {
    search_failing_seed(|seed| {
        run_flood(seed, &list_honest_peers(), BURST_COUNT, DURATION / 2).assert_no_honest_leader_is_deposed()
    });
}

#[test]
#[should_panic(expected = "an honest leader was deposed")]
fn flood_of_all_validators_deposes_no_honest_leader() {
    search_failing_seed(|seed| {
        run_flood(seed, &list_honest_peers(), 1, 25 * MILLISECOND).assert_no_honest_leader_is_deposed()
    });
}

/// Calls `send_messages` every `interval` for 60 s, while the members have `behavior`.
fn check_flood_with_behavior(
    behavior: Behavior,
    interval: Duration,
    attack: &str,
    bounds: ServiceBounds,
    send_messages: impl Fn(&mut Coalition) + Send + Sync,
) {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.cluster.set_behaviors(&list_hostile(), &[behavior]);
        while coalition.get_elapsed_time() < 3 * DURATION {
            send_messages(&mut coalition);
            coalition.cluster.run_for(interval);
        }
        assert!(count_actions(&coalition.cluster, behavior) > 0, "seed {seed}");
        assert!(coalition.traffic.borrow().hostile_message_count > 150_000, "seed {seed}");
        coalition.assert_service(&format!("{attack} with {behavior}"), bounds);
    });
}

/// Each block of the leader allows each member four messages, of which its vote is one.
#[test]
fn flood_of_the_leader_with_its_block_credit_keeps_the_bounds() {
    check_flood_with_behavior(
        Behavior::SlowLeader,
        10 * MILLISECOND,
        "a flood of the leader",
        BOUNDS,
        |coalition| {
            let (_, leader) = get_view_and_leader(&coalition.cluster);
            send_ignored_messages(coalition, &[leader.into()], usize::from(!is_hostile(leader)));
        },
    );
}

/// Each burst takes the budget that 2 s have refilled, which makes commits and probes slow.
#[test]
fn periodic_bursts_with_slow_leaders_keep_the_bounds() {
    check_flood_with_behavior(
        Behavior::SlowLeader,
        2 * SECOND,
        "bursts at all validators",
        BOUNDS,
        |coalition| send_ignored_messages(coalition, &list_honest_peers(), 15),
    );
}

#[test]
fn flood_of_all_validators_with_raise_deadlines_keeps_the_bounds() {
    check_flood_with_behavior(
        Behavior::RaiseDeadlines,
        SECOND / 6,
        "a flood of all validators",
        BOUNDS,
        |coalition| send_ignored_messages(coalition, &list_honest_peers(), 1),
    );
}

/// Members have `raise_deadlines` and propose no block after `LAST_STEP`, at which they call `send_bursts`.
fn check_bursts_before_leaders_stop(seed: u64, attack: &str, send_bursts: impl Fn(&mut Coalition)) {
    const LAST_STEP: u32 = 30;
    let (mut coalition, mut burst_view) = (Coalition::start_seed(seed), None);
    coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::RaiseDeadlines]);
    coalition.set_policy(
        |_, message| !matches!(message, Message::Proposal(proposal) if proposal.block.rank.step > LAST_STEP),
    );
    while coalition.get_elapsed_time() < 3 * DURATION || burst_view.is_none() {
        coalition.cluster.run_for(MILLISECOND);
        let ((view, leader), rank) =
            (get_view_and_leader(&coalition.cluster), coalition.traffic.borrow().latest_rank);
        if is_hostile(leader)
            && rank == (Rank { view, step: LAST_STEP })
            && burst_view.replace(view) != Some(view)
        {
            send_bursts(&mut coalition);
        }
    }
    let base_timeout = coalition.get_max_base_timeout();
    // At a block interval of 20 ms, that takes a probe of over 53 ms.
    assert!(
        base_timeout > SECOND / 10,
        "seed {seed}: no probe was slow; the base timeout reached {base_timeout:?}"
    );
    coalition.assert_service(attack, BOUNDS);
}

/// Returns once the next probe has left, or after a second.
fn wait_for_probe(Coalition { cluster, traffic, .. }: &mut Coalition) {
    let probe_count = traffic.borrow().probes.len();
    cluster.run_until(SECOND, |_| traffic.borrow().probes.len() > probe_count);
}

#[test]
fn burst_before_a_leader_stops_keeps_the_bounds() {
    check_seeds(1, |seed| {
        check_bursts_before_leaders_stop(seed, "a burst before a leader stops", |coalition| {
            // An earlier burst has mostly been read when the probe leaves, and so barely raises the base timeout.
            wait_for_probe(coalition);
            send_ignored_messages(coalition, &list_honest_peers(), 15)
        })
    });
}

fn check_bursts_behind_two_probes(seed: u64) {
    check_bursts_before_leaders_stop(seed, "bursts behind two probes", |coalition| {
        for message_count in [6, 9] {
            wait_for_probe(coalition);
            send_ignored_messages(coalition, &list_honest_peers(), message_count);
            coalition.cluster.run_for(20 * MILLISECOND);
        }
    });
}

#[test]
fn bursts_behind_two_probes_keep_the_bounds() {
    check_bursts_behind_two_probes(1);
}

/// A known issue: a few seeds in a hundred exceed the p99, and any change of timing selects others, or none.
#[test]
#[ignore = "runs in the stage `intermittent`"]
fn bursts_behind_two_probes_keep_the_bounds_for_every_seed() {
    const MAX_SLOW_SEED_COUNT: usize = 10;
    let exceeds_p99 = |&seed: &u64| {
        let Err(payload) = std::panic::catch_unwind(|| check_bursts_behind_two_probes(seed)) else {
            return false;
        };
        let message = payload.downcast::<String>().unwrap();
        let is_known = message.contains("{Timely: ") && message.ends_with(r#"max_p99_latency is 1s" }}"#);
        assert!(is_known, "{message}");
        true
    };
    let slow_seeds: Vec<_> = (1..=100).into_par_iter().filter(exceeds_p99).collect();
    assert!(slow_seeds.len() <= MAX_SLOW_SEED_COUNT, "slow_seeds is {slow_seeds:?}");
}

/// Members have `raise_deadlines`, and send a burst at each leader's `LAST_STEP`, after which a member proposes no block.
/// Of members in a row, only the last proposes at all.
#[test]
fn bursts_with_silent_predecessors_keep_the_bounds() {
    const LAST_STEP: u32 = 40;
    // Each of these seeds has exceeded the bounds with larger bursts.
    [8, 11, 13, 17, 18].into_par_iter().for_each(|seed| {
        let (mut coalition, mut burst_view) = (Coalition::start_seed(seed), None);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::RaiseDeadlines]);
        while coalition.get_elapsed_time() < 3 * DURATION {
            let (view, _) = get_view_and_leader(&coalition.cluster);
            let silent_view = is_hostile(list_leaders(&coalition.cluster)[1]).then_some(view);
            coalition.set_policy(move |_, message| {
                !matches!(message, Message::Proposal(Proposal { block, .. })
                    if block.rank.step > LAST_STEP || Some(block.rank.view) == silent_view)
            });
            while get_view_and_leader(&coalition.cluster).0 == view {
                coalition.cluster.run_for(MILLISECOND);
                let is_last_step = coalition.traffic.borrow().latest_rank == Rank { view, step: LAST_STEP };
                if is_last_step && burst_view.replace(view) != Some(view) {
                    send_ignored_messages(&mut coalition, &list_honest_peers(), 15);
                }
            }
        }
        assert!(burst_view.is_some(), "seed {seed}");
        coalition.assert_service("bursts with silent predecessors", BOUNDS);
    });
}
