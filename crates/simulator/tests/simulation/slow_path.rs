//! Commits continue with every rule for speed disabled.

use std::cell::Cell;
use std::rc::Rc;

use wildgate_simulator::{Cluster, ClusterConfig, Profile};
use wildgate_types::{Behavior, Message, Peer};

use crate::seeds::{assert_behaviors_fired, check_seeds};
use crate::support::*;

#[test]
fn chaos_commits_at_4_validators() {
    let statistics = check_seeds(4, 400, Profile::SlowPath).statistics;
    assert_behaviors_fired(&statistics);
    assert!(statistics.view_changes > 100, "{statistics:?}");
}

/// More validators than one retransmission reaches.
#[test]
fn chaos_commits_at_16_validators() {
    assert!(check_seeds(16, 60, Profile::SlowPath).statistics.view_changes > 15);
}

#[test]
fn silent_leaders_are_replaced_without_a_producer_at_100_validators() {
    let mut cluster = Cluster::new(ClusterConfig { has_fast_path: false, ..ClusterConfig::new(1, 100) });
    let fast_message_count = Rc::new(Cell::new(0));
    let counter = fast_message_count.clone();
    cluster.set_filter(move |sender, recipient, message| {
        let has_producer = matches!(sender, Peer::Producer(_)) || matches!(recipient, Peer::Producer(_));
        let is_view_change =
            matches!(message, Message::Probe(_) | Message::SyncInfo(_) | Message::Timeout(_));
        counter.set(counter.get() + u32::from(has_producer && is_view_change));
        true
    });
    wait_for_height(&mut cluster, 2);
    let leaders = list_leaders(&cluster);
    cluster.set_behaviors(&[&leaders[..3], &leaders[70..]].concat(), &[Behavior::Silent]);
    cluster.run_for(SECOND);
    cluster.require_progress(300 * SECOND);
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
    assert!(cluster.build_statistics().view_changes >= 3);
    assert_eq!(fast_message_count.get(), 0);
}
