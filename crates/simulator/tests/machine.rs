//! The CPU model against values that follow from its costs, and the bounds on stalls and latency.

use std::time::Duration;

use clap::Parser;
use wildgate_simulator::{
    Cluster, ClusterConfig, CostTable, Invariant, LoadFigures, LoadReport, LocalDelay, MachineConfig,
    Operation, ServiceBounds, SimulatedLoadOptions, simulate_load,
};
use wildgate_types::{Message, Peer, ValidatorIndex};

const SECOND: Duration = Duration::from_secs(1);
const BOUNDS: ServiceBounds = ServiceBounds { max_stall: SECOND, max_p99_latency: SECOND };

#[derive(Debug, Parser)]
struct Arguments {
    #[command(flatten)]
    options: SimulatedLoadOptions,
}

fn parse_options(flags: &str) -> Result<SimulatedLoadOptions, clap::Error> {
    let words = "load --duration-s 10 --rate 400".split(' ').chain(flags.split(' '));
    Ok(Arguments::try_parse_from(words)?.options)
}

/// One seed with 10 validators.
fn run_load(flags: &str) -> LoadReport {
    let report = simulate_load(1..=1, Some(10), false, &parse_options(flags).unwrap());
    assert!(report.summary.failures.is_empty(), "{report}");
    report
}

fn measure_load(flags: &str) -> LoadFigures {
    run_load(flags).runs[0]
}

#[test]
fn each_validator_pays_for_one_signature_per_block() {
    let [free, costly] =
        [0, 500].map(|cost| measure_load(&format!("--load healthy --costs signature={cost}")));
    let difference_ms = costly.cpu_ms_per_block - free.cpu_ms_per_block;
    assert!((4.5..6.0).contains(&difference_ms), "{free:?} {costly:?}");
}

#[test]
fn overloaded_network_uses_its_whole_core_and_half_of_it_beside_busy_loops() {
    for (neighbor_count, expected_cores) in [(0, 0.9..1.01), (1, 0.45..0.51), (4, 0.45..0.51)] {
        let figures = measure_load(&format!(
            "--load healthy --core-count 1 --costs record_parsing=2400 --busy-neighbors {neighbor_count}"
        ));
        assert!(expected_cores.contains(&figures.cores), "{neighbor_count} neighbors: {figures:?}");
    }
}

#[test]
fn slow_machine_gives_a_slower_chain_and_no_view_change() {
    let [fast, slow] =
        ["--load healthy", "--load healthy --core-count 2 --costs signature=8000"].map(measure_load);
    assert!(slow.blocks_per_s < fast.blocks_per_s / 2.0 && slow.cores < 1.6, "{fast:?} {slow:?}");
    assert!(slow.timeout_certificates <= 1.0, "{slow:?}");
}

/// 100 honest validators share one core with a busy loop. Receipts may be slow, but must not stop.
fn check_receipts_on_busy_core(records_per_s: u32) {
    let flags = format!(
        "load --load healthy --duration-s 20 --core-count 1 --busy-neighbors 1 --rate {records_per_s}"
    );
    let report = simulate_load(1..=1, None, false, &Arguments::parse_from(flags.split(' ')).options);
    assert!(report.runs[0].max_gap_ms <= 5_000.0, "no receipt for over 5 s: {report}");
    assert!(report.summary.failures.is_empty(), "{report}");
}

#[test]
fn receipts_continue_on_a_busy_core() {
    check_receipts_on_busy_core(10_000);
}

#[test]
fn receipts_continue_on_a_busy_core_above_its_capacity() {
    check_receipts_on_busy_core(20_000);
}

#[test]
fn disk_limit_bounds_the_block_rate() {
    // The disk completes 100 fsyncs a second, and a block needs those of a quorum of 7.
    let [unlimited, limited] = ["--load healthy", "--load healthy --disk-iops 270"].map(measure_load);
    assert!(unlimited.blocks_per_s > 20.0 && limited.blocks_per_s < 100.0 / 7.0, "{unlimited:?} {limited:?}");
    assert!(limited.sync_p99_ms > 50.0 && unlimited.sync_p99_ms < 10.0, "{unlimited:?} {limited:?}");
}

#[test]
fn given_behaviors_replace_those_of_the_preset() {
    let report = run_load("--load hostile --behaviors stall_leader");
    let behaviors: Vec<_> =
        report.summary.statistics.behavior_actions.keys().map(ToString::to_string).collect();
    assert_eq!(behaviors, ["stall_leader"]);
    let figures = report.runs[0];
    assert!(figures.hostile_turns > 0.0 && figures.timeout_certificates > 0.0, "{figures:?}");
}

#[test]
fn seed_reproduces_a_run_on_a_machine() {
    let [first, second] = ["--load hostile --busy-neighbors 2"; 2].map(run_load);
    assert_eq!(first, second);
}

#[test]
fn unknown_operation_or_behavior_is_refused_with_the_known_names() {
    let error = parse_options("--load healthy --costs vote=3").unwrap_err().to_string();
    assert!(error.contains("signature, pairing"), "{error}");
    let error = parse_options("--load healthy --behaviors lazy").unwrap_err().to_string();
    assert!(error.contains("silent, stall_leader"), "{error}");
}

#[test]
fn vote_delay_includes_the_signature_the_fsync_and_the_wait_for_a_core() {
    let list_vote_delays = |core_count| {
        let mut costs = CostTable::default();
        costs.set_cost(Operation::Signature, Duration::from_millis(2));
        let machine =
            MachineConfig { core_count, busy_neighbor_count: 0, disk_operations_per_s: None, costs };
        let config = ClusterConfig::new(1, 7);
        let mut cluster =
            Cluster::new(ClusterConfig { machine: Some(machine), max_latency: Duration::ZERO, ..config });
        cluster.run_for(2 * SECOND);
        let get_vote_delay = |delay: &LocalDelay| match *delay {
            LocalDelay::Vote(duration) => Some(duration),
            _ => None,
        };
        let mut delays: Vec<_> = cluster.get_local_delays().iter().filter_map(get_vote_delay).collect();
        delays.sort();
        delays
    };
    let [uncontended, contended] = [16, 1].map(list_vote_delays);
    assert!(uncontended[0] >= Duration::from_micros(2_400), "{:?}", uncontended[0]);
    assert!(contended[contended.len() / 2] > uncontended[uncontended.len() / 2] * 2);
}

#[test]
fn healthy_network_is_within_the_service_bounds() {
    let mut cluster = Cluster::new(ClusterConfig::new(1, 4));
    cluster.run_for(4 * SECOND);
    let report = cluster.require_service(Duration::ZERO, BOUNDS);
    assert!(cluster.get_failures().is_empty() && (80..120).contains(&report.request_count), "{report:?}");
}

#[test]
fn requests_without_a_receipt_break_the_stall_bound() {
    let mut cluster = Cluster::new(ClusterConfig::new(1, 4));
    cluster.run_for(SECOND);
    cluster.set_filter(|_, recipient, message| {
        !matches!((recipient, message), (Peer::Producer(_), Message::Progress(_)))
    });
    cluster.run_for(2 * SECOND);
    let report =
        cluster.require_service(Duration::ZERO, ServiceBounds { max_p99_latency: Duration::MAX, ..BOUNDS });
    assert!((SECOND * 19 / 10..SECOND * 22 / 10).contains(&report.longest_stall), "{report:?}");
    assert!(cluster.get_failures()[&Invariant::Timely].detail.contains("max_stall"));
}

#[test]
fn send_delay_of_the_producer_breaks_the_latency_bound() {
    let mut cluster = Cluster::new(ClusterConfig::new(1, 4));
    cluster.set_send_delay(cluster.get_producer_endpoint(0), 2 * SECOND);
    cluster.run_for(30 * SECOND);
    let report =
        cluster.require_service(Duration::ZERO, ServiceBounds { max_stall: Duration::MAX, ..BOUNDS });
    assert!(report.p50_latency >= 2 * SECOND, "{report:?}");
    assert!(cluster.get_failures()[&Invariant::Timely].detail.contains("max_p99_latency"));
}

#[test]
fn pairing_checks_of_the_processes_add_up_to_the_total() {
    let mut cluster = Cluster::new(ClusterConfig::new(1, 4));
    cluster.run_for(2 * SECOND);
    let counts: Vec<_> = (0..=cluster.get_producer_endpoint(0) + 3)
        .map(|endpoint| cluster.count_process_pairings(endpoint))
        .collect();
    assert!(counts.iter().all(|&count| count > 0), "{counts:?}");
    assert_eq!(counts.iter().sum::<u64>(), cluster.count_pairings());
}

#[test]
fn a_flood_is_delivered_at_the_rate_limit_and_without_loss() {
    const MESSAGE_COUNT: usize = 90;
    let mut cluster = Cluster::new(ClusterConfig { should_trace: true, ..ClusterConfig::new(1, 100) });
    let leader = cluster.get_participant(0).unwrap().get_leader().0;
    let [sender, recipient] = [1, 2].map(|offset| ValidatorIndex((leader + offset) % 100));
    cluster.set_batch_interval(None);
    for _ in 0..MESSAGE_COUNT {
        cluster.send_message(
            sender.to_usize(),
            &[Peer::Validator(recipient)],
            Message::StatusRequest { nonce: 0 },
        );
    }
    let pattern = format!(" {sender} -> {recipient} status_request");
    let count_deliveries =
        |cluster: &Cluster| cluster.get_trace().iter().filter(|line| line.contains(&pattern)).count();
    cluster.run_for(SECOND);
    // The burst and one second's rate: the leader's blocks allow a follower nothing.
    assert!((9..=5 + 8).contains(&count_deliveries(&cluster)), "{} deliveries", count_deliveries(&cluster));
    cluster.run_for(10 * SECOND);
    assert_eq!(count_deliveries(&cluster), MESSAGE_COUNT);
}
