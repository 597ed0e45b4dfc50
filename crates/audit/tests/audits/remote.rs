//! Audits of validators on other machines, which the tests replace with servers of fixed logs.

use std::fs;
use std::io::{BufRead as _, BufReader, Write as _};
use std::net::TcpListener;

use serde_json::json;
use tokio::sync::watch;
use wildgate_audit::{AuditReport, Promise, Verdict, audit_data_dir};
use wildgate_control::{DataDir, KeyFile, NetworkDescriptor};
use wildgate_directives::NodeFaults;
use wildgate_storage::LogReader;
use wildgate_transport::{Transport, TransportEvent};
use wildgate_types::{History, Message, NodeKeys, Peer, ProducerId, Progress, SyncInfo};

use crate::fixture::{SEED, TestChain, VALIDATOR_COUNT, expect_violation, get_validator};

/// A chain of `block_count` empty blocks. Two values of `current_round` give chains that conflict.
fn create_chain(current_round: u64, block_count: usize) -> TestChain {
    let mut chain = TestChain::new();
    chain.current_round = current_round;
    chain.append_empty_blocks(block_count);
    chain
}

fn open_log(chain: &TestChain) -> LogReader {
    let directory = chain.write_data_dir();
    let path = DataDir::new(directory.path()).unwrap().get_node_dir(get_validator(0));
    LogReader::open(&path, chain.committee.get_network_id()).unwrap()
}

/// Validator 0 has the log of `committed` and the last certificate of `locked`. The others have `chain`.
fn audit_servers(chain: &TestChain, committed: &TestChain, locked: &TestChain) -> AuditReport {
    audit_cluster(chain, |index| if index == 0 { [committed, locked] } else { [chain; 2] }, Some(0))
}

/// Returns the URL of a gateway that answers one request for its status, or closes it if `height` is `None`.
fn serve_status(chain: &TestChain, height: Option<u64>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let status = json!({
        "network_id": chain.committee.get_network_id(), "ready": true, "committed_height": height, "record_count": 0,
        "view": {"epoch": 0, "attempt": 0}, "leader": 0, "next_draw_round": 1, "beacon_period_s": 1,
    });
    std::thread::spawn(move || {
        let mut stream = listener.accept().unwrap().0;
        BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
        if height.is_some() {
            write!(stream, "HTTP/1.0 200 OK\r\n\r\n{status}").unwrap();
        }
    });
    url
}

/// `get_chains` gives a validator's committed chain and the one whose last certificate it reports.
fn audit_cluster<'a>(
    chain: &TestChain,
    get_chains: impl Fn(u16) -> [&'a TestChain; 2],
    gateway_height: Option<u64>,
) -> AuditReport {
    let (directory, runtime) = (chain.write_data_dir(), tokio::runtime::Runtime::new().unwrap());
    let data_dir = DataDir::new(directory.path()).unwrap();
    let listeners = Vec::from_iter((0..VALIDATOR_COUNT).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let mut descriptor = NetworkDescriptor::read_from(directory.path()).unwrap();
    for (node, listener) in descriptor.validators.iter_mut().zip(&listeners) {
        (node.data_dir, node.peer_address) = (None, Some(listener.local_addr().unwrap().to_string()));
    }
    descriptor.gateways[0].url = serve_status(chain, gateway_height);
    fs::write(data_dir.get_descriptor_path(), json!(descriptor).to_string()).unwrap();
    let identity = Peer::Producer(ProducerId(0));
    let key_file = KeyFile { format_version: 1, identity, keys: NodeKeys::derive_from_seed(SEED, identity) };
    fs::create_dir(directory.path().join("keys")).unwrap();
    fs::write(data_dir.get_key_path(identity), json!(key_file).to_string()).unwrap();

    for (index, listener) in (0..).zip(listeners) {
        let [log, locked_log] = get_chains(index).map(open_log);
        let highest_certificate = locked_log.get_latest_proof().unwrap().certificate;
        let sync_info = SyncInfo { highest_certificate, commit_certificate: None, timeout_certificate: None };
        let (committee, addresses) = (chain.committee.clone(), descriptor.build_address_book());
        runtime.spawn(async move {
            let (identity, faults) = (get_validator(index), watch::channel(NodeFaults::default()).1);
            let keys = NodeKeys::derive_from_seed(SEED, identity);
            let (transport, mut events) =
                Transport::start(committee.clone(), identity, &keys, addresses, Some(listener), faults)
                    .unwrap();
            while let Some(event) = events.recv().await {
                let TransportEvent::Message(peer, Message::ProgressRequest { first_height }) = event else {
                    continue;
                };
                // As long as it can, a validator answers from the prefix that it has reported.
                let reported_proof = locked_log.get_latest_proof().unwrap();
                let is_prefix =
                    log.read_block(reported_proof.child.get_height()).as_ref() == Some(&reported_proof.child);
                let log = if is_prefix && first_height <= reported_proof.get_committed_height() {
                    &locked_log
                } else {
                    &log
                };
                let committed = log.read_segment(&committee, first_height, 100);
                let progress =
                    Progress { committed, sync_info: sync_info.clone(), next_proposal_delay_us: None };
                transport.send(peer, &Message::Progress(progress));
            }
        });
    }
    audit_data_dir(directory.path()).unwrap()
}

/// A certified block with a forged certificate for its parent commits nothing, and can be orphaned.
#[test]
fn a_lock_on_an_orphaned_branch_is_no_fork() {
    let chain = create_chain(1, 4);
    let report = audit_servers(&chain, &chain, &create_chain(2, 3));
    assert_eq!(report.verdict, Verdict::Passed, "{report}");
}

#[test]
fn a_proven_conflicting_commit_is_a_fork() {
    let fork = create_chain(2, 3);
    expect_violation(&audit_servers(&create_chain(1, 4), &fork, &fork), Promise::Agreement, "at height 2");
}

#[test]
fn an_audit_covers_a_commit_that_no_honest_validator_has_reported() {
    let (committed, reported) = (create_chain(1, 4), create_chain(1, 2));
    for (gateway_height, expected_height) in [(Some(1), 1), (Some(3), 3), (None, 3)] {
        let report = audit_cluster(&committed, |_| [&committed, &reported], gateway_height);
        assert_eq!((report.verdict, report.committed_height.0), (Verdict::Passed, expected_height));
    }
}
