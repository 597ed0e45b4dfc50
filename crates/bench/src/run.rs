//! The phases of a run: launch, load, checks, audit and stop.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::task::block_in_place;
use wildgate_sdk::{LaunchOptions, Network, NetworkOptions};
use wildgate_types::{Committee, Height};

use crate::chain::{LogReader, summarize_chain};
use crate::checks::{list_failures, run_audit};
use crate::connection::Target;
use crate::deposed_leaders::{count_honest_timeouts, read_timed_out_views};
use crate::draw_rounds::DrawRounds;
use crate::load::Load;
use crate::measurement::{Measurement, create_internal_client, measure_load, print_progress};
use crate::report::is_behind_schedule;
use crate::{BenchReport, LoadOptions, host};

const MAX_WORKER_COUNT: usize = 8;
/// The time that the last draws get to resolve, in addition to two beacon periods.
const DRAW_TIMEOUT: Duration = Duration::from_secs(30);

/// Uses the network that runs in `launch.data_dir`, or else starts one and stops it afterwards.
///
/// Must be called from the `wildgate` binary before it has other threads, as those would not leave
/// `launch.cores`.
pub fn run_bench(launch: LaunchOptions, options: &LoadOptions) -> Result<BenchReport> {
    options.check_ranges()?;
    wildgate_node::raise_descriptor_limit()?;
    wildgate_node::reserve_descriptor_table(wildgate_node::CLIENT_DESCRIPTOR_COUNT)?;
    // Refuses a load that cannot be offered before a network is started for it.
    host::ConnectionLimit::for_load(options, true)?;
    host::leave_cores(&launch.cores)?;
    let worker_count = std::thread::available_parallelism()?.get().min(MAX_WORKER_COUNT);
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(worker_count).enable_all().build()?;
    runtime.block_on(async {
        if let Some(network) = find_running_network(&launch).await? {
            return measure_network(&network, options, &launch.cores, None).await;
        }
        let (launch_time, cores) = (Instant::now(), launch.cores.clone());
        let network = Network::launch(LaunchOptions {
            executable: Some(wildgate_control::launcher::OWN_EXECUTABLE_PATH.into()),
            ..launch
        })
        .await?;
        let report = measure_network(&network, options, &cores, Some(launch_time)).await;
        let stop_time = Instant::now();
        let stop_result = network.stop().await;
        let report = BenchReport { stop_s: Some(stop_time.elapsed().as_secs_f64()), ..report? };
        stop_result.map(|()| report).map_err(Into::into)
    })
}

async fn find_running_network(launch: &LaunchOptions) -> Result<Option<Network>> {
    let Some(network) = launch.data_dir.as_deref().and_then(|path| Network::attach(path).ok()) else {
        return Ok(None);
    };
    if network.get_control().get_state().await.is_err() {
        return Ok(None);
    }
    ensure!(
        launch.network == NetworkOptions::default() && launch.machines.machine_count.is_none(),
        "a network is already running in {}; omit the options that describe a new one, or stop it with `wildgate down`",
        network.get_data_dir().display()
    );
    host::check_network_cores(&network.get_descriptor().list_pids(), &launch.cores)?;
    Ok(Some(network))
}

/// `launch_time` is `None` for a network that this run did not start, and therefore shares with others.
async fn measure_network(
    network: &Network,
    options: &LoadOptions,
    cores: &[usize],
    launch_time: Option<Instant>,
) -> Result<BenchReport> {
    let (client, control) = (&create_internal_client(network), network.get_control());
    let earlier_state = if launch_time.is_none() { Some(control.get_state().await?) } else { None };
    let committee = Arc::new(Committee::new(client.get_genesis().await?)?);
    let status = client.get_status().await?;
    let descriptor = network.get_descriptor();
    let load = Arc::new(Load::new(
        options.clone(),
        Target::new(&descriptor.gateway_url, descriptor.write_token.as_deref())?
            .with_instance_id(descriptor.instance_id.as_deref()),
        DrawRounds::new(*committee.get_parameters(), client, status.next_draw_round),
    ));
    load.save_first_record(client).await?;
    let first_record_s = launch_time.map(|time| time.elapsed().as_secs_f64());
    print_progress(format_args!(
        "{} validators, seed {}: offering {} records/s for {:?}",
        committee.get_validator_count(),
        network.get_descriptor().seed,
        options.rate,
        options.duration,
    ));
    let tag = launch_time.is_none().then(|| load.generator.get_tag());
    let (log, is_load_done) =
        (LogReader::new(client.clone(), load.clone(), status.record_count, tag), AtomicBool::new(false));
    let first_height =
        Height(status.committed_height.0.saturating_sub(committee.get_parameters().epoch_length.into()));
    let (measurement, follow_result) = tokio::join!(
        async {
            let measurement = run_load(network, &committee, &load, launch_time.is_some()).await;
            is_load_done.store(true, Ordering::Relaxed);
            measurement
        },
        async {
            if status.retry_window_s.is_some() {
                log.follow_log(first_height, &is_load_done).await
            } else {
                Ok(())
            }
        },
    );
    let measurement = measurement?;

    print_progress("checking every receipt against the log");
    match follow_result.and(log.check_new_records().await) {
        Ok(()) => load.ledger.finish_checks(),
        Err(error) => load.ledger.report_violation(format!("cannot read the log back: {error:#}")),
    }

    print_progress("auditing");
    let audit_time = Instant::now();
    if let Err(error) = block_in_place(|| run_audit(network.get_data_dir(), cores, load.get_saved_end())) {
        load.ledger.report_violation(format!("{error:#}"));
    }
    let audit_s = audit_time.elapsed().as_secs_f64();
    for failure in list_failures(&control.get_state().await?, earlier_state.as_ref()) {
        load.ledger.report_violation(failure);
    }
    let report = build_report(network, &log, &committee, &load, &measurement).await?;
    Ok(BenchReport { first_record_s, audit_s, ..report })
}

/// Offers the load and waits for its draws. Only an owned network is healed, so only there must they resolve.
async fn run_load(
    network: &Network,
    committee: &Arc<Committee>,
    load: &Arc<Load>,
    is_owned: bool,
) -> Result<Measurement> {
    let (client, task_committee, task_load) =
        (create_internal_client(network), committee.clone(), load.clone());
    let mut draw_task = tokio::spawn(async move {
        if let Err(error) = task_load.draws.check_outcomes(&client, &task_committee).await {
            task_load.ledger.report_violation(format!("a draw failed its check: {error:#}"));
        }
    });
    let mut measurement = measure_load(network, load).await?;
    let unsaved_count = load.statistics.lock().total.summarize_samples().missing_count;
    if unsaved_count > 0 {
        load.ledger.report_violation(format!("{unsaved_count} records have no receipt"));
    }
    if is_owned && let Err(error) = network.get_control().heal_network().await {
        load.ledger.report_violation(format!("cannot heal the network: {error:#}"));
    }
    print_progress("waiting for the draws");
    let timeout = DRAW_TIMEOUT + 2 * Duration::from_secs(committee.get_parameters().beacon_period_s.into());
    tokio::select! {
        result = &mut draw_task => result?,
        result = load.draws.wait_until_checked(timeout) => if is_owned && result.is_err() {
            load.ledger.report_violation(format!("no pending draw became ready for {timeout:?} after all faults ended"));
        }
    }
    draw_task.abort();
    measurement.add_later_faults(network.get_control().get_timeline().await?);
    Ok(measurement)
}

/// The report, without the durations of the phases around the load.
async fn build_report(
    network: &Network,
    log: &LogReader,
    committee: &Committee,
    load: &Load,
    measurement: &Measurement,
) -> Result<BenchReport> {
    let hostile_validators = measurement.list_hostile_validators();
    let chain = summarize_chain(log, committee, measurement.heights, &hostile_validators).await?;
    let timed_out_views =
        read_timed_out_views(&measurement.end_state, measurement.load_unix_ms.clone()).await?;
    let honest_timeout_certificates = match &timed_out_views {
        Some(views) => Some(count_honest_timeouts(log, committee, views, &measurement.timeline).await?),
        None => None,
    };
    let (statistics, options) = (load.statistics.lock(), &load.options);
    let Measurement { cpu, scheduled_cpu, .. } = measurement;
    let latency = statistics.total.summarize_samples();
    let schedule_lag = statistics.schedule_lags.summarize_samples();
    let saved_count = (latency.count - latency.missing_count) as f64;
    Ok(BenchReport {
        seed: network.get_descriptor().seed,
        validator_count: committee.get_validator_count(),
        hostile_count: hostile_validators.len(),
        machine_count: network.get_descriptor().machines.len(),
        workload: options.workload,
        offered_per_s: options.rate,
        duration_s: options.duration.as_secs_f64(),
        latency,
        schedule_lag,
        is_behind_schedule: is_behind_schedule(&schedule_lag, &latency),
        limited_request_count: statistics.limited_count,
        readers: measurement.readers.clone(),
        window_s: options.get_window().as_secs_f64(),
        window_p99_ms: statistics
            .windows
            .iter()
            .map(|window| window.latencies.summarize_samples().p99_ms)
            .collect(),
        window_max_gap_ms: statistics
            .windows
            .iter()
            .map(|window| window.max_gap.as_secs_f64() * 1e3)
            .collect(),
        window_records_per_s: statistics
            .windows
            .iter()
            .map(|window| window.receipt_count as f64 / options.get_window().as_secs_f64())
            .collect(),
        max_gap_ms: statistics.max_gap.as_secs_f64() * 1e3,
        records_per_s: saved_count / statistics.last_receipt_time.max(options.duration).as_secs_f64(),
        mean_record_bytes: statistics.saved_bytes as f64 / saved_count.max(1.0),
        retry_count: statistics.retry_count,
        draw_latency: load.draws.summarize_latency(),
        cores: scheduled_cpu.total_s / scheduled_cpu.elapsed_s,
        gateway_cores: scheduled_cpu.gateways_s / scheduled_cpu.elapsed_s,
        generator_cores: scheduled_cpu.generator_s / scheduled_cpu.elapsed_s,
        memory_mib: measurement.memory_mib,
        window_memory: measurement.window_memory.clone(),
        disk_mib: measurement.disk_mib,
        blocks_per_s: chain.block_count as f64 / cpu.elapsed_s,
        cpu_ms_per_block: cpu.validators_s * 1e3 / chain.block_count.max(1) as f64,
        timeout_certificate_count: timed_out_views.map(|views| views.len() as u64),
        honest_timeout_certificates,
        hostile_turn_share: chain.hostile_turn_count as f64 / chain.turn_count.max(1) as f64,
        chain,
        started_fault_count: measurement.timeline.faults.len(),
        unfired_faults: measurement.timeline.unfired_faults.iter().map(ToString::to_string).collect(),
        counters: measurement.sum_counters(),
        violations: load.ledger.list_violations(),
        first_record_s: None,
        stop_s: None,
        read_records_per_s: log.compute_read_rate(),
        audit_s: 0.0,
    })
}
