//! The `wildgate` binary: arguments and output. Every role of a network runs from it.

// These macros panic on a closed stream; `output` has replacements.
#![deny(clippy::print_stderr, clippy::print_stdout)]

mod arguments;
mod blocking_stream;
mod command_reaper;
mod commands;
mod descendants;
mod gateway_arguments;
mod huge_pages;
mod init_process;
mod job_control;
mod json_lines;
mod output;
mod output_path;
mod repeat_command;
mod run_checks;
mod run_report;
mod text_reader;
mod trace_file;
mod user_command;

use std::process::ExitCode;

use clap::Parser;
use wildgate_directory::working_directory::expand_working_directory;
use wildgate_node::allocator::Allocator;
use wildgate_node::process_limits::{describe_thread_failure, explain_process_limit};

#[global_allocator]
static ALLOCATOR: Allocator = Allocator;

/// A BFT testnet with hostile validators and a faulty randomness beacon
#[derive(Parser)]
#[command(name = "wildgate", version, after_long_help = include_str!("../help/wildgate.md"))]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

/// Static glibc would load the host's resolver modules, which are built for another version of it.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
#[expect(unsafe_code)]
fn restrict_name_lookups() {
    use std::ffi::{c_char, c_int};
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const c_char, services: *const c_char) -> c_int;
    }
    // SAFETY: both strings end with NUL, and no other thread exists yet.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}

/// A parent that ignores SIGCHLD passes that on, and the kernel would then discard each child's exit status.
#[expect(unsafe_code)]
fn reset_child_signal() {
    // SAFETY: the default action runs no code of this process.
    unsafe { libc::signal(libc::SIGCHLD, libc::SIG_DFL) };
}

fn print_error(message: String) {
    output::print_diagnostic(format_args!(
        "error: {}",
        explain_process_limit(expand_working_directory(&message))
    ));
}

fn report_thread_failures_as_errors() {
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        let Some(message) = describe_thread_failure(panic) else { return print_panic(panic) };
        // No other thread may write after the error, which a launcher reads from the log's last line.
        let _standard_error = std::io::stderr().lock();
        print_error(message);
        std::process::exit(1);
    }));
}

fn main() -> ExitCode {
    reset_child_signal();
    wildgate_node::heap::terminate_hwcaps_tunable();
    // A process that is started as /proc/self/exe would have the name `exe`.
    let _ = rustix::thread::set_name(c"wildgate");
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    restrict_name_lookups();
    report_thread_failures_as_errors();
    let command = commands::parse_node_command().unwrap_or_else(|| Cli::parse().command);
    commands::run_command(command).unwrap_or_else(|error| {
        if output::is_broken_pipe(&error) {
            return ExitCode::SUCCESS;
        }
        print_error(format!("{error:#}"));
        ExitCode::FAILURE
    })
}
