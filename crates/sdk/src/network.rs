//! Starts or attaches to a network, and injects faults into it.

use std::env;
use std::path::{Path, PathBuf};

use anyhow::Context;
use wildgate_control::{ControlClient, Fault, FaultId, LaunchOptions, NetworkDescriptor, NetworkOptions};

use crate::{Client, Error};

/// A running network. One that this handle started stops when the handle is dropped or the process exits.
pub struct Network {
    client: Client,
    control: ControlClient,
    data_dir: PathBuf,
    descriptor: NetworkDescriptor,
    started: Option<wildgate_control::Network>,
}

impl Network {
    /// Starts a network in a temporary directory, and returns once it is ready.
    pub async fn start(network: NetworkOptions) -> Result<Self, Error> {
        Self::launch(LaunchOptions { network, ..LaunchOptions::default() }).await
    }

    /// The default for `options.executable` is `WILDGATE_BINARY`, or else `wildgate` on `PATH`.
    pub async fn launch(mut options: LaunchOptions) -> Result<Self, Error> {
        options
            .executable
            .get_or_insert_with(|| env::var_os("WILDGATE_BINARY").unwrap_or("wildgate".into()).into());
        let started = wildgate_control::Network::start(options).await?;
        let attached = Self::attach(started.get_data_dir())?;
        Ok(Self { started: Some(started), ..attached })
    }

    /// Uses the network that runs in `data_dir`, and leaves it running.
    pub fn attach(data_dir: &Path) -> Result<Self, Error> {
        let descriptor = NetworkDescriptor::read_running(data_dir)?;
        let mut client = Client::new(&descriptor.gateway_url)?;
        if let Some(token) = &descriptor.write_token {
            client = client.with_token(token);
        }
        let control = ControlClient::new(&descriptor)?;
        Ok(Self { client, control, data_dir: data_dir.to_owned(), descriptor, started: None })
    }

    /// Uses the network of the enclosing `wildgate run`.
    pub fn attach_from_environment() -> Result<Self, Error> {
        let data_dir = env::var_os("WILDGATE_DATA_DIR")
            .context("WILDGATE_DATA_DIR is not set; `wildgate run -- COMMAND` sets it")?;
        Self::attach(Path::new(&data_dir))
    }

    /// A client of the first gateway.
    pub fn get_client(&self) -> &Client {
        &self.client
    }

    pub fn get_control(&self) -> &ControlClient {
        &self.control
    }

    pub fn get_data_dir(&self) -> &Path {
        &self.data_dir
    }

    /// `network.json` as it was when this handle was created.
    pub fn get_descriptor(&self) -> &NetworkDescriptor {
        &self.descriptor
    }

    /// Returns once `fault` is in force. It ends when the guard is ended or dropped.
    pub async fn inject_fault(&self, fault: &Fault) -> Result<FaultGuard, Error> {
        let id = self.control.start_fault(fault).await?;
        Ok(FaultGuard { control: self.control.clone(), id: Some(id) })
    }

    /// Runs `body` while `fault` is in force.
    pub async fn run_with_fault<T>(&self, fault: &Fault, body: impl AsyncFnOnce() -> T) -> Result<T, Error> {
        let guard = self.inject_fault(fault).await?;
        let value = body().await;
        guard.end_fault().await?;
        Ok(value)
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
        Ok(self.control.end_fault(id).await?)
    }
}

impl Drop for FaultGuard {
    /// Blocks, so that a failed test leaves no fault for the next one. The caller's runtime cannot be
    /// blocked on from inside, hence the thread.
    fn drop(&mut self) {
        let Some(id) = self.id.take() else { return };
        let control = self.control.clone();
        let thread = std::thread::spawn(move || {
            tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(control.end_fault(id))
        });
        if let Ok(Err(error)) = thread.join() {
            tracing::warn!("cannot end fault {id}: {error:#}");
        }
    }
}
