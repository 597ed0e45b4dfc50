//! A network that the command of `wildgate run` starts with the Rust SDK.

use rustix::process::{Signal, getpid, kill_process};
use wildgate_sdk::{LaunchOptions, Network, NetworkOptions};

use crate::harness::{acquire_permit, create_command, get_binary_path};

/// Set if this test binary is the command of the run.
const COMMAND_VARIABLE: &str = "WILDGATE_TEST_IS_COMMAND";

#[tokio::test]
async fn run_removes_the_directory_of_a_killed_commands_network() {
    if std::env::var_os(COMMAND_VARIABLE).is_some() {
        let network = NetworkOptions { validators: Some(4), ..NetworkOptions::default() };
        let executable = Some(get_binary_path().into());
        let options = LaunchOptions { network, executable, ..LaunchOptions::default() };
        let _network = Network::launch(options).await.unwrap();
        kill_process(getpid(), Signal::KILL).unwrap();
    }
    let (_permit, directory) = (acquire_permit(), tempfile::tempdir().unwrap());
    let output = create_command(&["run", "--validators", "4", "--"])
        .arg(std::env::current_exe().unwrap())
        .args(["--exact", "nested_networks::run_removes_the_directory_of_a_killed_commands_network"])
        .env(COMMAND_VARIABLE, "1")
        .env("TMPDIR", directory.path())
        .output()
        .unwrap();
    assert_eq!(output.status.code(), Some(128 + Signal::KILL.as_raw()), "{output:?}");
    assert_eq!(directory.path().read_dir().unwrap().count(), 0, "a temporary directory remains");
}
