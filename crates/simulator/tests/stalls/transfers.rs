//! One producer announces a long transfer while another one keeps the leaders busy.

use wildgate_simulator::{Cluster, ClusterConfig};
use wildgate_types::*;

use crate::coalition::get_turn;
use crate::measurement::build_default_config;
use crate::support::*;

#[test]
fn announced_transfer_lengthens_an_epoch_for_a_while_and_deposes_no_leader() {
    let mut cluster = Cluster::new(ClusterConfig { producer_count: 2, ..build_default_config(1, 10) });
    wait_for_height(&mut cluster, 5);
    let measure_epoch = |cluster: &mut Cluster| {
        let (start_time, epoch) = (cluster.get_time(), get_turn(cluster).0.epoch);
        wait_until(cluster, |cluster| get_turn(cluster).0.epoch > epoch);
        cluster.get_time() - start_time
    };
    measure_epoch(&mut cluster);
    let validators: Vec<_> = list_validators(0..10).into_iter().map(Peer::Validator).collect();
    cluster.send_message(
        cluster.get_producer_endpoint(0),
        &validators,
        Message::TransferNotice { timeout_ms: 16_000 },
    );
    let durations = [(); 3].map(|()| measure_epoch(&mut cluster).as_secs());
    assert!(durations[0] >= 12 && durations[2] < 4, "{durations:?}");
    assert_eq!(cluster.build_statistics().view_changes, 0);
}
