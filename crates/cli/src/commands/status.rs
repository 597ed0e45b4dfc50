//! `wildgate status`

use std::cell::Cell;
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use wildgate_control::{ControlClient, NetworkState, NodeState, ProcessState};
use wildgate_scenario::parse_duration;

use crate::arguments::TargetArguments;
use crate::output::OutputArguments;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Lets a short `--wait`, or its last attempt, get an answer.
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_LISTED_PENDING_COUNT: usize = 10;

#[derive(clap::Args)]
pub struct Arguments {
    /// Wait until the network is ready and no node is pending; fail after this duration
    #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
    wait: Option<Duration>,
    #[command(flatten)]
    target: TargetArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_status(Arguments { wait, target, output }: Arguments) -> Result<ExitCode> {
    let is_settled = |state: &NetworkState| state.is_ready && state.pending.is_empty();
    let deadline = Cell::new(Instant::now() + wait.unwrap_or_default());
    let mut needs_catch_up = wait.is_some();
    let mut read_status = async || {
        let descriptor = target.find_network().await?;
        let control = ControlClient::new(&descriptor)?;
        let mut state = control.get_state().await?;
        if needs_catch_up && is_settled(&state) {
            (state, needs_catch_up) = (control.start_catch_up().await?, false);
            // Under load, healthy validators are pending for a moment after that.
            deadline.set(deadline.get().max(Instant::now() + MIN_ATTEMPT_TIMEOUT));
        }
        if wait.is_some() && !is_settled(&state) {
            bail!("the network is not ready:\n{}", list_pending(&state).join("\n"));
        }
        Ok((state, descriptor.dashboard_url))
    };
    loop {
        let remaining = deadline.get().saturating_duration_since(Instant::now());
        let timeout = wait.map_or(Duration::MAX, |_| remaining.max(MIN_ATTEMPT_TIMEOUT));
        let result = tokio::time::timeout(timeout, read_status()).await;
        match result.unwrap_or_else(|_| bail!("the supervisor did not answer within --wait")) {
            Ok((state, dashboard_url)) => {
                return output.print_result(&state, describe_state(&state, &dashboard_url));
            }
            Err(error) if Instant::now() >= deadline.get() => return Err(error),
            Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
        }
    }
}

fn list_pending(state: &NetworkState) -> Vec<String> {
    let listed =
        state.pending.iter().take(MAX_LISTED_PENDING_COUNT).map(|reason| format!("Pending     {reason}"));
    let omitted_count = state.pending.len().saturating_sub(MAX_LISTED_PENDING_COUNT);
    listed.chain((omitted_count > 0).then(|| format!("Pending     {omitted_count} more"))).collect()
}

/// Such as `97 running, 3 crashed`.
fn count_processes(nodes: &[NodeState]) -> String {
    use ProcessState::{Crashed, Failed, Paused, Running, Starting, Unreachable};
    let describe_state = |state: ProcessState| {
        let count = nodes.iter().filter(|node| node.process == state).count();
        (count > 0).then(|| format!("{count} {state}"))
    };
    let states = [Running, Starting, Paused, Crashed, Failed, Unreachable];
    states.into_iter().filter_map(describe_state).collect::<Vec<_>>().join(", ")
}

fn describe_state(state: &NetworkState, dashboard_url: &str) -> String {
    let leader = state.leader.map_or("unknown".into(), |leader| leader.to_string());
    let hostile_count = state.validators.iter().filter(|validator| !validator.behaviors.is_empty()).count();
    let mut lines = vec![
        format!("Network     {} (seed {})", state.network_id, state.seed),
        format!("Gateway     {}", state.gateway_url),
        format!("Dashboard   {dashboard_url}"),
        format!("Chain       height {}, view {}, leader {leader}", state.committed_height, state.view),
        format!("Validators  {}; {hostile_count} hostile", count_processes(&state.validators)),
        format!("Gateways    {}", count_processes(&state.gateways)),
        format!("Operators   {}", count_processes(&state.operators)),
    ];
    lines.extend(state.disk.map(|disk| format!("Disk        {disk}")));
    lines.extend(state.retention.iter().map(|retention| format!("Retain      {retention}")));
    lines.extend(state.faults.iter().map(|record| format!("Fault {:<5} {record}", record.id)));
    lines.extend(list_pending(state));
    for node in state.list_nodes().filter(|node| node.process != ProcessState::Failed) {
        lines.extend(
            node.failure
                .as_ref()
                .map(|cause| format!("Restarted   {} {}, after: {cause}", node.role, node.index)),
        );
    }
    lines.join("\n")
}
