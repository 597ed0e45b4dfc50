//! Starts networks with the built binary, and limits how many run at once.

use std::io::Write;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use reqwest::blocking::Client;
use serde_json::{Value, json};
use tempfile::TempDir;
use wildgate_control::{NetworkDescriptor, NetworkState};

/// Generous, because tests must pass on a loaded machine. It is not a performance goal.
pub const TIMEOUT: Duration = Duration::from_secs(60);
const SEED_VARIABLE: &str = "WILDGATE_DEFAULT_SEED";
const CORES_PER_NETWORK: usize = 2;

static PERMIT_COUNT: Mutex<usize> = Mutex::new(0);
static PERMIT_RELEASED: Condvar = Condvar::new();

/// The right to run networks. A test holds at most one, or it could deadlock.
pub struct NetworkPermit {
    network_count: usize,
}

fn get_max_network_count() -> usize {
    std::thread::available_parallelism().unwrap().get().div_ceil(CORES_PER_NETWORK)
}

pub fn acquire_permit() -> NetworkPermit {
    acquire_weighted_permit(1)
}

/// Waits until no other test runs a network. For tests with enough processes to starve the others' validators.
pub fn acquire_exclusive_permit() -> NetworkPermit {
    acquire_weighted_permit(get_max_network_count())
}

fn acquire_weighted_permit(network_count: usize) -> NetworkPermit {
    let limit = get_max_network_count();
    let mut count = PERMIT_COUNT.lock();
    PERMIT_RELEASED.wait_while(&mut count, |count| *count + network_count > limit);
    *count += network_count;
    NetworkPermit { network_count }
}

impl Drop for NetworkPermit {
    fn drop(&mut self) {
        *PERMIT_COUNT.lock() -= self.network_count;
        PERMIT_RELEASED.notify_all();
    }
}

/// The absolute path of `WILDGATE_BINARY`, or else of the binary that Cargo built with the tests.
pub fn get_binary_path() -> &'static str {
    static PATH: LazyLock<String> = LazyLock::new(|| {
        let path = std::env::var("WILDGATE_BINARY").unwrap_or(env!("CARGO_BIN_EXE_wildgate").to_owned());
        let repository = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).unwrap();
        repository.join(path).to_str().unwrap().to_owned()
    });
    &PATH
}

/// `scripts/test` derives a seed from the test's name. Each further network of the test gets the next integer.
fn allocate_seed() -> Option<u64> {
    static NETWORK_COUNT: AtomicU64 = AtomicU64::new(0);
    let first_seed: u64 = std::env::var(SEED_VARIABLE).ok()?.parse().unwrap();
    Some(first_seed + NETWORK_COUNT.fetch_add(1, Ordering::Relaxed))
}

/// The built binary with `arguments`, isolated from the caller's environment.
pub fn create_command(arguments: &[&str]) -> Command {
    create_isolated_command(get_binary_path(), arguments)
}

fn create_isolated_command(program: &str, arguments: &[&str]) -> Command {
    let mut command = Command::new(program);
    command.args(arguments);
    for name in ["DATA_DIR", "URL", "CONTROL_URL", "CONTROL_TOKEN", "WRITE_TOKEN"] {
        command.env_remove(format!("WILDGATE_{name}"));
    }
    command
}

/// Bypasses the test harness, which hides what a passing test prints with `eprintln!`.
pub fn report_skip(reason: &str) {
    let line = format!("skipped: {}, because {reason}\n", std::thread::current().name().unwrap_or_default());
    std::io::stderr().write_all(line.as_bytes()).unwrap();
}

/// A command whose arguments run as PID 1 of a new PID namespace; `None` where that is not permitted.
pub fn create_pid_namespace_command() -> Option<Command> {
    let create_unshare = || {
        let mut command = Command::new("unshare");
        command.args(["--map-root-user", "--pid", "--fork", "--mount-proc", "--kill-child"]);
        command.env_remove("WILDGATE_DATA_DIR");
        command
    };
    let is_permitted = create_unshare().arg("true").output().is_ok_and(|output| output.status.success());
    if !is_permitted {
        report_skip("this user cannot create a PID namespace");
    }
    is_permitted.then(create_unshare)
}

/// Asserts exit code 0, and returns standard output.
#[track_caller]
pub fn expect_success(output: Output) -> String {
    assert!(output.status.success(), "{}: {}", output.status, String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Asserts a failure whose standard error contains `expected_text`.
#[track_caller]
pub fn expect_failure(output: Output, expected_text: &str) {
    let error = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && error.contains(expected_text), "{}: {error}", output.status);
}

/// Polls `condition` until it holds; panics after `TIMEOUT`.
#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

pub fn create_http_client() -> Client {
    Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap()
}

/// The body of a successful `GET`.
#[track_caller]
pub fn get_json(url: &str) -> Value {
    let response = create_http_client().get(url).send().unwrap();
    assert!(response.status().is_success(), "GET {url}: {}: {}", response.status(), response.text().unwrap());
    response.json().unwrap()
}

/// A temporary data directory, whose network is stopped on drop. A failed test keeps the directory.
pub struct TestNetwork {
    directory: TempDir,
    default_seed: Option<u64>,
    _permit: Option<NetworkPermit>,
}

impl TestNetwork {
    /// An empty directory.
    pub fn new() -> Self {
        Self::with_permit(Some(acquire_permit()))
    }

    /// `None` is for the further networks of a test that already holds a permit.
    pub fn with_permit(permit: Option<NetworkPermit>) -> Self {
        let directory = TempDir::with_prefix("wildgate-test-").unwrap();
        Self { directory, default_seed: allocate_seed(), _permit: permit }
    }

    /// Runs `up --detach` with `arguments`, such as `["--validators", "4"]`.
    pub fn start(arguments: &[&str]) -> Self {
        let network = Self::new();
        network.run_successfully(&[&["up", "--detach"], arguments].concat());
        network
    }

    /// Starts the scenario with the TOML text `scenario`.
    pub fn start_scenario(scenario: &str) -> Self {
        Self::start_scenario_with_permit(scenario, acquire_permit())
    }

    pub fn start_scenario_with_permit(scenario: &str, permit: NetworkPermit) -> Self {
        let (network, file) = (Self::with_permit(Some(permit)), tempfile::NamedTempFile::new().unwrap());
        std::fs::write(&file, scenario).unwrap();
        network.run_successfully(&["up", "--detach", "--scenario", file.path().to_str().unwrap()]);
        network
    }

    pub fn get_data_dir(&self) -> &Path {
        self.directory.path()
    }

    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_command(arguments);
        command.env("WILDGATE_DATA_DIR", self.get_data_dir());
        command.envs(self.default_seed.map(|seed| (SEED_VARIABLE, seed.to_string())));
        command
    }

    pub fn run_command(&self, arguments: &[&str]) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    #[track_caller]
    pub fn run_successfully(&self, arguments: &[&str]) -> String {
        expect_success(self.run_command(arguments))
    }

    /// Runs a shell script in the data directory, with the binary as `$0`, and returns its standard output.
    #[track_caller]
    pub fn run_script(&self, script: &str) -> String {
        let mut command = create_isolated_command("sh", &["-ec", script, get_binary_path()]);
        command.current_dir(self.get_data_dir()).env("WILDGATE_DATA_DIR", self.get_data_dir());
        expect_success(command.output().unwrap())
    }

    pub fn read_descriptor(&self) -> NetworkDescriptor {
        NetworkDescriptor::read_from(self.get_data_dir()).unwrap()
    }

    pub fn get_state(&self) -> NetworkState {
        serde_json::from_str(&self.run_successfully(&["status", "--json"])).unwrap()
    }

    /// The body of a successful `GET` of `path` from the first gateway.
    #[track_caller]
    pub fn get_json(&self, path: &str) -> Value {
        get_json(&(self.read_descriptor().gateway_url + path))
    }

    /// Writes the array `records` in one attempt, and returns the receipt.
    #[track_caller]
    pub fn submit_records(&self, idempotency_key: &str, records: Value) -> Value {
        let url = self.read_descriptor().gateway_url + "/v1/records";
        let request = create_http_client().post(url).header("Idempotency-Key", idempotency_key);
        let response = request.json(&json!({"records": records})).send().unwrap();
        assert_eq!(response.status(), 200, "{}", response.text().unwrap());
        response.json().unwrap()
    }

    /// Writes one record that depends only on `idempotency_key`, and returns the receipt.
    #[track_caller]
    pub fn submit_bet(&self, idempotency_key: &str) -> Value {
        self.submit_records(idempotency_key, json!([{"kind": "bet", "data": {"id": idempotency_key}}]))
    }

    /// Posts `fault` to the control API, and returns its id.
    #[track_caller]
    pub fn start_fault(&self, fault: Value) -> u64 {
        let descriptor = self.read_descriptor();
        let request = create_http_client().post(descriptor.control_url + "/v1/faults");
        let body: Value =
            request.bearer_auth(descriptor.control_token).json(&fault).send().unwrap().json().unwrap();
        body["id"].as_u64().unwrap_or_else(|| panic!("fault {fault} was refused: {body}"))
    }

    #[track_caller]
    pub fn end_fault(&self, fault_id: u64) {
        let descriptor = self.read_descriptor();
        let request = create_http_client().delete(format!("{}/v1/faults/{fault_id}", descriptor.control_url));
        request.bearer_auth(descriptor.control_token).send().unwrap().error_for_status().unwrap();
    }

    /// Waits until every gateway and every validator that was never hostile is ready.
    #[track_caller]
    pub fn wait_until_settled(&self) {
        wait_until("no node is pending", || self.get_state().pending.is_empty());
    }
}

impl Drop for TestNetwork {
    fn drop(&mut self) {
        self.run_command(&["down"]);
        self.directory.disable_cleanup(std::thread::panicking());
    }
}

/// The state letter in `/proc/PID/stat`, such as `T` for a stopped process; `None` once all its threads have exited.
/// The letter is that of the main thread, which can be a zombie while others still hold the sockets and locks.
pub fn read_process_state(pid: u32) -> Option<char> {
    const THREAD_COUNT_INDEX: usize = 17;
    let fields = read_stat_fields(pid)?;
    fields[0].chars().next().filter(|state| *state != 'Z' || fields[THREAD_COUNT_INDEX] != "1")
}

/// The fields of `/proc/PID/stat` from the state on.
pub fn read_stat_fields(pid: u32) -> Option<Vec<String>> {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    Some(stat.rsplit_once(") ")?.1.split(' ').map(String::from).collect())
}

/// Gives later child processes the default action for SIGHUP, even if the tests run under `nohup`.
#[expect(unsafe_code)]
pub fn reset_hangup_signal() {
    // SAFETY: the default action runs no code of this process.
    unsafe { libc::signal(libc::SIGHUP, libc::SIG_DFL) };
}

pub fn send_signal(pid: u32, signal: rustix::process::Signal) {
    rustix::process::kill_process(rustix::process::Pid::from_raw(pid as i32).unwrap(), signal).unwrap();
}

/// Sends SIGSTOP and waits for the stop: all threads run until the kernel schedules the one that has the signal.
#[track_caller]
pub fn stop_process(pid: u32) {
    send_signal(pid, rustix::process::Signal::STOP);
    wait_until("the process is stopped", || read_process_state(pid) == Some('T'));
}

#[track_caller]
pub fn wait_for_exit(pids: &[u32]) {
    wait_until("every process has exited", || pids.iter().all(|pid| read_process_state(*pid).is_none()));
}
