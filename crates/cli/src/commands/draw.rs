//! `wildgate draw`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ArgGroup;
use wildgate_scenario::parse_duration;
use wildgate_sdk::{
    Client, Draw, DrawKind, Position, Record, Round, WriteIdentity, generate_idempotency_key,
};

use crate::gateway_arguments::GatewayArguments;
use crate::output::OutputArguments;

const MIN_RECEIPT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(group = ArgGroup::new("draw").required(true).args(["position", "shuffle", "min", "weights"]))]
pub struct Arguments {
    /// Replay the draw that is saved at this position
    #[arg(conflicts_with_all = ["max", "count", "id", "kind", "key", "data", "idempotency_key", "round"])]
    position: Option<u64>,
    /// Draw distinct values from 0 to SIZE - 1
    #[arg(long, value_name = "SIZE", conflicts_with = "max")]
    shuffle: Option<u64>,
    /// Draw independent integers from --min to --max, both inclusive
    #[arg(long, requires = "max", allow_negative_numbers = true)]
    min: Option<i64>,
    /// The largest integer
    #[arg(long, requires = "min", allow_negative_numbers = true)]
    max: Option<i64>,
    /// Draw indexes into this list, with replacement, each in proportion to its weight
    #[arg(long, value_delimiter = ',', value_name = "N,...", conflicts_with = "max")]
    weights: Option<Vec<u64>>,
    /// The number of values
    #[arg(long, default_value_t = 1, value_name = "N")]
    count: u32,
    /// The draw's id [default: the idempotency key]
    #[arg(long)]
    id: Option<String>,
    /// The record's kind
    #[arg(long, default_value = "card_draw")]
    kind: String,
    /// The record's key
    #[arg(long)]
    key: Option<String>,
    /// The record's data
    #[arg(long, default_value = "{}", value_name = "JSON")]
    data: String,
    /// Repeating the command with this key gives the first draw, not a second [default: random]
    #[arg(long, value_name = "KEY")]
    idempotency_key: Option<String>,
    /// The round of an earlier attempt whose result is unknown; if it is due, the draw is saved as late
    #[arg(long, requires = "idempotency_key", value_name = "N")]
    round: Option<u64>,
    /// How long to wait for the receipt, and then for the outcome
    #[arg(long, default_value = "60s", value_parser = parse_duration, value_name = "D")]
    wait: Duration,
    #[command(flatten)]
    gateway: GatewayArguments,
    #[command(flatten)]
    output: OutputArguments,
}

pub async fn run_draw(arguments: Arguments) -> Result<ExitCode> {
    let client = arguments.gateway.connect_client().await?;
    let position = match arguments.position {
        Some(position) => Position(position),
        None => submit_draw(&client, &arguments).await?,
    };
    let draw = client.wait_for_draw(position, arguments.wait).await;
    let draw = draw.with_context(|| format!("no outcome from `wildgate draw {position}`"))?;
    arguments.output.print_result(&draw, format_draw(&draw))
}

async fn submit_draw(client: &Client, arguments: &Arguments) -> Result<Position> {
    let integers = arguments.min.zip(arguments.max).map(|(min, max)| DrawKind::Integers { min, max });
    let kind = arguments.shuffle.map(|size| DrawKind::Shuffle { size }).or(integers);
    let kind = kind.or_else(|| arguments.weights.clone().map(|weights| DrawKind::Weighted { weights }));
    let kind = kind.context("expected --shuffle, --weights, or --min and --max")?;
    let data = serde_json::from_str(&arguments.data)
        .with_context(|| format!("--data is {:?}; expected JSON", arguments.data))?;
    let record = Record { kind: arguments.kind.clone(), key: arguments.key.clone(), data, draw: None };
    let identity = WriteIdentity {
        idempotency_key: arguments.idempotency_key.clone().unwrap_or_else(generate_idempotency_key),
        round: arguments.round.map(Round),
    };
    let id = arguments.id.as_ref().unwrap_or(&identity.idempotency_key);
    // `--wait 0s` asks only whether the outcome is ready, and must still save the draw.
    let client = client.clone().with_retry_timeout(arguments.wait.max(MIN_RECEIPT_TIMEOUT));
    client.submit_draw(record, id, kind, arguments.count, &identity).await.map_err(|error| {
        describe_retry(if arguments.idempotency_key.is_some() { error } else { error.resolve_new_draw() })
    })
}

fn describe_retry(error: wildgate_sdk::Error) -> anyhow::Error {
    let Some(WriteIdentity { idempotency_key, round }) =
        error.get_unresolved_write().filter(|_| !error.is_retry_window_expired())
    else {
        return error.into();
    };
    let key = shlex::try_quote(idempotency_key).unwrap_or_default();
    let round = round.map(|round| format!(" --round {round}")).unwrap_or_default();
    let hint = format!("no receipt for the draw; repeat the command with `--idempotency-key={key}{round}`");
    anyhow::Error::from(error).context(hint)
}

fn format_draw(draw: &Draw) -> String {
    let values: Vec<_> = draw.outcome.iter().flatten().map(i64::to_string).collect();
    let forced = if draw.forced { ", forced" } else { "" };
    let late = match (draw.late, draw.late_unproven) {
        (true, _) => ", saved late",
        (false, true) => ", not proven timely",
        (false, false) => "",
    };
    format!("{} (position {}, round {}{late}{forced})", values.join(" "), draw.position, draw.round)
}
