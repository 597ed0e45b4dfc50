//! The coalition makes the producer's probes slow, and its leaders use the later deadlines.

use std::time::Duration;

use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::{check_seeds, count_actions};
use crate::messages::set_base_timeout;
use crate::support::*;

const DURATION: Duration = Duration::from_secs(30);

fn start_slow_leaders(seed: u64) -> Coalition {
    let mut coalition = Coalition::start_seed(seed);
    coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::SlowLeader]);
    coalition
}

/// Calls `attack` with the step of each proposal of a member, once the first validator has it. Runs for `DURATION`, and
/// then until `attack` has sent a message. It returns how many it sent, and this function their sum.
fn follow_proposals(
    coalition: &mut Coalition,
    mut attack: impl FnMut(&mut Coalition, u32) -> usize,
) -> usize {
    let (traffic, mut message_count) = (coalition.traffic.clone(), 0);
    while coalition.get_elapsed_time() < DURATION || message_count == 0 {
        let previous_rank = traffic.borrow().latest_rank;
        wait_until(&mut coalition.cluster, |_| traffic.borrow().latest_rank > previous_rank);
        let (rank, (view, leader)) = (traffic.borrow().latest_rank, get_view_and_leader(&coalition.cluster));
        if rank.view == view && is_hostile(leader) {
            message_count += attack(coalition, rank.step);
        }
    }
    message_count
}

/// The leader sends each honest validator `copy_count` copies of its latest proposal. Returns their total.
fn repeat_proposal(coalition: &mut Coalition, copy_count: usize) -> usize {
    coalition.cluster.run_for(10 * MILLISECOND);
    let (mut proposals, (_, leader)) =
        (coalition.traffic.borrow().proposals.clone(), get_view_and_leader(&coalition.cluster));
    proposals.retain(|&recipient, proposal| {
        !is_hostile(recipient) && is_hostile(leader) && proposal.block.proposer == leader
    });
    for (&recipient, proposal) in proposals.iter().cycle().take(proposals.len() * copy_count) {
        coalition.send_message(leader, &[recipient], Message::Proposal(proposal.clone()));
    }
    proposals.len() * copy_count
}

#[test]
fn one_burst_of_repeated_proposals_keeps_the_bounds() {
    check_seeds(1, |seed| {
        let (mut coalition, mut is_sent) = (Coalition::start_seed(seed), false);
        let send_once =
            |coalition: &mut Coalition, step| match step == 30 && !std::mem::replace(&mut is_sent, true) {
                true => repeat_proposal(coalition, 250),
                false => 0,
            };
        assert_eq!(follow_proposals(&mut coalition, send_once), 250 * list_honest().len());
        coalition.cluster.run_for(5 * SECOND);
        coalition.assert_service("one burst of 250 copies", BOUNDS);
    });
}

#[test]
fn slow_leaders_cannot_raise_their_deadlines_with_repeated_proposals() {
    check_seeds(1, |seed| {
        let mut coalition = start_slow_leaders(seed);
        let send_copies =
            |coalition: &mut Coalition, step| if step % 8 == 3 { repeat_proposal(coalition, 100) } else { 0 };
        let copy_count = follow_proposals(&mut coalition, send_copies);
        assert!(coalition.traffic.borrow().probes.len() > 3, "seed {seed}");
        coalition.assert_service(&format!("slow leaders with {copy_count} copies"), BOUNDS);
    });
}

/// The count per block grows, as the deadlines would.
#[test]
fn slow_leaders_cannot_raise_their_deadlines_with_ignored_messages() {
    check_seeds(1, |seed| {
        let (mut coalition, honest) = (start_slow_leaders(seed), list_honest());
        let message_count = follow_proposals(&mut coalition, |coalition, step| {
            let ((view, leader), count) = (
                get_view_and_leader(&coalition.cluster),
                (10.0 * 1.12_f64.powi(step as i32)).min(300.0) as usize,
            );
            (0..count).for_each(|_| coalition.send_message(leader, &honest, Message::Recovering { view }));
            count * honest.len()
        });
        assert!(coalition.traffic.borrow().probes.len() > 3, "seed {seed}");
        coalition.assert_service(&format!("slow leaders with {message_count} ignored messages"), BOUNDS);
    });
}

/// No hostile message is involved: for 600 ms of a slow leader's view, each honest validator's messages take 200 ms.
fn check_three_slow_votes(start_coalition: fn(u64) -> Coalition) {
    check_seeds(2, |seed| {
        let (mut coalition, mut is_delayed) = (start_coalition(seed), false);
        follow_proposals(&mut coalition, |coalition, step| {
            // A leader that is slow from its start may never reach step 10, so each `DURATION` lowers the step.
            let min_step = 10 >> (coalition.get_elapsed_time().as_secs() / DURATION.as_secs());
            if step < min_step || std::mem::replace(&mut is_delayed, true) {
                return 0;
            }
            coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::SlowLeader]);
            let probe_count = coalition.traffic.borrow().probes.len();
            for (delay, duration) in
                [(200 * MILLISECOND, 600 * MILLISECOND), (Duration::ZERO, Duration::ZERO)]
            {
                list_honest()
                    .iter()
                    .for_each(|index| coalition.cluster.set_send_delay(index.to_usize(), delay));
                coalition.cluster.run_for(duration);
            }
            assert!(coalition.traffic.borrow().probes.len() > probe_count, "seed {seed}: no probe was slow");
            1
        });
        coalition.cluster.run_for(5 * SECOND);
        coalition.assert_service("three slow votes", BOUNDS);
    });
}

#[test]
fn three_slow_votes_keep_the_bounds() {
    check_three_slow_votes(start_slow_leaders);
}

#[test]
fn three_slow_votes_keep_the_bounds_when_a_leader_turns_slow() {
    check_three_slow_votes(Coalition::start_seed);
}

/// The members only vote, so each timeout certificate needs the slow validator.
#[test]
fn one_long_base_timeout_keeps_the_bounds() {
    check_seeds(1, |seed| {
        let (mut coalition, slow_validator) = (Coalition::start_seed(seed), list_honest()[0]);
        coalition.set_policy(|_, message| matches!(message, Message::Vote(_)));
        while coalition.get_elapsed_time() < DURATION
            || coalition.cluster.build_statistics().view_changes == 0
        {
            set_base_timeout(&mut coalition.cluster, slow_validator, 2 * SECOND);
            coalition.cluster.run_for(20 * MILLISECOND);
        }
        set_base_timeout(&mut coalition.cluster, slow_validator, 2 * SECOND);
        let has_long_timer = |cluster: &wildgate_simulator::Cluster| {
            get_replica(cluster, slow_validator.to_usize()).get_view_deadline().0
                > cluster.get_time() + 10 * SECOND
        };
        assert!(coalition.cluster.run_until(SECOND, has_long_timer), "seed {seed}");
        coalition.assert_service("one long base timeout", BOUNDS);
    });
}

/// Each member sends each honest validator a forgery whenever its checks have resumed.
#[test]
fn bursts_of_invalid_certificates_keep_the_bounds() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        for duration in [61 * SECOND, 59 * SECOND] {
            for member in list_hostile() {
                coalition.send_message(member, &list_honest(), coalition.build_forgery());
            }
            coalition.cluster.run_for(duration);
        }
        let rejected_count = coalition.cluster.build_statistics().rejected_messages as usize;
        assert!(rejected_count >= 2 * HOSTILE_COUNT * list_honest().len(), "seed {seed}: {rejected_count}");
        coalition.assert_service("bursts of invalid certificates", BOUNDS);
    });
}

#[test]
fn raise_deadlines_slows_probes_and_keeps_the_bounds() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::RaiseDeadlines]);
        follow_proposals(&mut coalition, |_, step| usize::from(step > 30));
        assert!(count_actions(&coalition.cluster, Behavior::RaiseDeadlines) > 0);
        assert!(coalition.cluster.build_statistics().rejected_messages > 0, "seed {seed}");
        assert!(coalition.get_max_base_timeout() > coalition.cluster.get_config().tuning.block_interval);
        coalition.assert_service("raise_deadlines", BOUNDS);
    });
}

/// A leader earns all slack and stops. From then on, `forger_count` further members follow each probe with a forgery
/// for every honest validator.
fn check_forgeries_behind_probes(seed: u64, forger_count: usize) {
    let (mut coalition, mut forgers) = (Coalition::start_seed(seed), list_hostile().into_iter());
    let traffic = coalition.traffic.clone();
    follow_proposals(&mut coalition, |coalition, step| {
        if step != 40 || forgers.len() == 0 {
            return 0;
        }
        coalition.set_policy(|_, _| false);
        while is_hostile(get_view_and_leader(&coalition.cluster).1) {
            let probe_count = traffic.borrow().probes.len();
            wait_until(&mut coalition.cluster, |cluster| {
                traffic.borrow().probes.len() > probe_count || !is_hostile(get_view_and_leader(cluster).1)
            });
            for forger in forgers.by_ref().take(forger_count) {
                coalition.inject_message(forger, &list_honest(), &coalition.build_forgery());
            }
        }
        coalition.set_policy(|_, _| true);
        1
    });
    let rejected_count = coalition.cluster.build_statistics().rejected_messages as usize;
    assert!(rejected_count >= HOSTILE_COUNT * list_honest().len() * 9 / 10, "seed {seed}: {rejected_count}");
    // Checks of all forgeries on arrival raise it to 236 ms with 16 forgers.
    let base_timeout = coalition.get_max_base_timeout();
    assert!(base_timeout < 200 * MILLISECOND, "seed {seed}: {base_timeout:?}");
    coalition.assert_service(&format!("{forger_count} forgeries behind each probe, unpadded"), BOUNDS);
    // Each member can forge once a minute.
    coalition.cluster.run_for((60 * SECOND).saturating_sub(coalition.get_elapsed_time()));
    coalition.assert_service(&format!("{forger_count} forgeries behind each probe"), BOUNDS);
}

#[test]
fn forgeries_behind_probes_keep_the_bounds() {
    check_seeds(2, |seed| check_forgeries_behind_probes(seed, [6, 16][seed as usize % 2]));
}

/// The converse: members answer probes at once and never vote. Each certificate then needs an honest validator that is
/// 50 ms away, which no probe waits for, so only the backoff lets a leader stay.
#[test]
fn replies_that_hide_a_slow_voter_keep_the_bounds() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.set_policy(|_, message| matches!(message, Message::ProbeReply { .. }));
        coalition.cluster.set_send_delay(list_honest()[0].to_usize(), 50 * MILLISECOND);
        coalition.cluster.run_for(DURATION);
        assert!(coalition.list_honest_failures().contains(&true), "seed {seed}: the probes saw the delay");
        coalition.assert_service("replies that hide a slow voter", BOUNDS);
    });
}
