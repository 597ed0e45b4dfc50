//! The coalition forms timeout certificates before the producer does, and shows them to half of the honest validators.

use std::time::Duration;

use wildgate_simulator::{Cluster, ServiceBounds};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::check_seeds;
use crate::messages::*;
use crate::support::*;

const STEP_DURATION: Duration = Duration::from_micros(500);
/// Its checks are never suspended, since it forges nothing.
const VALID_SENDER: ValidatorIndex = ValidatorIndex(0);
const MAX_DURATION: Duration = Duration::from_secs(180);

/// Runs until `is_done`, for at most `timeout`. Returns whether `is_done` ended the run.
fn run_steps(
    coalition: &mut Coalition,
    timeout: Duration,
    mut is_done: impl FnMut(&mut Coalition) -> bool,
) -> bool {
    (0..timeout.div_duration_f64(STEP_DURATION) as u32).any(|_| {
        coalition.cluster.run_for(STEP_DURATION);
        is_done(coalition)
    })
}

/// The `f + 1` honest validators whose views are last.
fn list_late_leaders(coalition: &Coalition) -> Vec<ValidatorIndex> {
    coalition.list_honest_successors().split_off(HOSTILE_COUNT)
}

/// Silent members hide the end of each of their views. Returns whether `view` was split.
fn hide_view_end(coalition: &mut Coalition, view: View, forger_count: usize) -> bool {
    let has_ended = |coalition: &Coalition| get_view_and_leader(&coalition.cluster).0 > view;
    run_steps(coalition, TIMEOUT, |coalition| {
        has_ended(coalition) || coalition.build_certificate(view).is_some()
    });
    let Some(certificate) = coalition.build_certificate(view).filter(|_| !has_ended(coalition)) else {
        return false;
    };
    let (forgery, next_leaders) = (coalition.build_forgery(), coalition.list_honest_successors());
    // Each sender's checks are suspended afterwards, so the senders change.
    for offset in 0..forger_count {
        let forger =
            1 + (coalition.cluster.get_leaders().len() * forger_count + offset) % (HOSTILE_COUNT - 1);
        coalition.inject_message(ValidatorIndex(forger as u16), &next_leaders[..2], &forgery);
    }
    let message = coalition.build_certificate_message(certificate);
    coalition.inject_message(VALID_SENDER, &list_late_leaders(coalition), &message);
    run_steps(coalition, TIMEOUT, |coalition| has_ended(coalition)) && coalition.is_view_split(view)
}

fn check_hidden_view_ends(seed: u64, forger_count: usize) {
    let (mut coalition, mut split_count) = (Coalition::start_seed(seed), 0);
    coalition.set_policy(|_, _| false);
    while coalition.get_elapsed_time() < 30 * SECOND || split_count < 3 {
        assert!(coalition.get_elapsed_time() < MAX_DURATION, "seed {seed}: {split_count} views were split");
        wait_until(&mut coalition.cluster, |cluster| {
            is_hostile(get_view_and_leader(cluster).1) || cluster.get_time().subsec_millis() == 0
        });
        match get_view_and_leader(&coalition.cluster) {
            (view, leader) if is_hostile(leader) => {
                split_count += u32::from(hide_view_end(&mut coalition, view, forger_count))
            }
            _ => {}
        }
    }
    let rejected_count = coalition.cluster.build_statistics().rejected_messages;
    assert_eq!(rejected_count > 0, forger_count > 0, "seed {seed}");
    coalition
        .assert_service(&format!("{split_count} hidden certificates, {rejected_count} invalid ones"), BOUNDS);
}

#[test]
fn hidden_timeout_certificates_keep_the_bounds() {
    check_seeds(1, |seed| check_hidden_view_ends(seed, 0));
}

#[test]
fn invalid_certificates_cannot_hide_a_view_from_its_leader() {
    check_seeds(1, |seed| check_hidden_view_ends(seed, 4));
}

/// Runs until a member has led for 200 ms. With `has_hostile_successor`, another member leads the next attempt.
fn wait_for_hostile_view(coalition: &mut Coalition, has_hostile_successor: bool) -> (View, ValidatorIndex) {
    loop {
        assert!(coalition.get_elapsed_time() < MAX_DURATION, "too few views were hostile");
        let cluster = &mut coalition.cluster;
        let previous_view_and_leader = get_view_and_leader(cluster);
        wait_until(cluster, |cluster| get_view_and_leader(cluster) != previous_view_and_leader);
        cluster.run_for(200 * MILLISECOND);
        let leaders = list_leaders(cluster);
        if is_hostile(leaders[0]) && (is_hostile(leaders[1]) || !has_hostile_successor) {
            return (get_view_and_leader(cluster).0, leaders[1]);
        }
    }
}

/// The leader withholds its reports until the producer probes, and then leads on. Returns the certificate for `view`.
fn provoke_timeouts(coalition: &mut Coalition, view: View) -> Option<TimeoutCertificate> {
    let (traffic, probe_count) = (coalition.traffic.clone(), coalition.traffic.borrow().probes.len());
    coalition.set_policy(|_, message| !matches!(message, Message::Progress(_)));
    coalition.cluster.run_until(SECOND, |_| traffic.borrow().probes.len() > probe_count);
    coalition.set_policy(|_, _| true);
    coalition.cluster.run_for(150 * MILLISECOND);
    coalition.build_certificate(view).filter(|_| get_view_and_leader(&coalition.cluster).0 == view)
}

/// A member shows an old certificate for its own view, while the producer sees timely commits, and the next leader is
/// a member too. With `has_proposals`, that one repeats a refused proposal, which stops the slow path's first half.
fn check_stale_certificate(seed: u64, has_proposals: bool, bounds: ServiceBounds) {
    let (mut coalition, mut split_count) = (Coalition::start_seed(seed), 0);
    while split_count == 0 {
        let (view, next_leader) = wait_for_hostile_view(&mut coalition, true);
        let Some(certificate) = provoke_timeouts(&mut coalition, view) else { continue };
        coalition.set_policy(|_, _| false);
        let (recipients, next_view) = (list_late_leaders(&coalition), view.get_next_attempt());
        let message = match has_proposals {
            true => build_refused_proposal(
                coalition.cluster.get_committee(),
                next_leader,
                next_view,
                Some(certificate),
            ),
            false => coalition.build_certificate_message(certificate),
        };
        let mut is_split = false;
        while get_view_and_leader(&coalition.cluster).0 <= next_view
            && coalition.get_elapsed_time() < MAX_DURATION
        {
            coalition.inject_message(next_leader, &recipients, &message);
            coalition.cluster.run_for(20 * MILLISECOND);
            is_split |= coalition.is_view_split(view);
        }
        split_count += u32::from(is_split);
        wait_until(&mut coalition.cluster, |cluster| !is_hostile(get_view_and_leader(cluster).1));
        coalition.set_policy(|_, _| true);
    }
    coalition.cluster.run_for(2 * SECOND);
    coalition.assert_service(&format!("stale certificate, has_proposals {has_proposals}"), bounds);
}

#[test]
fn two_hostile_leaders_cannot_hide_a_certificate_for_a_second() {
    check_seeds(1, |seed| {
        check_stale_certificate(seed, false, ServiceBounds { max_stall: SECOND, ..BOUNDS })
    });
}

#[test]
fn certificate_inside_refused_proposals_keeps_the_bounds() {
    check_seeds(1, |seed| check_stale_certificate(seed, true, BOUNDS));
}

/// The next 33 honest leaders lag: they have a base timeout of 2 s, and get only forgeries and refused proposals. The
/// other 34 get each certificate that the coalition can form.
#[test]
fn commits_continue_while_a_coalition_splits_the_views() {
    check_seeds(2, |seed| {
        let (mut coalition, mut split_count) = (Coalition::start_seed(seed), 0);
        while split_count < 2 {
            let (first_view, _) = wait_for_hostile_view(&mut coalition, false);
            if provoke_timeouts(&mut coalition, first_view).is_some() {
                split_count += u32::from(split_groups(&mut coalition, first_view));
                coalition.set_policy(|_, _| true);
            }
        }
        coalition.cluster.run_for(2 * SECOND);
        coalition.assert_service("split views", BOUNDS);
    });
}

/// Runs until an honest leader commits. Returns whether the groups were in different views with unequal deadlines.
fn split_groups(coalition: &mut Coalition, first_view: View) -> bool {
    coalition.set_policy(|_, _| false);
    let (committee, mut lagging) =
        (coalition.cluster.get_committee().clone(), coalition.list_honest_successors());
    let advancing = lagging.split_off(HOSTILE_COUNT);
    let (mut shown_view, mut probe_count) = (None, None);
    let (mut is_split, mut max_timer_gap) = (false, Duration::ZERO);
    let advance_attack = |coalition: &mut Coalition| {
        let (view, leader) = get_view_and_leader(&coalition.cluster);
        if probe_count.replace(coalition.traffic.borrow().probes.len()) != probe_count {
            for &validator in &lagging {
                set_base_timeout(&mut coalition.cluster, validator, 2 * SECOND);
                let replica = get_replica(&coalition.cluster, validator.to_usize());
                let (leader, view) = (replica.get_leader(), replica.get_view());
                if is_hostile(leader) {
                    coalition.inject_message(
                        leader,
                        &[validator],
                        &build_refused_proposal(&committee, leader, view, None),
                    );
                }
            }
        }
        if let Some(certificate) = coalition.build_certificate(view)
            && shown_view.replace(view) != Some(view)
        {
            let (forgery, message) =
                (coalition.build_forgery(), coalition.build_certificate_message(certificate));
            for &forger in list_hostile()[1..5].iter().filter(|&&forger| forger != leader) {
                coalition.inject_message(forger, &lagging[..2], &forgery);
            }
            coalition.inject_message(VALID_SENDER, &advancing, &message);
        }
        let get_deadline = |group: &[ValidatorIndex]| {
            get_replica(&coalition.cluster, group[HOSTILE_COUNT - 1].to_usize()).get_view_deadline().0
        };
        max_timer_gap = max_timer_gap.max(get_deadline(&lagging).saturating_sub(get_deadline(&advancing)));
        is_split |= coalition.is_view_split(first_view);
        let last_block = coalition.cluster.list_committed_blocks().last().expect("a block is committed");
        last_block.rank.view > first_view
    };
    run_steps(coalition, TIMEOUT, advance_attack);
    is_split && max_timer_gap > 10 * SECOND
}

/// The behavior has only the timeouts that honest validators send to its leader, which take over 2 s to collect.
#[test]
fn split_views_hides_real_certificates_and_keeps_the_bounds() {
    check_seeds(1, |seed| {
        let mut config = build_load_config(seed);
        config.parameters.epoch_length = 128;
        let (mut coalition, mut split_count) = (Coalition::new(start_load(Cluster::new(config))), 0);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::SplitViews]);
        while split_count < 2 {
            assert!(
                coalition.get_elapsed_time() < MAX_DURATION,
                "seed {seed}: {split_count} views were split"
            );
            let (view, leader) = get_view_and_leader(&coalition.cluster);
            let has_left = |cluster: &_| get_view_and_leader(cluster).0 > view;
            wait_until(&mut coalition.cluster, has_left);
            let is_timed_out = get_view_and_leader(&coalition.cluster).0 == view.get_next_attempt();
            if is_hostile(leader) && is_timed_out {
                split_count += u32::from(run_steps(&mut coalition, 20 * MILLISECOND, |coalition| {
                    coalition.is_view_split(view)
                }));
            }
        }
        coalition.assert_service(&format!("split_views with {split_count} splits"), BOUNDS);
    });
}
