//! Runs `wildgate join` on a Nomad cluster: one batch job per network, with one `raw_exec` task per machine.

use std::net::{IpAddr, UdpSocket};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use reqwest::{Method, StatusCode, Url};
use serde_json::{Value, json};
use wildgate_control::Role;
use wildgate_control::launcher::LaunchRequest;
use wildgate_control::rendezvous::{JOIN_TOKEN_VARIABLE, RendezvousAddress};
use wildgate_types::ByteArray;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// Lets the scheduler give the clients of a withdrawn job to an earlier one.
const RESUBMISSION_DELAY: Duration = Duration::from_secs(2);
const JOB_PREFIX: &str = "wildgate-";
const GROUP_NAME: &str = "machines";
const TASK_NAME: &str = "join";
const BASE_CPU_MHZ: u32 = 500;
const CPU_MHZ_PER_VALIDATOR: u32 = 50;
/// Any task may get a gateway.
const BASE_MEMORY_MIB: u32 = 1_024;
const MEMORY_MIB_PER_VALIDATOR: u32 = 32;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

pub(crate) struct NomadJob {
    http: reqwest::Client,
    /// `NOMAD_ADDR`. It may have a password, so a message may name only its origin.
    url: Url,
    id: String,
    join_token: String,
    /// Whether the cluster may have the job.
    may_exist: bool,
}

fn read_variable(name: &str) -> Option<String> {
    std::env::var(name).ok().map(|value| value.trim().to_owned()).filter(|value| !value.is_empty())
}

fn generate_job_id() -> String {
    format!("{JOB_PREFIX}{}", ByteArray::<8>(rand::random()))
}

/// The other values of `ClientStatus` are `pending`, `running` and, on a disconnected client, `unknown`.
fn has_ended(allocation: &Value) -> bool {
    ["complete", "failed", "lost"].iter().any(|status| allocation["ClientStatus"] == *status)
}

fn describe_allocation(allocation: &Value) -> String {
    let events = allocation["TaskStates"][TASK_NAME]["Events"].as_array().into_iter().flatten();
    let mut failures = events.filter(|event| {
        ["Driver Failure", "Setup Failure", "Terminated"].iter().any(|name| event["Type"] == *name)
    });
    let causes = [
        &allocation["DesiredDescription"],
        failures.next_back().map_or(&Value::Null, |event| &event["DisplayMessage"]),
        &allocation["ClientDescription"],
    ];
    let cause = causes.into_iter().filter_map(Value::as_str).find(|cause| !cause.is_empty());
    let state = match allocation["ClientStatus"].as_str().unwrap_or("unknown") {
        "failed" => "has failed".to_owned(),
        status => format!("has the status {status}"),
    };
    format!(
        "the Nomad task on client {} {state}: {}",
        allocation["NodeName"],
        cause.unwrap_or("no cause is known")
    )
}

impl NomadJob {
    pub fn new(join_token: String) -> Result<Self> {
        let address = read_variable("NOMAD_ADDR")
            .context("--launcher nomad needs NOMAD_ADDR, such as http://nomad:4646")?;
        // Requests would omit a path. An unescaped `/`, `?` or `#` in a password would make its start the host or the port.
        let ends_at_port = |url: &Url| url.path() == "/" && url.query().or(url.fragment()).is_none();
        let url = Url::parse(&address).ok().filter(|url| url.scheme() == "http" && ends_at_port(url));
        let url = url.context(
            "NOMAD_ADDR is invalid; expected http://HOST:PORT without a path, or http://USER:PASSWORD@HOST:PORT with percent-encoding",
        )?;
        let http = wildgate_node::build_http_client().timeout(REQUEST_TIMEOUT).build()?;
        Ok(Self { http, url, id: generate_job_id(), join_token, may_exist: false })
    }

    pub fn get_id(&self) -> &str {
        &self.id
    }

    /// This machine's address on the route to the cluster. No packet is sent.
    pub async fn find_local_address(&self) -> Result<IpAddr> {
        let host = self.url.host_str().expect("an HTTP URL has a host");
        let addresses = wildgate_directives::resolve_host(host).await?;
        let find_address = |address: &IpAddr| {
            let socket = UdpSocket::bind(if address.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
            socket.connect((*address, self.url.port_or_known_default()?)).ok()?;
            Some(socket.local_addr().ok()?.ip())
        };
        addresses
            .iter()
            .find_map(find_address)
            .with_context(|| format!("NOMAD_ADDR has the unreachable host {host}"))
    }

    async fn call_api(&self, method: Method, path: &str, body: Option<Value>) -> Result<Value> {
        let mut request = self.http.request(method, self.url.join(path)?);
        for (parameter, name) in [("namespace", "NOMAD_NAMESPACE"), ("region", "NOMAD_REGION")] {
            request = request.query(&read_variable(name).map(|value| [(parameter, value)]));
        }
        if let Some(token) = read_variable("NOMAD_TOKEN") {
            request = request.header("X-Nomad-Token", token);
        }
        if let Some(body) = body {
            request = request.json(&body);
        }
        let response = request.send().await.map_err(reqwest::Error::without_url)?;
        let status = response.status();
        ensure!(
            status.is_success(),
            ErrorResponse { status, text: response.text().await?.trim().to_owned() }
        );
        Ok(response.json().await?)
    }

    fn create_task(
        &self,
        request: &LaunchRequest,
        address: &RendezvousAddress,
        join_timeout: Duration,
    ) -> Result<Value> {
        let options = &request.machines;
        let validator_count = u32::from(request.scenario.get_node_count(Role::Validator));
        let validator_count = validator_count.div_ceil(options.split_machine_count().0.try_into()?);
        // A task's data ends with its job, so that of a lasting network must not end with the rendezvous.
        let orphan_timeout = if request.outlives_rendezvous { "87600h" } else { "1m" };
        let arguments = [
            "join",
            &format!("--rendezvous={address}"),
            "--host=${attr.unique.network.ip-address}",
            "--data-dir=${NOMAD_TASK_DIR}/data",
            &format!("--join-timeout={}ms", join_timeout.as_millis()),
            &format!("--orphan-timeout={orphan_timeout}"),
        ];
        Ok(json!({
            "Name": TASK_NAME,
            "Driver": "raw_exec",
            "Config": {"command": options.task_binary.clone().map_or_else(std::env::current_exe, Ok)?, "args": arguments},
            "Env": {JOIN_TOKEN_VARIABLE: self.join_token},
            "Resources": {
                "CPU": options.task_cpu_mhz.unwrap_or(BASE_CPU_MHZ + CPU_MHZ_PER_VALIDATOR * validator_count),
                "MemoryMB": options.task_memory_mib.unwrap_or(BASE_MEMORY_MIB + MEMORY_MIB_PER_VALIDATOR * validator_count),
            },
        }))
    }

    pub async fn submit_job(
        &mut self,
        request: &LaunchRequest,
        address: &RendezvousAddress,
        join_timeout: Duration,
    ) -> Result<()> {
        let group = json!({
            "Name": GROUP_NAME,
            "Count": request.machines.machine_count,
            "Tasks": [self.create_task(request, address, join_timeout)?],
            // `join` exits with 0 when the network ends, so only a failed task restarts, with its directory.
            "RestartPolicy": {"Attempts": 3, "Interval": 3_600 * NANOSECONDS_PER_SECOND, "Delay": NANOSECONDS_PER_SECOND, "Mode": "fail"},
            // A machine cannot move to another address, so a task waits for the return of its client.
            "ReschedulePolicy": {"Attempts": 0, "Unlimited": false},
            "Disconnect": {"LostAfter": 3_600 * NANOSECONDS_PER_SECOND, "Replace": false},
        });
        let job = json!({
            "ID": self.id,
            "Type": "batch",
            "Datacenters": ["*"],
            "Constraints": [{"Operand": "distinct_hosts", "RTarget": "true"}],
            "TaskGroups": [group],
        });
        self.may_exist = true;
        let result = self.call_api(Method::POST, "/v1/jobs", Some(json!({"Job": job}))).await;
        // A server error can follow the registration, as when a proxy times out.
        let is_undelivered = |error: &anyhow::Error| {
            error.downcast_ref().is_some_and(|response: &ErrorResponse| response.status.is_client_error())
                || error.downcast_ref().is_some_and(reqwest::Error::is_connect)
        };
        self.may_exist = !result.as_ref().is_err_and(is_undelivered);
        result.map(drop).with_context(|| {
            format!("cannot submit a job to Nomad at {}", self.url.origin().ascii_serialization())
        })
    }

    /// Empty if the cluster does not answer.
    async fn list_objects(&self, kind: &str) -> Vec<Value> {
        match self.call_api(Method::GET, &format!("/v1/job/{}/{kind}", self.id), None).await {
            Ok(Value::Array(objects)) => objects,
            _ => Vec::new(),
        }
    }

    /// Returns once the job cannot have all its tasks. Nomad replaces only a task that it has stopped itself.
    pub async fn wait_for_failure(&self) -> anyhow::Error {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let allocations = self.list_objects("allocations").await;
            let is_final = |allocation: &&Value| {
                allocation["ClientStatus"] == "failed"
                    || (allocation["ClientStatus"] == "complete" && allocation["DesiredStatus"] == "run")
            };
            if let Some(allocation) = allocations.iter().find(is_final) {
                return anyhow!(describe_allocation(allocation));
            }
            let job = self.call_api(Method::GET, &format!("/v1/job/{}", self.id), None).await;
            let is_purged = |error: anyhow::Error| {
                error
                    .downcast_ref()
                    .is_some_and(|response: &ErrorResponse| response.status == StatusCode::NOT_FOUND)
            };
            if job.map_or_else(is_purged, |job| job["Stop"] == true) {
                return anyhow!("the Nomad job {} was stopped", self.id);
            }
        }
    }

    /// Returns the id of an earlier launch's job, once that lacks clients while this one has only some of its own.
    pub async fn wait_for_earlier_competitor(&self) -> String {
        loop {
            tokio::time::sleep(POLL_INTERVAL).await;
            let path = format!("/v1/jobs?prefix={JOB_PREFIX}");
            let Ok(Value::Array(mut jobs)) = self.call_api(Method::GET, &path, None).await else { continue };
            let count_tasks =
                |job: &Value, state| job["JobSummary"]["Summary"][GROUP_NAME][state].as_u64().unwrap_or(0);
            jobs.retain(|job| job["Stop"] != true && count_tasks(job, "Queued") > 0);
            jobs.sort_by_key(|job| job["CreateIndex"].as_u64());
            let is_partly_placed = |job: &Value| {
                job["ID"] == *self.id && count_tasks(job, "Starting") + count_tasks(job, "Running") > 0
            };
            if jobs.iter().skip(1).any(is_partly_placed) {
                return jobs[0]["ID"].as_str().unwrap_or_default().to_owned();
            }
        }
    }

    /// Returns once no task of the job can join any more. `submit_job` then submits a new one.
    pub async fn withdraw_job(&mut self) -> Result<()> {
        // A purge would hide the allocations before they have ended.
        let path = format!("/v1/job/{}", self.id);
        self.call_api(Method::DELETE, &path, None)
            .await
            .with_context(|| format!("cannot stop the Nomad job {}", self.id))?;
        loop {
            tokio::time::sleep(RESUBMISSION_DELAY).await;
            let allocations = self.call_api(Method::GET, &format!("{path}/allocations"), None).await;
            if matches!(allocations, Ok(Value::Array(allocations)) if allocations.iter().all(has_ended)) {
                break;
            }
        }
        self.remove_job().await?;
        (self.id, self.may_exist) = (generate_job_id(), false);
        Ok(())
    }

    /// Why tasks have not joined: the scheduler's cause, and the first task that was placed and does not run.
    pub async fn list_missing_task_causes(&self) -> Vec<String> {
        let allocations = self.list_objects("allocations").await;
        let allocation = allocations.iter().find(|allocation| allocation["ClientStatus"] != "running");
        self.describe_placement_failure()
            .await
            .into_iter()
            .chain(allocation.map(describe_allocation))
            .collect()
    }

    /// Why the scheduler has not placed all tasks; `None` if it has.
    async fn describe_placement_failure(&self) -> Option<String> {
        let evaluations = self.list_objects("evaluations").await;
        evaluations.iter().find(|evaluation| evaluation["Status"] == "blocked")?;
        let failures = evaluations.iter().filter_map(|evaluation| {
            Some((
                evaluation["ModifyIndex"].as_u64()?,
                evaluation["FailedTGAllocs"].as_object()?.values().next()?,
            ))
        });
        let (_, metrics) = failures.max_by_key(|(index, _)| *index)?;
        let causes = [("ConstraintFiltered", "excluded by"), ("DimensionExhausted", "short of")]
            .into_iter()
            .flat_map(|(field, verb)| {
                metrics[field]
                    .as_object()
                    .into_iter()
                    .flatten()
                    .map(move |(name, count)| format!(", {count} {verb} {name}"))
            });
        Some(format!(
            "Nomad cannot place every task: of its clients, {} are ready{}",
            metrics["NodesInPool"],
            String::from_iter(causes)
        ))
    }

    pub async fn remove_job(&self) -> Result<()> {
        if self.may_exist {
            let result =
                self.call_api(Method::DELETE, &format!("/v1/job/{}?purge=true", self.id), None).await;
            result.with_context(|| format!("cannot remove the Nomad job {}", self.id))?;
        }
        Ok(())
    }
}

#[derive(Debug, thiserror::Error)]
#[error("status {status}: {text}")]
struct ErrorResponse {
    status: StatusCode,
    text: String,
}
