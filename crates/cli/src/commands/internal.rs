//! The hidden subcommands with which the binary starts copies of itself.

use std::process::ExitCode;

use anyhow::{Context, Result};
use tracing_subscriber::filter::LevelFilter;
use wildgate_control::retention::PrefixRequest;
use wildgate_directory::working_directory::enter_directory;
use wildgate_types::Peer;

#[derive(clap::Args)]
pub struct LogArguments {
    #[arg(long, env = "WILDGATE_LOG", default_value = "info")]
    log_level: LevelFilter,
}

#[derive(clap::Parser)]
pub struct NodeArguments {
    /// Identifies the process in `ps`; the configuration comes from the supervisor
    label: Vec<String>,
    #[command(flatten)]
    log: LogArguments,
}

/// Audits the network of the working directory on spare CPU time, for its supervisor, and prints the audited height.
pub fn run_prefix_audit(request: PrefixRequest) -> Result<ExitCode> {
    wildgate_directory::ownership::restore_network_owner()?;
    rustix::process::set_parent_process_death_signal(Some(rustix::process::Signal::KILL))?;
    wildgate_node::lower_thread_priority(wildgate_node::ThreadPriority::Background);
    let height = wildgate_audit::audit_prefix(&enter_directory(".".as_ref())?, request)?;
    crate::output::print_text(&height.to_string())
}

fn initialize_logging(arguments: &LogArguments) {
    // Reporting a failed write to standard error would panic when the log's disk is full.
    let builder = tracing_subscriber::fmt().log_internal_errors(false).with_ansi(false);
    builder.with_max_level(arguments.log_level).with_writer(std::io::stderr).init();
}

/// A network would otherwise keep the locks and pipes of its launcher's parent. Call it before a file is opened.
#[expect(unsafe_code)]
pub fn close_inherited_descriptors() -> Result<()> {
    let entries = std::fs::read_dir("/proc/self/fd").context("cannot read /proc/self/fd")?;
    let descriptors: Vec<libc::c_int> =
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().parse()?)).collect::<Result<_>>()?;
    for descriptor in descriptors.into_iter().filter(|descriptor| *descriptor > libc::STDERR_FILENO) {
        // SAFETY: no value owns the descriptor. That of the listing is closed already, and its number is unused.
        unsafe { libc::close(descriptor) };
    }
    Ok(())
}

pub async fn run_supervisor(arguments: LogArguments) -> Result<ExitCode> {
    initialize_logging(&arguments);
    let result = wildgate_supervisor::run_supervisor().await;
    wildgate_control::lock::release_lease();
    result.map(|()| ExitCode::SUCCESS)
}

pub async fn run_rendezvous(arguments: LogArguments) -> Result<ExitCode> {
    initialize_logging(&arguments);
    let result = wildgate_rendezvous::run_rendezvous().await;
    wildgate_control::lock::release_lease();
    result.map(|()| ExitCode::SUCCESS)
}

pub async fn run_node(arguments: NodeArguments) -> Result<ExitCode> {
    initialize_logging(&arguments.log);
    let run_role = async |context: wildgate_node::NodeContext| match context.config.identity {
        Peer::Validator(_) => wildgate_validator::run_validator(context).await,
        Peer::Producer(_) => wildgate_gateway::run_gateway(context).await,
        Peer::Operator(_) => wildgate_operator::run_operator(context).await,
    };
    wildgate_node::run_node(run_role).await.map(|()| ExitCode::SUCCESS)
}
