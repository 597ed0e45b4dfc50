//! One producer announces a long transfer while another one keeps the leaders busy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::*;

use crate::coalition::get_view_and_leader;
use crate::measurement::build_default_config;
use crate::support::*;

fn start_two_producers() -> Cluster {
    let mut cluster = Cluster::new(ClusterConfig { producer_count: 2, ..build_default_config(1, 10) });
    wait_for_height(&mut cluster, 5);
    cluster
}

fn send_notice(cluster: &mut Cluster, timeout_ms: u32, excluded: Option<ValidatorIndex>) {
    let validators = list_validators(0..10).into_iter().filter(|&index| Some(index) != excluded);
    let recipients: Vec<_> = validators.map(Peer::Validator).collect();
    cluster.send_message(
        cluster.get_producer_endpoint(0),
        &recipients,
        Message::TransferNotice { timeout_ms },
    );
}

#[test]
fn announced_transfer_lengthens_an_epoch_for_a_while_and_deposes_no_leader() {
    let mut cluster = start_two_producers();
    let measure_epoch = |cluster: &mut Cluster, is_announced: bool| {
        let (start_time, epoch) = (cluster.get_time(), get_view_and_leader(cluster).0.epoch);
        for second in (0..12).filter(|_| is_announced) {
            // The leader's repeated notices are queued behind the upload.
            let excluded = (second > 0).then_some(get_view_and_leader(cluster).1);
            send_notice(cluster, 16_000, excluded);
            cluster.run_for(Duration::from_secs(1));
            assert_eq!(get_view_and_leader(cluster).0.epoch, epoch);
        }
        send_notice(cluster, 0, None);
        wait_until(cluster, |cluster| get_view_and_leader(cluster).0.epoch > epoch);
        cluster.get_time() - start_time
    };
    measure_epoch(&mut cluster, false);
    let durations =
        [true, false, false].map(|is_announced| measure_epoch(&mut cluster, is_announced).as_secs());
    assert!(durations[0] >= 12 && durations[2] < 4, "{durations:?}");
    assert_eq!(cluster.build_statistics().view_changes, 0);
}

/// Requires the normal block rate from `recovery_time` after `end_transfer` on.
fn assert_recovery(recovery_time: Duration, end_transfer: impl FnOnce(&mut Cluster)) {
    let mut cluster = start_two_producers();
    let count_commits = |cluster: &mut Cluster| {
        let start_height = cluster.get_committed_height();
        cluster.run_for(Duration::from_secs(2));
        cluster.get_committed_height().0 - start_height.0
    };
    send_notice(&mut cluster, 600_000, None);
    assert!(count_commits(&mut cluster) <= 5);
    end_transfer(&mut cluster);
    cluster.run_for(recovery_time);
    let commit_counts = [(); 10].map(|()| count_commits(&mut cluster));
    assert!(commit_counts.iter().all(|&count| count >= 15), "{commit_counts:?}");
}

#[test]
fn transfer_notice_ends_when_its_producer_withdraws_it() {
    assert_recovery(Duration::from_secs(1), |cluster| send_notice(cluster, 0, None));
}

#[test]
fn transfer_notice_ends_when_its_producer_disconnects() {
    assert_recovery(Duration::from_secs(1), |cluster| cluster.crash_producer(0));
}

#[test]
fn transfer_notice_expires_unless_it_is_repeated() {
    assert_recovery(Duration::from_secs(6), |_| {});
}

#[test]
fn probe_replies_state_the_step_of_a_proposal_whose_votes_are_lost() {
    let (mut cluster, reply_count) = (start_two_producers(), Rc::new(Cell::new(0)));
    let (shared_count, mut voted_ranks) = (reply_count.clone(), std::collections::BTreeMap::new());
    cluster.set_filter(move |sender, _, message| {
        match message {
            Message::Vote(vote) => _ = voted_ranks.insert(sender, vote.data.rank),
            Message::ProbeReply { view, status, .. } => {
                if let Some(rank) = voted_ranks.get(&sender).filter(|rank| rank.view == *view) {
                    assert_eq!(status.proposal_step, rank.step);
                    shared_count.set(shared_count.get() + 1);
                }
            }
            _ => {}
        }
        !matches!(message, Message::Vote(_))
    });
    cluster.run_for(Duration::from_secs(3));
    assert!(reply_count.get() > 10);
}
