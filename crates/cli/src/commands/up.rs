//! `wildgate up`

use std::io::{self, IsTerminal};
use std::process::ExitCode;

use anyhow::Result;
use wildgate_control::{DiskUsage, LaunchOptions, LaunchedNetwork, NetworkDescriptor, StopSignals};
use wildgate_types::counts::format_count;

use crate::arguments::{DataDirArguments, LaunchArguments};
use crate::blocking_stream::BlockingStream;
use crate::output::{OutputArguments, print_diagnostic};

#[derive(clap::Args)]
pub struct Arguments {
    /// Exit once the network is ready, and leave it running until `wildgate down`
    #[arg(short, long)]
    pub detach: bool,
    /// Start this machine's share of a network from `wildgate init`, without waiting for the others
    #[arg(long, conflicts_with_all = ["from_dir", "machine_count"])]
    host: Option<String>,
    /// Stop the network when standard input ends, such as when the calling program dies, and not at a Ctrl-C that it handles
    #[arg(long, conflicts_with = "detach")]
    exit_on_stdin_close: bool,
    /// Use a temporary data directory, which is removed when the network stops
    #[arg(long, conflicts_with_all = ["host", "detach"])]
    temporary: bool,
    #[command(flatten)]
    data_dir: DataDirArguments,
    #[command(flatten)]
    output: OutputArguments,
    #[command(flatten)]
    launch: LaunchArguments,
}

pub async fn run_up(arguments: Arguments) -> Result<ExitCode> {
    let Arguments { detach, host, exit_on_stdin_close, temporary, data_dir, output, launch } = arguments;
    if exit_on_stdin_close && !io::stdin().is_terminal() {
        // The caller may survive a signal to its process group. This fails only for a session leader, which has its own.
        let _ = rustix::process::setpgid(None, None);
    }
    let mut signals = StopSignals::new()?;
    let wait_for_stop = async {
        let discard_input = || io::copy(&mut BlockingStream(io::stdin()), &mut io::sink());
        tokio::select! {
            _ = signals.receive_signal() => {}
            _ = async { tokio::task::spawn_blocking(discard_input).await }, if exit_on_stdin_close => {}
        }
    };
    tokio::pin!(wait_for_stop);
    let data_dir = (!temporary).then(|| data_dir.get_path().into());
    let options = LaunchOptions {
        host,
        is_detached: detach,
        outlives_rendezvous: !exit_on_stdin_close,
        ..launch.create_options(data_dir)
    };
    let Ok(mut network) = LaunchedNetwork::start_with_interruption(options, &mut wait_for_stop).await? else {
        anyhow::bail!("interrupted before the network was ready");
    };
    network.get_restore_summary().inspect(|summary| print_diagnostic(summary));
    let descriptor = network.get_descriptor().clone();
    let has_rendezvous = launch.machines.machine_count.is_some();
    let disk = network.get_initial_state().disk;
    if detach {
        network.detach_supervisor().await?;
        return output.print_result(
            &descriptor,
            describe_network(&descriptor, disk, has_rendezvous, "`wildgate down`"),
        );
    }
    output.print_result(&descriptor, describe_network(&descriptor, disk, has_rendezvous, "Ctrl-C"))?;
    tokio::select! {
        result = network.wait_for_exit() => result?,
        () = wait_for_stop => network.stop().await?,
    }
    Ok(ExitCode::SUCCESS)
}

fn describe_network(
    descriptor: &NetworkDescriptor,
    disk: Option<DiskUsage>,
    has_rendezvous: bool,
    stop_method: &str,
) -> String {
    let NetworkDescriptor { seed, gateway_url, dashboard_url, validators, machines, .. } = descriptor;
    let hostile_count = validators.iter().filter(|validator| !validator.behaviors.is_empty()).count();
    let disk_line = disk.map_or(String::new(), |disk| format!("\n  Disk       {disk}"));
    let headline = match machines.len() {
        1 => "The network is ready".into(),
        count if has_rendezvous => {
            format!("The network is ready on {}", format_count(count as u64, "machine"))
        }
        count => format!("One of {count} machines has started (`wildgate status --wait 1m` waits for all)"),
    };
    format!(
        "{headline}: {} validators, {hostile_count} hostile, seed {seed}.\n  Gateway    {gateway_url}\n  \
         Dashboard  {dashboard_url}{disk_line}\nStop it with {stop_method}.",
        validators.len()
    )
}
