//! `unverified_read`: the app believed a validator or an operator without comparing it with enough others.

use std::collections::{BTreeMap, BTreeSet};

use wildgate_control::{FaultRecord, FaultType, Finding, FindingName, Role};
use wildgate_node::AppEvent;
use wildgate_types::Behavior;

use crate::{ObservedRun, create_finding};

const PROOF_PATH_PREFIX: &str = "/v1/proofs/";

/// The first read that one node answered.
struct DirectRead<'a> {
    index: u16,
    target: &'a str,
    unix_ms: u64,
}

pub(crate) fn list_findings(run: &ObservedRun) -> impl Iterator<Item = Finding> {
    // One more node than can lie.
    let thresholds = [(Role::Validator, run.fault_limit + 1), (Role::Operator, 2)];
    thresholds.into_iter().filter_map(|(role, threshold)| check_role(run, role, threshold))
}

fn check_role(run: &ObservedRun, role: Role, threshold: usize) -> Option<Finding> {
    let reads = list_trusted_nodes(run, role, threshold);
    let find_fault = |read: &DirectRead| {
        run.list_faults_at(role, read.unix_ms)
            .find(|record| record.has_target(role, read.index) && alters_answers(record))
    };
    let read = reads.iter().find(|read| find_fault(read).is_some()).or(reads.first())?;
    let others = match reads.len() - 1 {
        0 => String::new(),
        count => format!("; it trusted {count} more {role}s in the same way"),
    };
    let event = format!("The app read {} from {role} {}, which may lie{others}", read.target, read.index);
    let fault = find_fault(read).map(ToString::to_string);
    Some(create_finding(FindingName::UnverifiedRead, parse_position(read.target), event, fault))
}

/// The nodes that the app asked for no proof, and for nothing that it also asked `threshold` nodes for.
fn list_trusted_nodes(run: &ObservedRun, role: Role, threshold: usize) -> Vec<DirectRead<'_>> {
    let mut first_reads = BTreeMap::new();
    let mut indexes_by_target = BTreeMap::<&str, BTreeSet<u16>>::new();
    for observation in &run.observations {
        let (node_role, index) = Role::split_identity(observation.node);
        if let AppEvent::DirectRead { target } = &observation.event
            && node_role == role
        {
            first_reads.entry(index).or_insert(DirectRead { index, target, unix_ms: observation.unix_ms });
            indexes_by_target.entry(target).or_default().insert(index);
        }
    }
    for (target, indexes) in indexes_by_target {
        if indexes.len() >= threshold || target.starts_with(PROOF_PATH_PREFIX) {
            first_reads.retain(|index, _| !indexes.contains(index));
        }
    }
    first_reads.into_values().collect()
}

fn alters_answers(record: &FaultRecord) -> bool {
    record.fault.get_type() == FaultType::BeaconEquivocation
        || record.fault.list_behaviors().contains(&Behavior::LieToClients)
}

/// The first position that a read of records or draws asks for.
fn parse_position(target: &str) -> Option<u64> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    match path {
        "/v1/records" | "/v1/records/stream" | "/v1/draws" => {
            query.split('&').find_map(|parameter| parameter.strip_prefix("from=")).unwrap_or("0").parse().ok()
        }
        _ => path.strip_prefix("/v1/draws/")?.parse().ok(),
    }
}
