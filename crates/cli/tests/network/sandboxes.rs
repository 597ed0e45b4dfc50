//! Networks in environments whose system calls differ from a plain Linux machine's.

use std::process::Command;

use crate::harness::{acquire_permit, create_command, expect_success, get_binary_path};

/// Closes connections by a crash, waits for the restart, and saves a record. `$0` is the binary.
const CRASH_AND_WRITE_SCRIPT: &str = r#"
    "$0" fault crash --validators 0 --duration 300ms
    sleep 1
    "$0" status --wait 60s
    echo '{"kind": "bet", "data": 1}' | "$0" submit"#;

/// Overrides C library functions. As under gVisor, `recvmsg` keeps `msg_controllen` at the end of a stream. All TCP
/// options, keepalives, timestamps and changes of priority are refused. The wall clock is a day ahead of the kernel's.
const SANDBOX_LIBRARY_SOURCE: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

ssize_t recvmsg(int descriptor, struct msghdr *header, int flags) {
    size_t control_capacity = header->msg_controllen;
    ssize_t byte_count = syscall(SYS_recvmsg, descriptor, header, flags);
    if (byte_count == 0) header->msg_controllen = control_capacity;
    return byte_count;
}

int setsockopt(int descriptor, int level, int name, const void *value, socklen_t length) {
    if (level == IPPROTO_TCP || (level == SOL_SOCKET && (name == SO_KEEPALIVE || name == SO_TIMESTAMP))) {
        errno = ENOPROTOOPT;
        return -1;
    }
    return syscall(SYS_setsockopt, descriptor, level, name, value, length);
}

int sched_setscheduler(pid_t pid, int policy, const void *parameters) {
    errno = EPERM;
    return -1;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) time->tv_sec += 86400;
    return result;
}
"#;

fn create_run_command() -> Command {
    let mut command =
        create_command(&["run", "--validators", "4", "--", "sh", "-ec", CRASH_AND_WRITE_SCRIPT]);
    command.arg(get_binary_path());
    command
}

#[test]
fn a_run_passes_with_refused_socket_options_and_a_shifted_clock() {
    let (_permit, directory) = (acquire_permit(), tempfile::tempdir().unwrap());
    let (source_path, library_path) =
        (directory.path().join("sandbox.c"), directory.path().join("sandbox.so"));
    std::fs::write(&source_path, SANDBOX_LIBRARY_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.args(["-shared", "-fPIC", "-o"]).arg(&library_path).arg(source_path);
    expect_success(compiler.output().unwrap());
    let output = expect_success(create_run_command().env("LD_PRELOAD", library_path).output().unwrap());
    assert!(output.contains("position"), "{output}");
}

#[test]
fn a_run_passes_if_its_parent_ignores_sigchld() {
    let (_permit, run_command) = (acquire_permit(), create_run_command());
    let mut command = Command::new("bash");
    command.args(["-c", r#"trap '' CHLD; exec "$@""#, "bash"]).env_remove("WILDGATE_DATA_DIR");
    let output = command.arg(run_command.get_program()).args(run_command.get_args()).output().unwrap();
    assert!(expect_success(output).contains("position"));
}
