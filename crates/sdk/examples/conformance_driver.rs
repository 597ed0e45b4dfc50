//! The Rust SDK's driver of the cases in `tests/conformance`.

use std::io::stdin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use serde::Deserialize;
use serde_json::{Value, json};
use wildgate_sdk::{Client, DrawKind, Error, Position, Record, RecordFilter, Round, WriteIdentity};

/// That of the other SDKs in descending order.
const FIRST_PAGE_LIMIT: usize = 10;

#[derive(Deserialize)]
struct Options {
    url: String,
    gateway_urls: Vec<String>,
    timeout_ms: u64,
    token: Option<String>,
    instance_id: Option<String>,
    name: Option<String>,
}

#[derive(Deserialize)]
struct CaseRecord {
    kind: String,
    key: Option<String>,
    data: Value,
}

#[derive(Default, Deserialize)]
struct Shuffle {
    size: u64,
    count: u32,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Call {
    method: String,
    records: Vec<CaseRecord>,
    idempotency_key: Option<String>,
    allow_late: bool,
    operation: Option<String>,
    draw_id: String,
    parameters: Shuffle,
    round: Option<Round>,
    position: Position,
    from_position: Option<Position>,
    order: String,
    key: Option<String>,
    key_prefix: Option<String>,
    kind: Option<String>,
    record_count: usize,
}

fn create_client(options: &Options) -> Result<Client> {
    let mut client = Client::new(&options.url)?
        .with_gateway_urls(&options.gateway_urls)?
        .with_retry_timeout(Duration::from_millis(options.timeout_ms));
    client = options.token.iter().fold(client, |client, token| client.with_token(token));
    client = options.instance_id.iter().fold(client, |client, id| client.with_instance_id(id));
    Ok(options.name.iter().fold(client, |client, name| client.with_name(name)))
}

async fn submit_draw(client: &Client, record: Record, call: &Call) -> Result<Value, Error> {
    let (kind, count) = (DrawKind::Shuffle { size: call.parameters.size }, call.parameters.count);
    let Some(idempotency_key) = call.idempotency_key.clone() else {
        return Ok(json!({"position": client.request_draw(record, &call.draw_id, kind, count).await?}));
    };
    let identity = WriteIdentity { idempotency_key, round: call.round };
    let mut rounds = Vec::new();
    let store_round = |round| {
        rounds.push(round);
        async { Ok(()) }
    };
    let position =
        client.submit_draw_with_callback(record, &call.draw_id, kind, count, &identity, store_round).await?;
    Ok(json!({"position": position, "rounds": rounds}))
}

async fn follow_records(client: &Client, call: &Call) -> Result<Value, Error> {
    let mut stream = client.follow_records(call.from_position.unwrap_or_default());
    let mut records = Vec::new();
    while records.len() < call.record_count {
        records.push(stream.read_record().await?);
    }
    Ok(json!(records))
}

async fn run_call(client: &Client, call: &Call) -> Result<Value, Error> {
    let client = client.select_records(RecordFilter { key: call.key.as_deref(), kind: call.kind.as_deref() });
    let client = call.key_prefix.iter().fold(client, |client, prefix| client.select_key_prefix(prefix));
    let client = &call.operation.iter().fold(client, |client, name| client.select_operation(name));
    let mut records = Vec::new();
    for CaseRecord { kind, key, data } in &call.records {
        records.push(key.iter().fold(Record::new(kind, data)?, Record::with_key));
    }
    Ok(match (call.method.as_str(), &call.idempotency_key) {
        ("submit_records", None) => json!(client.submit_records(&records).await?),
        ("submit_records", Some(key)) if call.allow_late => {
            json!(client.resend_records(key, &records).await?)
        }
        ("submit_records", Some(key)) => json!(client.submit_records_with_key(key, &records).await?),
        ("submit_in_batches", None) => json!(client.submit_in_batches(records).await?),
        ("submit_in_batches", Some(key)) => json!(client.submit_in_batches_with_key(key, records).await?),
        ("submit_draw", _) => submit_draw(client, records.remove(0), call).await?,
        ("get_draw", _) => json!(client.get_draw(call.position).await?),
        ("wait_for_draw", _) => json!(client.wait_for_draw(call.position, Duration::from_secs(60)).await?),
        ("read_records", _) if call.order == "desc" => {
            json!(client.read_records_descending(call.from_position, FIRST_PAGE_LIMIT).await?)
        }
        ("read_draws", _) if call.order == "desc" => {
            json!(client.read_draws_descending(call.from_position, FIRST_PAGE_LIMIT).await?)
        }
        ("follow_records", _) => follow_records(client, call).await?,
        (method, _) => return Err(anyhow!("the driver has no method {method}").into()),
    })
}

fn describe_error(error: Error) -> Value {
    let mut description = match (&error, error.get_unresolved_write()) {
        (_, Some(WriteIdentity { idempotency_key, round })) => {
            json!({"type": "unknown_outcome", "idempotency_key": idempotency_key, "round": round})
        }
        (Error::PartialWrite { saved_count, .. }, _) => {
            json!({"type": "partial_write", "saved_count": saved_count})
        }
        (Error::Problem(problem), _) => {
            json!({"type": "api", "status": problem.status, "code": problem.code, "first_position": problem.get_first_position()})
        }
        (Error::RetryTimeout { .. }, _) => json!({"type": "timeout"}),
        _ => json!({"type": "other"}),
    };
    description["message"] = json!(format!("{:#}", anyhow::Error::from(error)));
    description
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut lines = stdin().lines();
    let client = create_client(&serde_json::from_str(&lines.next().context("the options are missing")??)?)?;
    for line in lines {
        match run_call(&client, &serde_json::from_str(&line?)?).await {
            Ok(result) => println!("{}", json!({"result": result})),
            Err(error) => println!("{}", json!({"error": describe_error(error)})),
        }
    }
    Ok(())
}
