//! The coalition raises the producer's backoff or congestion margin, and its next leaders use the later deadlines.

use wildgate_simulator::{Partition, ServiceBounds};
use wildgate_types::*;

use crate::coalition::*;
use crate::load::*;
use crate::measurement::{check_seeds, count_actions};
use crate::messages::sign_timeout;
use crate::support::*;

fn count_consecutive_members(coalition: &Coalition) -> usize {
    list_leaders(&coalition.cluster).into_iter().take_while(|&leader| is_hostile(leader)).count()
}

/// Splits the validators into two groups, both of which the producer reaches.
fn start_partition(coalition: &mut Coalition) {
    coalition.cluster.set_batch_interval(Some(SECOND / 10));
    let groups = (0..100).map(|index| index % 2).collect();
    coalition.cluster.set_partition(Partition { groups, is_one_way: false });
    coalition.traffic.borrow_mut().probes.clear();
    coalition.cluster.run_for(SECOND);
}

/// Calls `attack` ten times a second, and ends the partition after 30 s once the next two leaders are members.
fn finish_partition(coalition: &mut Coalition, attack: impl Fn(&mut Coalition)) {
    while coalition.get_elapsed_time() < 30 * SECOND || count_consecutive_members(coalition) < 2 {
        attack(coalition);
        coalition.cluster.run_for(SECOND / 10);
    }
    assert!(get_view_and_leader(&coalition.cluster).0.attempt > 15, "the producer ended few views");
    coalition.cluster.set_partition(Partition::default());
    coalition.restart_measurement();
    coalition.cluster.run_for(20 * SECOND);
}

#[test]
fn silent_leaders_get_no_backoff_after_a_partition() {
    check_seeds(1, |seed| {
        let mut coalition = Coalition::start_seed(seed);
        coalition.set_policy(|_, _| false);
        start_partition(&mut coalition);
        finish_partition(&mut coalition, |_| {});
        coalition.assert_service(
            "silent leaders after a partition",
            ServiceBounds { max_stall: SECOND / 2, ..BOUNDS },
        );
    });
}

/// The members are silent but for replies to probes, and one adds a reply to `select_probe_id` of the id of the
/// partition's first probe.
fn check_old_replies_in_partition(attack: &str, select_probe_id: impl Fn(u64) -> u64 + Send + Sync) {
    check_seeds(1, |seed| {
        let (mut coalition, member) = (Coalition::start_seed(seed), list_hostile()[0]);
        coalition.set_policy(|_, message| matches!(message, Message::ProbeReply { .. }));
        start_partition(&mut coalition);
        let first_probe_id = *coalition.traffic.borrow().probes.keys().next().expect("a batch is late");
        let (view, probe_id) = (View::default(), select_probe_id(first_probe_id));
        let signature = sign_timeout(coalition.cluster.get_committee(), member, view);
        finish_partition(&mut coalition, |coalition| {
            let reply = Message::ProbeReply {
                probe_id,
                view,
                signature: Some(signature),
                status: Default::default(),
            };
            coalition.cluster.send_message(member.to_usize(), &[ProducerId(0).into()], reply);
        });
        coalition.assert_service(attack, BOUNDS);
    });
}

#[test]
fn invented_probe_ids_do_not_raise_the_backoff_in_a_partition() {
    check_old_replies_in_partition("replies to an invented probe", |_| 0);
}

#[test]
fn repeated_replies_do_not_raise_the_backoff_in_a_partition() {
    check_old_replies_in_partition("replies to an old probe", |probe_id| probe_id);
}

/// Members have `behaviors`, but a member is silent as leader if a member is next, so that the last one has the backoff.
fn check_failures_before_slow_leaders(behaviors: &[Behavior]) {
    check_seeds(1, |seed| {
        let (mut coalition, mut silent_count) = (Coalition::start_seed(seed), 0);
        coalition.cluster.set_behaviors(&list_hostile(), behaviors);
        while coalition.get_elapsed_time() < 60 * SECOND || silent_count == 0 {
            let view_and_leader @ (view, leader) = get_view_and_leader(&coalition.cluster);
            let is_silent = count_consecutive_members(&coalition) > 1;
            silent_count += u32::from(is_silent);
            coalition.set_policy(move |_, message| {
                !matches!(message, Message::Proposal(Proposal { block, .. })
                    if is_silent && block.rank.view == view && block.proposer == leader)
            });
            while get_view_and_leader(&coalition.cluster) == view_and_leader {
                coalition.cluster.run_for(MILLISECOND);
            }
        }
        assert!(behaviors.iter().all(|&behavior| count_actions(&coalition.cluster, behavior) > 0));
        coalition.assert_service(&format!("{silent_count} failed views before {behaviors:?}"), BOUNDS);
    });
}

#[test]
fn failed_views_before_raise_deadlines_keep_the_bounds() {
    check_failures_before_slow_leaders(&[Behavior::RaiseDeadlines]);
}

#[test]
fn failed_views_before_grind_schedule_keep_the_bounds() {
    check_failures_before_slow_leaders(&[Behavior::GrindSchedule]);
}

/// Members are slow leaders with raised deadlines for one view, which raises the congestion margin, and silent in the next epoch.
#[test]
fn silent_leaders_after_a_raised_allowance_keep_the_bounds() {
    check_seeds(1, |seed| {
        let (mut coalition, mut silent_count) = (Coalition::start_seed(seed), 0);
        coalition.cluster.set_behaviors(&list_hostile(), &[Behavior::RaiseDeadlines]);
        while coalition.get_elapsed_time() < 60 * SECOND || silent_count == 0 {
            let (view, leader) = get_view_and_leader(&coalition.cluster);
            let leaders = coalition.cluster.get_leaders();
            let previous_view_and_leader = leaders.range(..View::new(view.epoch, 0)).next_back();
            let is_silent =
                previous_view_and_leader.is_some_and(|(_, &previous_leader)| is_hostile(previous_leader));
            silent_count += u32::from(is_silent && is_hostile(leader));
            coalition.set_policy(move |_, message| !(is_silent && matches!(message, Message::Proposal(_))));
            while get_view_and_leader(&coalition.cluster).0 == view {
                coalition.cluster.run_for(MILLISECOND);
            }
        }
        assert!(coalition.get_max_base_timeout() > coalition.cluster.get_config().tuning.block_interval);
        coalition.assert_service(&format!("{silent_count} silent leaders after slow ones"), BOUNDS);
    });
}
