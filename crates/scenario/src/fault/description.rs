//! Phrases that name a fault in logs, statuses and reports.

use std::time::Duration;

use wildgate_directives::{RequestAction, RequestFilter, RequestLimit};

use super::{Disk, Effect, Fault, Mode, Selector};
use crate::input::TimeSpan;

impl Fault {
    /// A phrase such as `crash (wipe)`.
    pub fn describe_effect(&self) -> String {
        let mut details = list_details(&self.effect);
        details.extend(self.at_write.map(|number| format!("at_write {number}")));
        let details = if details.is_empty() { String::new() } else { format!(" ({})", details.join(", ")) };
        format!("{}{details}", self.get_type())
    }

    /// A phrase such as `crash (wipe) on validators 3, 7`.
    pub fn describe_on(&self, selector: &Selector) -> String {
        let role = self.get_target_role();
        let targets = match selector {
            Selector::Indexes(indexes) => {
                format!("{role}s {}", indexes.iter().map(u16::to_string).collect::<Vec<_>>().join(", "))
            }
            Selector::Count(count) => format!("{count} {role}s"),
            Selector::Leader => "the leader".into(),
            Selector::All => format!("all {role}s"),
        };
        format!("{} on {targets}", self.describe_effect())
    }
}

/// A `span` of zero is left out if the fault has a `variation`.
fn list_time_details(span: TimeSpan, variation: Option<String>) -> Vec<String> {
    let span = (span.milliseconds != 0 || variation.is_none()).then(|| span.to_string());
    span.into_iter().chain(variation).collect()
}

fn list_details(effect: &Effect) -> Vec<String> {
    match effect {
        Effect::Hostile { behaviors, censored_key } => {
            let key = censored_key.iter().map(|key| format!("censored_key {key:?}"));
            behaviors.iter().map(ToString::to_string).chain(key).collect()
        }
        Effect::Crash { disk } | Effect::GatewayCrash { disk } if *disk != Disk::Keep => {
            vec![disk.to_string()]
        }
        Effect::Partition { one_way: true } => vec!["one_way".into()],
        Effect::Delay(delay) | Effect::BeaconDelay(delay) => {
            let jitter =
                (!delay.jitter.is_zero()).then(|| format!("jitter {}", TimeSpan::from(delay.jitter)));
            list_time_details(delay.delay.into(), jitter)
        }
        Effect::BeaconDrift { offset, drift_ms_per_s: drift } => {
            list_time_details(*offset, (*drift != 0.0).then(|| format!("drift {drift} ms/s")))
        }
        Effect::BeaconStall { release_backlog: false } => vec!["no backlog".into()],
        Effect::BeaconEquivocation { colluding: true } => vec!["colluding".into()],
        Effect::Request { action, filter, .. } => {
            describe_action(*action).into_iter().chain(describe_filter(filter)).collect()
        }
        _ => Vec::new(),
    }
}

fn describe_action(action: RequestAction) -> Option<String> {
    let add_window = |answer: String, retry_window: Duration| match retry_window.is_zero() {
        true => answer,
        false => format!("{answer} for {}", TimeSpan::from(retry_window)),
    };
    match action {
        RequestAction::LoseResponse { mode, retry_window, retry_status } => {
            let refusal = retry_status.map(|status| format!(", then {status}")).unwrap_or_default();
            Some(add_window(Mode::from(mode).to_string(), retry_window) + &refusal)
        }
        RequestAction::RefuseWrite { status, retry_window, .. } => {
            Some(add_window(status.to_string(), retry_window))
        }
        RequestAction::HoldWrite { delay }
        | RequestAction::WithholdRound { delay }
        | RequestAction::StallStream { delay, .. } => delay.map(|delay| TimeSpan::from(delay).to_string()),
        RequestAction::BreakStream { after_events, .. } => Some(format!("after_events {after_events}")),
        RequestAction::ExpireRound { mode } => Some(Mode::from(mode).to_string()),
        RequestAction::ShortenPage { limit } => Some(format!("limit {limit}")),
        RequestAction::SaveLate { delay }
        | RequestAction::DelayReceipt { delay }
        | RequestAction::LagReads { delay } => Some(TimeSpan::from(delay).to_string()),
        RequestAction::TruncateResponse { target, .. } => Some(Mode::from(target).to_string()),
        RequestAction::DropRequest
        | RequestAction::LeakRound
        | RequestAction::RefuseRead { .. }
        | RequestAction::SplitEvent => None,
    }
}

fn describe_filter(filter: &RequestFilter) -> impl Iterator<Item = String> {
    let details = [
        filter.kind.as_ref().map(|kind| format!("kind {kind:?}")),
        filter.key.as_ref().map(|key| format!("key {key:?}")),
        filter.client.as_ref().map(|client| format!("client {client:?}")),
        filter.has_draw.map(|has_draw| format!("has_draw {has_draw}")),
        filter.once_per_kind.then(|| "once per kind".to_owned()),
        (filter.skip > 0).then(|| format!("skip {}", filter.skip)),
        filter.limit.map(|limit| match limit {
            RequestLimit::Count(count) => format!("count {count}"),
            RequestLimit::Probability(probability) => format!("probability {probability}"),
        }),
        filter.per_key.then(|| "per key".to_owned()),
    ];
    details.into_iter().flatten()
}
