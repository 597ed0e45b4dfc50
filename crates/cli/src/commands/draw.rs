//! `wildgate draw`.

use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::ArgGroup;
use serde_json::value::RawValue;
use wildgate_control::parse_duration;
use wildgate_sdk::{Client, Draw, DrawKind, Position, Record, generate_idempotency_key};

use crate::gateway_arguments::GatewayArguments;
use crate::output::OutputArguments;

#[derive(clap::Args)]
#[command(group = ArgGroup::new("draw").required(true).args(["position", "shuffle", "min"]))]
pub struct Arguments {
    /// Replay the draw that is saved at this position
    #[arg(conflicts_with_all = ["max", "count", "id", "kind", "key", "data"])]
    position: Option<u64>,
    /// Draw distinct values from 0 to SIZE - 1
    #[arg(long, value_name = "SIZE", conflicts_with = "max")]
    shuffle: Option<u64>,
    /// Draw independent integers from --min to --max, both inclusive
    #[arg(long, requires = "max", allow_negative_numbers = true)]
    min: Option<i64>,
    #[arg(long, requires = "min", allow_negative_numbers = true)]
    max: Option<i64>,
    /// The number of values
    #[arg(long, default_value_t = 1, value_name = "N")]
    count: u32,
    /// The draw's id [default: random]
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
    /// How long to wait for the outcome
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
        None => request_draw(&client, &arguments).await?,
    };
    let draw = client.wait_for_draw(position, arguments.wait).await;
    let draw = draw.with_context(|| format!("no outcome from `wildgate draw {position}`"))?;
    arguments.output.print_result(&draw, format_draw(&draw))
}

async fn request_draw(client: &Client, arguments: &Arguments) -> Result<Position> {
    let integers = arguments.min.zip(arguments.max).map(|(min, max)| DrawKind::Integers { min, max });
    let kind = arguments.shuffle.map(|size| DrawKind::Shuffle { size }).or(integers);
    let kind = kind.context("expected --shuffle, or --min and --max")?;
    let data = RawValue::from_string(arguments.data.clone())
        .with_context(|| format!("--data is {:?}; expected JSON", arguments.data))?;
    let record = Record { kind: arguments.kind.clone(), key: arguments.key.clone(), data, draw: None };
    let id = arguments.id.clone().unwrap_or_else(generate_idempotency_key);
    Ok(client.request_draw(record, &id, kind, arguments.count).await?)
}

fn format_draw(draw: &Draw) -> String {
    let values: Vec<_> = draw.outcome.iter().flatten().map(i64::to_string).collect();
    let late = if draw.late { ", saved late" } else { "" };
    format!("{} (position {}, round {}{late})", values.join(" "), draw.position, draw.round)
}
