//! Turns `FaultFields` into a `Fault`, with every check that does not depend on the network.

use std::time::Duration;

use wildgate_directives::{
    Delay, ExpiryMode, LossMode, RequestAction, RequestFilter, RequestLimit, TruncationTarget,
};
use wildgate_directory::role::Role;
use wildgate_types::Behavior;

use super::{DurationOrigin, Effect, Fault, FaultFields, FaultType, Mode, Selector};
use crate::input::{FieldError, TimeSpan, check_field};

pub(super) const DEFAULT_REFUSAL_STATUS: u16 = 429;
pub(super) const DEFAULT_EVENT_COUNT: u64 = 1;
pub(super) const DEFAULT_PAGE_LIMIT: u64 = 1;
pub(super) const DEFAULT_RETRY_AFTER_S: u32 = 1;
pub(super) const DEFAULT_SAVE_DELAY: Duration = Duration::from_secs(2);
pub(super) const DEFAULT_RECEIPT_DELAY: Duration = Duration::from_millis(100);
pub(super) const DEFAULT_READ_LAG: Duration = Duration::from_secs(1);
const MIN_REPEAT_PERIOD: TimeSpan = TimeSpan::from_milliseconds(100);
const MAX_PATTERN_BYTES: usize = 1_024;
const MAX_DRIFT_MS_PER_S: f64 = 1e6;

impl TryFrom<FaultFields> for Fault {
    type Error = FieldError;

    fn try_from(fields: FaultFields) -> Result<Self, FieldError> {
        let fault_type = fields.fault_type;
        if let Some(field) = fields.find_foreign_field() {
            let allowed = fault_type.list_fields().join(", ");
            let problem = format!("does not apply to a `{fault_type}` fault, whose fields are: {allowed}");
            return Err(FieldError { field: field.to_owned(), problem });
        }
        if fault_type.get_target_role() == Role::Validator {
            fields.require_field("validators", fields.validators.is_some())?;
        }
        fields.check_times()?;
        fields.check_patterns()?;
        Ok(Self {
            effect: fields.parse_effect()?,
            selector: fields.validators.or(fields.gateways).or(fields.operators).unwrap_or(Selector::All),
            at: fields.at,
            at_write: fields.at_write,
            every: fields.every,
            duration: fields.duration,
            duration_from: fields.duration_from.unwrap_or_default(),
        })
    }
}

impl FaultFields {
    fn require_field(&self, field: &str, is_present: bool) -> Result<(), FieldError> {
        check_field!(is_present, field, "is required for a `{}` fault", self.fault_type);
        Ok(())
    }

    fn check_times(&self) -> Result<(), FieldError> {
        let zero = TimeSpan::default();
        for (field, span, minimum) in [
            ("at", self.at, zero),
            ("every", self.every, MIN_REPEAT_PERIOD),
            ("duration", self.duration, TimeSpan::from_milliseconds(1)),
            ("delay", self.delay, zero),
            ("jitter", self.jitter, zero),
            ("retry_window", self.retry_window, zero),
        ] {
            let span = span.unwrap_or(minimum);
            check_field!(span >= minimum, field, "is {span}; expected at least {minimum}");
        }
        if let Some(number) = self.at_write {
            check_field!(number > 0, "at_write", "is 0; expected at least 1");
            let is_single = self.at.is_none() && self.every.is_none() && self.duration_from.is_none();
            check_field!(is_single, "at_write", "excludes `at`, `every` and `duration_from`");
            check_field!(
                !self.fault_type.selects_requests(),
                "at_write",
                "applies to faults on nodes; use `skip` to select a request"
            );
        }
        if let Some(every) = self.every {
            let is_bounded = self.duration.is_some_and(|duration| duration <= every);
            check_field!(is_bounded, "every", "is {every}, which requires a `duration` of at most {every}");
        }
        if let Some(origin @ DurationOrigin::BeaconRequest) = self.duration_from {
            let is_single = self.duration.is_some() && self.at.is_none() && self.every.is_none();
            check_field!(
                is_single,
                "duration_from",
                "is `{origin}`, which requires a `duration` and no `at` or `every`"
            );
        }
        Ok(())
    }

    fn check_patterns(&self) -> Result<(), FieldError> {
        for (field, text) in [
            ("censored_key", &self.censored_key),
            ("kind", &self.kind),
            ("key", &self.key),
            ("client", &self.client),
        ] {
            let (length, limit) = (text.as_ref().map_or(0, String::len), MAX_PATTERN_BYTES);
            check_field!(length <= limit, field, "has {length} bytes; expected at most {limit}");
        }
        check_field!(self.kind.as_deref() != Some(""), "kind", "is empty; omit it to match every kind");
        Ok(())
    }

    fn parse_effect(&self) -> Result<Effect, FieldError> {
        let disk = self.disk.unwrap_or_default();
        let delay = self.delay.map(TimeSpan::to_duration);
        let retry_window = self.retry_window.unwrap_or_default().to_duration();
        let retry_after_s = self.parse_retry_after_s()?;
        let status = self.status.unwrap_or(DEFAULT_REFUSAL_STATUS);
        check_field!(matches!(status, 429 | 503), "status", "is {status}; expected 429 or 503");
        Ok(match self.fault_type {
            FaultType::Hostile => self.parse_hostility()?,
            FaultType::Crash => Effect::Crash { disk },
            FaultType::Pause => Effect::Pause,
            FaultType::Partition => Effect::Partition { one_way: self.one_way.unwrap_or(false) },
            FaultType::Delay => Effect::Delay(self.parse_delay()?),
            FaultType::GatewayCrash => Effect::GatewayCrash { disk },
            FaultType::BeaconStall => {
                Effect::BeaconStall { release_backlog: self.release_backlog.unwrap_or(true) }
            }
            FaultType::BeaconDelay => Effect::BeaconDelay(self.parse_delay()?),
            FaultType::BeaconDrift => self.parse_drift()?,
            FaultType::BeaconEquivocation => {
                Effect::BeaconEquivocation { colluding: self.colluding.unwrap_or(false) }
            }
            FaultType::LoseResponse => {
                let mode = self.parse_mode(&[LossMode::Reset, LossMode::GatewayTimeout, LossMode::Hang])?;
                self.parse_selection(RequestAction::LoseResponse {
                    mode,
                    retry_window,
                    retry_status: self.status,
                })?
            }
            FaultType::RefuseWrite => {
                self.parse_selection(RequestAction::RefuseWrite { status, retry_after_s, retry_window })?
            }
            FaultType::HoldWrite => self.parse_selection(RequestAction::HoldWrite { delay })?,
            FaultType::BreakStream => self.parse_selection(RequestAction::BreakStream {
                after_events: self.after_events.unwrap_or(DEFAULT_EVENT_COUNT),
                wait_for_event: self.wait_for_event.unwrap_or(false),
            })?,
            FaultType::WithholdRound => self.parse_selection(RequestAction::WithholdRound { delay })?,
            FaultType::LeakRound => self.parse_selection(RequestAction::LeakRound)?,
            FaultType::ExpireRound => {
                let mode = self.parse_mode(&[ExpiryMode::Refuse, ExpiryMode::Late])?;
                self.parse_selection(RequestAction::ExpireRound { mode })?
            }
            FaultType::RefuseRead => self.parse_selection(RequestAction::RefuseRead { retry_after_s })?,
            FaultType::ShortenPage => {
                let limit = self.limit.unwrap_or(DEFAULT_PAGE_LIMIT);
                check_field!(limit > 0, "limit", "is 0; expected at least 1");
                self.parse_selection(RequestAction::ShortenPage { limit })?
            }
            FaultType::SplitEvent => self.parse_selection(RequestAction::SplitEvent)?,
            FaultType::DropRequest => self.parse_selection(RequestAction::DropRequest)?,
            FaultType::SaveLate => {
                self.parse_selection(RequestAction::SaveLate { delay: delay.unwrap_or(DEFAULT_SAVE_DELAY) })?
            }
            FaultType::DelayReceipt => self.parse_selection(RequestAction::DelayReceipt {
                delay: delay.unwrap_or(DEFAULT_RECEIPT_DELAY),
            })?,
            FaultType::TruncateResponse => {
                use TruncationTarget::{Any, Page, Receipt, Stream};
                let target = self.parse_mode(&[Any, Receipt, Page, Stream])?;
                self.parse_selection(RequestAction::TruncateResponse {
                    target,
                    after_events: self.after_events.unwrap_or(0),
                })?
            }
            FaultType::LagReads => {
                self.parse_selection(RequestAction::LagReads { delay: delay.unwrap_or(DEFAULT_READ_LAG) })?
            }
            FaultType::StallStream => self.parse_selection(RequestAction::StallStream {
                delay,
                after_events: self.after_events.unwrap_or(0),
            })?,
        })
    }

    /// The first of `choices` is the default.
    fn parse_mode<T: Copy + Into<Mode>>(&self, choices: &[T]) -> Result<T, FieldError> {
        let Some(mode) = self.mode else { return Ok(choices[0]) };
        choices.iter().copied().find(|choice| mode == (*choice).into()).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|choice| (*choice).into().to_string()).collect();
            let problem =
                format!("is `{mode}`; a `{}` fault expects one of: {}", self.fault_type, names.join(", "));
            FieldError { field: "mode".into(), problem }
        })
    }

    fn parse_retry_after_s(&self) -> Result<u32, FieldError> {
        let Some(span) = self.retry_after else { return Ok(DEFAULT_RETRY_AFTER_S) };
        let seconds =
            u32::try_from(span.milliseconds / 1_000).ok().filter(|_| span.milliseconds % 1_000 == 0);
        check_field!(seconds.is_some(), "retry_after", "is {span}; expected whole seconds, at least 0s");
        Ok(seconds.unwrap_or_default())
    }

    fn parse_hostility(&self) -> Result<Effect, FieldError> {
        self.require_field("behaviors", !self.behaviors.is_empty())?;
        if let Some(key) = &self.censored_key {
            let has_censor = self.behaviors.contains(&Behavior::Censor);
            check_field!(has_censor, "censored_key", "is {key:?}, but `behaviors` lacks `censor`");
        }
        Ok(Effect::Hostile { behaviors: self.behaviors.clone(), censored_key: self.censored_key.clone() })
    }

    fn parse_delay(&self) -> Result<Delay, FieldError> {
        self.require_field("delay", self.delay.is_some() || self.jitter.is_some())?;
        let convert_span = |span: Option<TimeSpan>| span.unwrap_or_default().to_duration();
        Ok(Delay { delay: convert_span(self.delay), jitter: convert_span(self.jitter) })
    }

    fn parse_drift(&self) -> Result<Effect, FieldError> {
        self.require_field("offset", self.offset.is_some() || self.drift_ms_per_s.is_some())?;
        let (drift, limit) = (self.drift_ms_per_s.unwrap_or_default(), MAX_DRIFT_MS_PER_S);
        check_field!(drift.abs() <= limit, "drift_ms_per_s", "is {drift}; expected -{limit} to {limit}");
        Ok(Effect::BeaconDrift { offset: self.offset.unwrap_or_default(), drift_ms_per_s: drift })
    }

    fn parse_selection(&self, action: RequestAction) -> Result<Effect, FieldError> {
        check_field!(self.count != Some(0), "count", "is 0; expected at least 1");
        if let Some(probability) = self.probability {
            check_field!(self.count.is_none(), "probability", "excludes `count`; give one of the two");
            let is_in_range = probability > 0.0 && probability <= 1.0;
            check_field!(is_in_range, "probability", "is {probability}; expected above 0 and at most 1");
        }
        let filter = RequestFilter {
            kind: self.kind.clone(),
            key: self.key.clone(),
            client: self.client.clone(),
            has_draw: self.has_draw,
            skip: self.skip.unwrap_or(0),
            per_key: self.per_key.unwrap_or(false),
            once_per_kind: self.once_per_kind.unwrap_or(false),
            limit: self.count.map(RequestLimit::Count).or(self.probability.map(RequestLimit::Probability)),
        };
        Ok(Effect::Request { action, filter, is_optional: self.optional.unwrap_or(false) })
    }
}
