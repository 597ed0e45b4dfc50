//! Without a mesh, a new leader's messages wait for its handshakes. These runs have no CPU model.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;

use wildgate_simulator::Cluster;
use wildgate_types::limits::MAX_MESH_VALIDATOR_COUNT;
use wildgate_types::*;

use crate::load::MILLISECOND;
use crate::measurement::{build_default_config, check_seeds};
use crate::support::*;

/// Each leader's proposals are lost for 8 block intervals from its first, as on cores that the handshakes of its
/// predecessors saturate. Probes use established connections, and take no time.
#[test]
fn leaders_without_a_mesh_get_time_for_their_handshakes() {
    check_seeds(2, |seed| {
        let mut config = build_default_config(seed, MAX_MESH_VALIDATOR_COUNT + 2);
        config.tuning.block_interval = 200 * MILLISECOND;
        let handshake_time = 8 * config.tuning.block_interval;
        let mut cluster = Cluster::new(config);
        cluster.set_batch_interval(Some(SECOND / 5));
        let (clock, mut start_times) = (Rc::new(Cell::new(cluster.get_time())), BTreeMap::new());
        let now = clock.clone();
        cluster.set_filter(move |sender, _, message| {
            !matches!(message, Message::Proposal(_))
                || *start_times.entry(sender).or_insert(now.get()) + handshake_time <= now.get()
        });
        cluster.run_until(60 * SECOND, |cluster| {
            clock.set(cluster.get_time());
            cluster.get_saved_height(0) > Height(0)
        });
        let view_count = cluster.get_leaders().len();
        assert!(
            cluster.get_saved_height(0) > Height(0) && view_count <= 10,
            "seed {seed}: {view_count} views"
        );
        assert_live_and_safe(&mut cluster);
    });
}
