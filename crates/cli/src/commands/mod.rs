//! One module per subcommand, each with its `Arguments` and a `run_<name>` function.

mod adopt_gateway;
mod audit;
mod bench;
mod completions;
mod down;
mod draw;
mod explore;
mod export;
mod fault;
mod findings;
mod heal;
mod init;
mod internal;
mod join;
mod run;
mod scenario;
mod simulate;
mod snapshot;
mod status;
mod submit;
mod tail;
mod test_controls;
mod trace;
mod up;
mod verify;

use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::command_reaper;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Start a network, or resume the one in the data directory
    #[command(after_long_help = include_str!("../../help/up.md"))]
    Up(up::Arguments),
    /// Start a network, run a command against it, audit it and stop it
    #[command(after_long_help = include_str!("../../help/run.md"))]
    Run(run::Arguments),
    /// Search for faults under which a command fails, and shrink each failure to a scenario file
    #[command(after_long_help = include_str!("../../help/explore.md"))]
    Explore(Box<explore::Arguments>),
    /// Show the network's state
    #[command(after_long_help = include_str!("../../help/status.md"))]
    Status(status::Arguments),
    /// List the findings about the app so far; exit with 4 if one is proven
    #[command(after_long_help = include_str!("../../help/findings.md"))]
    Findings(findings::Arguments),
    /// Print the app's requests, each with its fault and its response
    #[command(after_long_help = include_str!("../../help/trace.md"))]
    Trace(trace::Arguments),
    /// Stop the network and keep its data
    #[command(after_long_help = include_str!("../../help/down.md"))]
    Down(down::Arguments),
    /// Start a fault
    #[command(after_long_help = include_str!("../../help/fault.md"))]
    Fault(Box<fault::Arguments>),
    /// End all faults, cancel scheduled ones and restart processes that are down
    #[command(after_long_help = include_str!("../../help/heal.md"))]
    Heal(heal::Arguments),
    /// Offer load to a network, check every answer, audit, and report latency and resources
    #[command(after_long_help = include_str!("../../help/bench.md"))]
    Bench(Box<bench::Arguments>),
    /// Save records from JSON Lines
    #[command(after_long_help = include_str!("../../help/submit.md"))]
    Submit(submit::Arguments),
    /// Follow the log, as JSON Lines
    Tail(tail::Arguments),
    /// Make a draw, or replay a saved one
    #[command(after_long_help = include_str!("../../help/draw.md"))]
    Draw(Box<draw::Arguments>),
    /// Release the next beacon round of a network with --beacon-mode on_demand
    AdvanceRound(test_controls::RoundArguments),
    /// Choose the outcome of the next draw on a key, in a network with --allow-forced-draws
    #[command(after_long_help = include_str!("../../help/force-draw.md"))]
    ForceDraw(test_controls::ForcedDrawArguments),
    /// Run the deterministic in-memory cluster and check its invariants
    #[command(after_long_help = include_str!("../../help/simulate.md"))]
    Simulate(simulate::Arguments),
    /// Check the promises of a data directory or of an export
    #[command(after_long_help = include_str!("../../help/audit.md"))]
    Audit(audit::Arguments),
    /// Write the verified log, with its proofs, to one file
    #[command(after_long_help = include_str!("../../help/export.md"))]
    Export(export::Arguments),
    /// Save the running or stopped network to one file, from which --from starts it again
    #[command(after_long_help = include_str!("../../help/snapshot.md"))]
    Snapshot(snapshot::Arguments),
    /// Check the proof of a record, and of its draw's outcome, offline
    #[command(after_long_help = include_str!("../../help/verify.md"))]
    Verify(verify::Arguments),

    /// Run this machine's share of the network of a command with --machines
    #[command(after_long_help = include_str!("../../help/join.md"))]
    Join(join::Arguments),
    /// Write one directory per machine, for a network on several machines
    #[command(after_long_help = include_str!("../../help/init.md"))]
    Init(init::Arguments),
    /// Start the gateway of a lost machine on this one, under the same identity
    #[command(after_long_help = include_str!("../../help/adopt-gateway.md"))]
    AdoptGateway(adopt_gateway::Arguments),
    /// Print a preset as a scenario file, to be edited
    Scenario(scenario::Arguments),
    /// Print the JSON Schema of scenario files
    Schema,
    /// Print a shell completion script
    Completions(completions::Arguments),

    /// Print the help of all commands as Markdown, for `scripts/generate-references`
    #[command(hide = true)]
    MarkdownHelp,
    #[command(name = wildgate_control::SUPERVISOR_COMMAND, hide = true)]
    Supervise(internal::LogArguments),
    #[command(name = wildgate_control::rendezvous::RENDEZVOUS_COMMAND, hide = true)]
    Rendezvous(internal::LogArguments),
    #[command(name = wildgate_control::retention::AUDIT_PREFIX_COMMAND, hide = true)]
    AuditPrefix(wildgate_control::retention::PrefixRequest),
    #[command(name = wildgate_node::NODE_COMMAND, hide = true)]
    Node(internal::NodeArguments),
    #[command(name = command_reaper::REAPER_COMMAND, hide = true)]
    Reap(command_reaper::Arguments),
    #[command(name = command_reaper::PROBE_COMMAND, hide = true)]
    ProbeSignals {
        #[arg(long = "terminal-only")]
        is_terminal_only: bool,
        #[arg(long = "join-group")]
        joins_group: bool,
    },
}

/// Parses a node's command line by itself. The parser of all commands would leave 300 KiB of stack resident in each node.
pub fn parse_node_command() -> Option<Command> {
    let is_node = std::env::args_os().nth(1)? == wildgate_node::NODE_COMMAND;
    is_node.then(|| Command::Node(clap::Parser::parse_from(std::env::args_os().skip(1))))
}

pub fn run_command(command: Command) -> Result<ExitCode> {
    if rustix::process::getpid().is_init() {
        let is_detached = matches!(&command, Command::Up(arguments) if arguments.detach);
        anyhow::ensure!(!is_detached, "this is PID 1, whose exit would end the network; omit --detach");
        return block_on(crate::init_process::run_as_init());
    }
    // The user's command must inherit the user's limit, so `run` raises it later.
    if !matches!(command, Command::Run(_) | Command::Explore(_) | Command::Reap(_)) {
        wildgate_node::raise_descriptor_limit()?;
    }
    match command {
        Command::Up(arguments) => block_on(up::run_up(arguments)),
        Command::Run(arguments) => block_on(run::run_with_network(arguments)),
        Command::Explore(arguments) => block_on(explore::run_explore(*arguments)),
        Command::Status(arguments) => block_on(status::run_status(arguments)),
        Command::Findings(arguments) => block_on(findings::run_findings(arguments)),
        Command::Down(arguments) => block_on(down::run_down(arguments)),
        Command::Fault(arguments) => block_on(fault::run_fault(*arguments)),
        Command::Heal(arguments) => block_on(heal::run_heal(arguments)),
        Command::Bench(arguments) => bench::run_bench(*arguments),
        Command::Submit(arguments) => block_on(submit::run_submit(arguments)),
        Command::Trace(arguments) => block_on(trace::run_trace(arguments)),
        Command::Tail(arguments) => block_on(tail::run_tail(arguments)),
        Command::Draw(arguments) => block_on(draw::run_draw(*arguments)),
        Command::AdvanceRound(arguments) => block_on(test_controls::run_advance_round(arguments)),
        Command::ForceDraw(arguments) => block_on(test_controls::run_force_draw(arguments)),
        Command::Simulate(arguments) => simulate::run_simulate(&arguments),
        Command::Audit(arguments) => Ok(audit::run_audit(&arguments)),
        Command::Export(arguments) => Ok(export::run_export(&arguments)),
        Command::Snapshot(arguments) => Ok(snapshot::run_snapshot(&arguments)),
        Command::Verify(arguments) => Ok(verify::run_verify(&arguments)),

        Command::Join(arguments) => block_on(join::run_join(arguments)),
        Command::Init(arguments) => init::run_init(arguments),
        Command::AdoptGateway(arguments) => block_on(adopt_gateway::run_adopt_gateway(arguments)),
        Command::Scenario(arguments) => scenario::print_scenario(&arguments),
        Command::Schema => crate::output::print_text(&wildgate_scenario::generate_scenario_schema()),
        Command::Completions(arguments) => completions::print_completions(&arguments),

        Command::MarkdownHelp => {
            let options = clap_markdown::MarkdownOptions::new().title("Commands".into()).show_footer(false);
            crate::output::print_text(&clap_markdown::help_markdown_custom::<crate::Cli>(&options))
        }
        Command::Supervise(arguments) => {
            internal::close_inherited_descriptors()?;
            wildgate_node::heap::configure_supervisor_heap();
            crate::huge_pages::collapse_code_pages();
            block_on(internal::run_supervisor(arguments))
        }
        Command::Rendezvous(arguments) => {
            internal::close_inherited_descriptors()?;
            block_on(internal::run_rendezvous(arguments))
        }
        Command::AuditPrefix(arguments) => internal::run_prefix_audit(arguments),
        Command::Node(arguments) => block_on(internal::run_node(arguments)),
        Command::Reap(arguments) => block_on(command_reaper::run_reaper(arguments)),
        Command::ProbeSignals { is_terminal_only, joins_group } => {
            command_reaper::run_probe(is_terminal_only, joins_group)
        }
    }
}

/// Runs `future` on the main thread. A command that needs worker threads builds its own runtime.
fn block_on(future: impl Future<Output = Result<ExitCode>>) -> Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread()
        .thread_keep_alive(wildgate_node::BLOCKING_THREAD_KEEP_ALIVE)
        .enable_all()
        .build()
        .context("cannot start the event loop, which needs epoll_create1, eventfd2 and socketpair")?;
    let result = runtime.block_on(future);
    // A pending read of standard input cannot be cancelled, and must not delay the exit.
    runtime.shutdown_background();
    result
}
