//! Starts, attaches or connects to a network, and controls its faults.

use std::env;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow};
use wildgate_control::{ControlClient, LaunchOptions, NetworkDescriptor, NetworkOptions};
use wildgate_scenario::fault::FaultChange;
use wildgate_scenario::{Fault, FaultId, FaultRecord};

use crate::endpoint::HttpEndpoint;
use crate::{Client, Error, Finding, Round};

/// A running network. One that this handle started stops when the handle is dropped or the process exits.
pub struct Network {
    client: Client,
    control: ControlClient,
    /// `None` after `connect`.
    data_dir: Option<PathBuf>,
    descriptor: NetworkDescriptor,
    executable: PathBuf,
    started: Option<wildgate_control::LaunchedNetwork>,
}

pub(crate) fn read_variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|value| !value.is_empty())
}

fn get_default_executable() -> PathBuf {
    env::var_os("WILDGATE_BINARY").filter(|path| !path.is_empty()).unwrap_or("wildgate".into()).into()
}

/// The caller's runtime cannot be blocked on from inside, hence the thread.
fn block_on_thread<T: Send>(future: impl Future<Output = anyhow::Result<T>> + Send) -> anyhow::Result<T> {
    let run_future = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future);
    std::thread::scope(|scope| scope.spawn(run_future).join())
        .map_err(|_| anyhow!("the control request panicked"))?
}

fn check_confirmation(change: FaultChange) -> Result<FaultChange, Error> {
    if change.unreachable_machines.is_empty() {
        return Ok(change);
    }
    Err(Error::UnconfirmedFault { fault_id: change.id, unreachable_machines: change.unreachable_machines })
}

impl Network {
    fn new(
        descriptor: NetworkDescriptor,
        control: ControlClient,
        data_dir: Option<PathBuf>,
    ) -> Result<Self, Error> {
        let mut client = Client::new(&descriptor.gateway_url)?;
        // If the first gateway's port is mapped, the other addresses are not reachable either.
        if descriptor.gateway_urls.contains(&descriptor.gateway_url) {
            client = client.with_gateway_urls(&descriptor.gateway_urls)?;
        }
        if let Some(token) = descriptor.write_token.clone().or_else(|| read_variable("WILDGATE_WRITE_TOKEN"))
        {
            client = client.with_token(&token);
        }
        if let Some(instance_id) = &descriptor.instance_id {
            client = client.with_instance_id(instance_id);
        }
        Ok(Self {
            client,
            control,
            data_dir,
            descriptor,
            executable: get_default_executable(),
            started: None,
        })
    }

    /// Starts a network in a temporary directory, and returns once it is ready.
    pub async fn start(network: NetworkOptions) -> Result<Self, Error> {
        Self::launch(LaunchOptions { network, ..LaunchOptions::default() }).await
    }

    /// As `start`, with the records of a file from `save_snapshot`.
    pub async fn start_from_snapshot(path: &Path, network: NetworkOptions) -> Result<Self, Error> {
        Self::launch(LaunchOptions { network, from_dir: Some(path.to_owned()), ..LaunchOptions::default() })
            .await
    }

    /// The default for `options.executable` is `WILDGATE_BINARY`, or else `wildgate` on `PATH`.
    pub async fn launch(mut options: LaunchOptions) -> Result<Self, Error> {
        let executable = options.executable.get_or_insert_with(get_default_executable).clone();
        let started = wildgate_control::LaunchedNetwork::start(options).await?;
        if let Some(summary) = started.get_restore_summary()
            && summary.incompleteness_cause.is_some()
        {
            tracing::warn!("{summary}");
        }
        let attached = Self::attach(started.get_data_dir())?;
        Ok(Self { executable, started: Some(started), ..attached })
    }

    /// Uses the network that runs in `data_dir`, and leaves it running.
    pub fn attach(data_dir: &Path) -> Result<Self, Error> {
        let mut descriptor = NetworkDescriptor::read_running(data_dir)?;
        let control = block_on_thread(ControlClient::attach(&mut descriptor))?;
        Self::new(descriptor, control, Some(data_dir.to_owned()))
    }

    /// Uses a network with no shared directory, waiting for it to start, and leaves it running.
    /// If the gateway's port is published under another number, `WILDGATE_URL` is its address.
    pub async fn connect(control_url: &str, token: &str) -> Result<Self, Error> {
        Self::connect_with_gateway(control_url, token, None).await
    }

    /// As `connect`; `gateway_url` takes precedence over `WILDGATE_URL`.
    pub async fn connect_with_gateway(
        control_url: &str,
        token: &str,
        gateway_url: Option<&str>,
    ) -> Result<Self, Error> {
        let mut control = HttpEndpoint::new(control_url)?;
        control.token = Some(token.into());
        let mut descriptor: NetworkDescriptor =
            control.get_json("/v1/descriptor", control.create_deadline()).await?;
        let mut control = ControlClient::new(&descriptor)?;
        if let Some((majority_control, current)) = control.select_majority().await? {
            control = majority_control;
            (descriptor.gateway_url, descriptor.gateway_urls) = (current.gateway_url, current.gateway_urls);
        }
        crate::locate_gateway(&mut descriptor, gateway_url).await?;
        Self::new(descriptor, control, None)
    }

    /// The network of the enclosing `wildgate run` or of `WILDGATE_CONTROL_URL`, or else a new one.
    pub async fn attach_or_start(options: NetworkOptions) -> Result<Self, Error> {
        if env::var_os("WILDGATE_URL").is_some() && env::var_os("WILDGATE_DATA_DIR").is_some() {
            return Self::attach_from_environment();
        }
        let Some(control_url) = read_variable("WILDGATE_CONTROL_URL") else {
            return Self::start(options).await;
        };
        let token = read_variable("WILDGATE_CONTROL_TOKEN")
            .context("WILDGATE_CONTROL_URL is set, but WILDGATE_CONTROL_TOKEN is not")?;
        Self::connect(&control_url, &token).await
    }

    /// Uses the network of the enclosing `wildgate run`.
    pub fn attach_from_environment() -> Result<Self, Error> {
        let data_dir = env::var_os("WILDGATE_DATA_DIR")
            .context("WILDGATE_DATA_DIR is not set; `wildgate run -- COMMAND` sets it")?;
        Self::attach(Path::new(&data_dir))
    }

    /// A client of the first gateway, which fails over to the others.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_control(&self) -> &ControlClient {
        &self.control
    }

    /// # Panics
    ///
    /// After `connect`, which has no directory.
    pub fn get_data_dir(&self) -> &Path {
        self.data_dir.as_deref().expect("a connected network has no data directory on this machine")
    }

    /// `network.json` as it was when this handle was created.
    pub fn get_descriptor(&self) -> &NetworkDescriptor {
        &self.descriptor
    }

    /// Returns the fault's id once it is in force. Fails with [`Error::UnconfirmedFault`] if a machine may lack it.
    pub async fn start_fault(&self, fault: &Fault) -> Result<FaultId, Error> {
        Ok(check_confirmation(self.control.request_fault_start(fault).await?)?.get_id()?)
    }

    /// Does nothing if the fault has already ended.
    pub async fn end_fault(&self, id: FaultId) -> Result<(), Error> {
        check_confirmation(self.control.request_fault_end(Some(id)).await?).map(drop)
    }

    /// Ends all faults and cancels the scheduled ones.
    pub async fn heal_faults(&self) -> Result<(), Error> {
        check_confirmation(self.control.request_fault_end(None).await?).map(drop)
    }

    /// The faults in force, and those that ended at or after `since_unix_ms`.
    pub async fn list_faults(&self, since_unix_ms: Option<u64>) -> Result<Vec<FaultRecord>, Error> {
        let since_unix_ms = since_unix_ms.unwrap_or(u64::MAX);
        let mut faults = self.control.get_timeline().await?.faults;
        faults.retain(|record| record.end_unix_ms.is_none_or(|end_unix_ms| end_unix_ms >= since_unix_ms));
        Ok(faults)
    }

    /// Returns once `fault` is in force. It ends when the guard is ended or dropped.
    pub async fn inject_fault(&self, fault: &Fault) -> Result<FaultGuard, Error> {
        let change = self.control.request_fault_start(fault).await?;
        let guard = FaultGuard { control: self.control.clone(), id: Some(change.get_id()?) };
        check_confirmation(change).map(|_| guard)
    }

    /// Runs `body` while `fault` is in force.
    pub async fn run_with_fault<T>(&self, fault: &Fault, body: impl AsyncFnOnce() -> T) -> Result<T, Error> {
        let guard = self.inject_fault(fault).await?;
        let value = body().await;
        guard.end_fault().await?;
        Ok(value)
    }

    /// The app's proven defects so far: all, or those on a record `key`, where a trailing `*` matches a prefix.
    /// Fails instead of returning none if a request could not be checked.
    pub async fn list_findings(&self, key: Option<&str>) -> Result<Vec<Finding>, Error> {
        self.list_level(key, false).await
    }

    /// Like `list_findings`, for the findings that depend on their `open_fact`.
    pub async fn list_suspected_findings(&self, key: Option<&str>) -> Result<Vec<Finding>, Error> {
        self.list_level(key, true).await
    }

    async fn list_level(&self, key: Option<&str>, is_suspected: bool) -> Result<Vec<Finding>, Error> {
        let list = self.control.list_findings(key).await?;
        let findings = if is_suspected { list.suspected_findings } else { list.findings };
        let unchecked_count =
            list.unchecked_request_count.saturating_sub(key.map_or(0, |_| list.unattributed_request_count));
        if findings.is_empty() && unchecked_count > 0 {
            return Err(anyhow!(
                "the findings are inconclusive: unchecked_request_count is {unchecked_count}"
            )
            .into());
        }
        Ok(findings)
    }

    /// Releases the next round of a network with on-demand rounds, and returns it.
    pub async fn advance_round(&self) -> Result<Round, Error> {
        Ok(self.control.advance_round().await?.round)
    }

    /// Gives `outcome` to the next draw on `key`, if its parameters permit it. Needs `allow_forced_draws`.
    pub async fn force_draw(&self, key: &str, outcome: &[i64]) -> Result<(), Error> {
        Ok(self.control.force_draw(key, outcome).await.map(drop)?)
    }

    pub async fn export_log(&self, path: &Path) -> Result<(), Error> {
        self.run_command("export", &["--".as_ref(), path.as_os_str()]).await
    }

    /// Writes one file with every record that is confirmed by now, for `start_from_snapshot`.
    pub async fn save_snapshot(&self, path: &Path) -> Result<(), Error> {
        self.run_command("snapshot", &["--".as_ref(), path.as_os_str()]).await
    }

    /// Fails, with the findings, unless the network has kept every promise.
    pub async fn audit_log(&self) -> Result<(), Error> {
        self.run_command("audit", &[]).await
    }

    async fn run_command(&self, name: &str, arguments: &[&OsStr]) -> Result<(), Error> {
        let data_dir =
            self.data_dir.as_ref().context("a connected network has no data directory on this machine")?;
        let mut command = tokio::process::Command::new(&self.executable);
        let output = command.args([name, "--data-dir"]).arg(data_dir).args(arguments).output().await;
        let output = output.with_context(|| format!("cannot run {}", self.executable.display()))?;
        if output.status.success() {
            return Ok(());
        }
        let text = [output.stdout, output.stderr].concat();
        Err(anyhow!(
            "wildgate {name} ended with {}: {}",
            output.status,
            String::from_utf8_lossy(&text).trim()
        )
        .into())
    }

    /// Returns once a network that this handle started has stopped. An attached one keeps running.
    pub async fn stop(self) -> Result<(), Error> {
        let Some(started) = self.started else { return Ok(()) };
        Ok(started.stop().await?)
    }
}

#[must_use = "the fault ends when its guard is dropped"]
pub struct FaultGuard {
    control: ControlClient,
    /// `None` once the fault is ended.
    id: Option<FaultId>,
}

impl FaultGuard {
    /// Unlike dropping the guard, this reports a failure and does not block the thread.
    pub async fn end_fault(mut self) -> Result<(), Error> {
        let Some(id) = self.id.take() else { return Ok(()) };
        check_confirmation(self.control.request_fault_end(Some(id)).await?).map(drop)
    }
}

impl Drop for FaultGuard {
    /// Blocks, so that a failed test leaves no fault for the next one.
    fn drop(&mut self) {
        let Some(id) = self.id.take() else { return };
        if let Err(error) = block_on_thread(self.control.end_fault(id)) {
            tracing::warn!("cannot end fault {id}: {error:#}");
        }
    }
}
