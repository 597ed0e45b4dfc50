//! Turns a `Fault` back into its fields. A field that has its default value is left out.

use std::time::Duration;

use wildgate_directives::{
    ExpiryMode, LossMode, RequestAction, RequestFilter, RequestLimit, TruncationTarget,
};
use wildgate_directory::role::Role;

use super::parsing::{
    DEFAULT_EVENT_COUNT, DEFAULT_PAGE_LIMIT, DEFAULT_READ_LAG, DEFAULT_RECEIPT_DELAY, DEFAULT_REFUSAL_STATUS,
    DEFAULT_RETRY_AFTER_S, DEFAULT_SAVE_DELAY,
};
use super::{Disk, DurationOrigin, Effect, Fault, FaultFields};

fn omit_default<T: PartialEq>(value: T, default: T) -> Option<T> {
    (value != default).then_some(value)
}

impl From<Fault> for FaultFields {
    fn from(fault: Fault) -> Self {
        let mut fields = Self {
            fault_type: fault.get_type(),
            at: fault.at,
            at_write: fault.at_write,
            every: fault.every,
            duration: fault.duration,
            duration_from: omit_default(fault.duration_from, DurationOrigin::Start),
            ..Self::default()
        };
        match fault.get_target_role() {
            Role::Validator => fields.validators = Some(fault.selector),
            Role::Gateway => fields.gateways = Some(fault.selector),
            Role::Operator => fields.operators = Some(fault.selector),
        }
        fields.set_effect(fault.effect);
        fields
    }
}

impl FaultFields {
    fn set_effect(&mut self, effect: Effect) {
        match effect {
            Effect::Hostile { behaviors, censored_key } => {
                self.behaviors = behaviors;
                self.censored_key = censored_key;
            }
            Effect::Crash { disk } | Effect::GatewayCrash { disk } => {
                self.disk = omit_default(disk, Disk::Keep)
            }
            Effect::Pause => {}
            Effect::Partition { one_way } => self.one_way = omit_default(one_way, false),
            Effect::Delay(delay) | Effect::BeaconDelay(delay) => {
                self.delay = Some(delay.delay.into());
                self.jitter = omit_default(delay.jitter, Duration::ZERO).map(Into::into);
            }
            Effect::BeaconStall { release_backlog } => {
                self.release_backlog = omit_default(release_backlog, true)
            }
            Effect::BeaconDrift { offset, drift_ms_per_s } => {
                self.offset = Some(offset);
                self.drift_ms_per_s = omit_default(drift_ms_per_s, 0.0);
            }
            Effect::BeaconEquivocation { colluding } => self.colluding = omit_default(colluding, false),
            Effect::Request { action, filter, is_optional } => {
                self.set_action(action);
                self.set_filter(filter);
                self.optional = omit_default(is_optional, false);
            }
        }
    }

    fn set_action(&mut self, action: RequestAction) {
        match action {
            RequestAction::LoseResponse { mode, retry_window, retry_status } => {
                self.status = retry_status;
                self.mode = omit_default(mode, LossMode::default()).map(Into::into);
                self.retry_window = omit_default(retry_window, Duration::ZERO).map(Into::into);
            }
            RequestAction::RefuseWrite { status, retry_after_s, retry_window } => {
                self.status = omit_default(status, DEFAULT_REFUSAL_STATUS);
                self.set_retry_after(retry_after_s);
                self.retry_window = omit_default(retry_window, Duration::ZERO).map(Into::into);
            }
            RequestAction::HoldWrite { delay } | RequestAction::WithholdRound { delay } => {
                self.delay = delay.map(Into::into);
            }
            RequestAction::BreakStream { after_events, wait_for_event } => {
                self.wait_for_event = omit_default(wait_for_event, false);
                self.after_events = omit_default(after_events, DEFAULT_EVENT_COUNT);
            }
            RequestAction::ExpireRound { mode } => {
                self.mode = omit_default(mode, ExpiryMode::default()).map(Into::into)
            }
            RequestAction::RefuseRead { retry_after_s } => self.set_retry_after(retry_after_s),
            RequestAction::ShortenPage { limit } => self.limit = omit_default(limit, DEFAULT_PAGE_LIMIT),
            RequestAction::SaveLate { delay } => {
                self.delay = omit_default(delay, DEFAULT_SAVE_DELAY).map(Into::into)
            }
            RequestAction::DelayReceipt { delay } => {
                self.delay = omit_default(delay, DEFAULT_RECEIPT_DELAY).map(Into::into)
            }
            RequestAction::TruncateResponse { target, after_events } => {
                self.mode = omit_default(target, TruncationTarget::default()).map(Into::into);
                self.after_events = omit_default(after_events, 0);
            }
            RequestAction::StallStream { delay, after_events } => {
                self.delay = delay.map(Into::into);
                self.after_events = omit_default(after_events, 0);
            }
            RequestAction::LagReads { delay } => {
                self.delay = omit_default(delay, DEFAULT_READ_LAG).map(Into::into)
            }
            RequestAction::LeakRound | RequestAction::SplitEvent | RequestAction::DropRequest => {}
        }
    }

    fn set_retry_after(&mut self, retry_after_s: u32) {
        let seconds = omit_default(retry_after_s, DEFAULT_RETRY_AFTER_S);
        self.retry_after = seconds.map(|seconds| Duration::from_secs(seconds.into()).into());
    }

    fn set_filter(&mut self, filter: RequestFilter) {
        self.kind = filter.kind;
        self.key = filter.key;
        self.client = filter.client;
        self.has_draw = filter.has_draw;
        self.skip = omit_default(filter.skip, 0);
        self.per_key = omit_default(filter.per_key, false);
        self.once_per_kind = omit_default(filter.once_per_kind, false);
        match filter.limit {
            Some(RequestLimit::Count(count)) => self.count = Some(count),
            Some(RequestLimit::Probability(probability)) => self.probability = Some(probability),
            None => {}
        }
    }
}
