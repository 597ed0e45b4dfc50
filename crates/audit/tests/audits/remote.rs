//! Audits of validators on other machines, which the tests replace with servers of fixed logs.

use std::fs;
use std::net::TcpListener;

use serde_json::json;
use tokio::sync::watch;
use wildgate_audit::{AuditReport, Promise, Verdict, audit_data_dir};
use wildgate_control::{DataDir, KeyFile, NetworkDescriptor};
use wildgate_node::NodeFaults;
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
    let (directory, runtime) = (chain.write_data_dir(), tokio::runtime::Runtime::new().unwrap());
    let data_dir = DataDir::new(directory.path()).unwrap();
    let listeners = Vec::from_iter((0..VALIDATOR_COUNT).map(|_| TcpListener::bind("127.0.0.1:0").unwrap()));
    let mut descriptor = NetworkDescriptor::read_from(directory.path()).unwrap();
    for (node, listener) in descriptor.validators.iter_mut().zip(&listeners) {
        (node.data_dir, node.peer_address) = (None, Some(listener.local_addr().unwrap().to_string()));
    }
    fs::write(data_dir.get_descriptor_path(), json!(descriptor).to_string()).unwrap();
    let identity = Peer::Producer(ProducerId(0));
    let key_file = KeyFile { format_version: 1, identity, keys: NodeKeys::derive_from_seed(SEED, identity) };
    fs::create_dir(directory.path().join("keys")).unwrap();
    fs::write(data_dir.get_key_path(identity), json!(key_file).to_string()).unwrap();

    for (index, listener) in (0..).zip(listeners) {
        let [log, locked_log] = if index == 0 { [committed, locked] } else { [chain; 2] }.map(open_log);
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
