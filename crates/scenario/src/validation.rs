//! The checks of a scenario's fields.

use std::collections::BTreeSet;

use bytesize::ByteSize;
use wildgate_directory::role::Role;
use wildgate_types::GenesisError;

use crate::fault::{FaultType, Selector};
use crate::input::{FieldError, check_field};
use crate::scenario::SEGMENT_SHARE_DIVISOR;
use crate::scenario::{MAX_GATEWAY_COUNT, Scenario};

const MAX_SCHEDULED_FAULT_COUNT: usize = 1_000;
const MAX_RETRY_WINDOW_S: i64 = 30 * 24 * 3_600;
const MIN_RETAIN_MIB: u64 = 8;
/// A log's checkpoint, its zeros and its text log take about half of this, and cannot be removed.
const MIN_RETAIN_MIB_PER_LOG: u64 = 2;

impl Scenario {
    pub fn validate_fields(&self) -> Result<(), FieldError> {
        self.validate_parameters()?;
        self.validate_retention()?;
        for pointer in &self.findings.scope {
            check_field!(
                pointer.starts_with('/'),
                "findings.scope",
                "has {pointer:?}; expected a JSON pointer into `data`, such as \"/hand_id\""
            );
        }
        for origin in &self.allowed_origins {
            // `Url::origin` is opaque for the schemes of app shells, such as `capacitor://localhost`.
            let is_origin = url::Url::parse(origin).is_ok_and(|url| {
                let port = url.port().map(|port| format!(":{port}")).unwrap_or_default();
                url.host_str().is_some_and(|host| *origin == format!("{}://{host}{port}", url.scheme()))
            });
            check_field!(is_origin, "allowed_origins", "has {origin:?}; expected scheme://host[:port]");
        }
        for host in &self.allowed_hosts {
            if let Err(error) = crate::input::parse_host(host) {
                return Err(FieldError {
                    field: "allowed_hosts".into(),
                    problem: format!("has {host:?}; {error}"),
                });
            }
        }
        let (fault_count, limit) = (self.faults.len(), MAX_SCHEDULED_FAULT_COUNT);
        check_field!(fault_count <= limit, "faults", "has {fault_count} entries; expected at most {limit}");
        for (index, fault) in self.faults.iter().enumerate() {
            fault.validate_for(self).map_err(|error| error.locate_in_faults(index))?;
            check_field!(
                !fault.starts_at_launch() || fault.selector != Selector::Leader,
                format!("faults.{index}.validators"),
                "is \"leader\", which requires `at`: there is no leader before launch"
            );
        }
        self.validate_hostile_count()
    }

    fn validate_parameters(&self) -> Result<(), FieldError> {
        let gateway_count = self.get_node_count(Role::Gateway);
        let is_in_range = (1..=MAX_GATEWAY_COUNT).contains(&gateway_count);
        check_field!(is_in_range, "gateways", "is {gateway_count}; expected 1 to {MAX_GATEWAY_COUNT}");
        if let Some(period) = self.beacon_period {
            let is_whole = period.milliseconds > 0 && period.milliseconds % 1_000 == 0;
            check_field!(
                is_whole,
                "beacon_period",
                "is {period}; expected a positive whole number of seconds"
            );
        }
        let validator_count = self.get_node_count(Role::Validator);
        if let Err(GenesisError::OutOfRange { name, value, minimum, maximum }) =
            self.get_parameters(0).check_ranges(validator_count.into(), self.get_writer_count().into())
        {
            let (field, qualifier) = name.split_at(name.find(' ').unwrap_or(name.len()));
            let problem = format!("is {value}; expected {minimum} to {maximum}{qualifier}");
            return Err(FieldError { field: field.into(), problem });
        }
        if let Some(index) = self.trusted_validator {
            let last_index = validator_count - 1;
            check_field!(index <= last_index, "trusted_validator", "is {index}; expected 0 to {last_index}");
        }
        if let Some(interval) = self.tuning.block_interval {
            let is_in_range = (1..=60_000).contains(&interval.milliseconds);
            check_field!(is_in_range, "tuning.block_interval", "is {interval}; expected 1ms to 60s");
        }
        if let Some(size) = self.tuning.segment_size {
            check_field!(
                size.as_u64() >= 64 << 10,
                "tuning.segment_size",
                "is {size}; expected at least 64 KiB"
            );
        }
        Ok(())
    }

    fn validate_retention(&self) -> Result<(), FieldError> {
        if let Some(window) = self.retry_window {
            let is_valid = window.milliseconds % 1_000 == 0
                && (1..=MAX_RETRY_WINDOW_S).contains(&(window.milliseconds / 1_000));
            check_field!(is_valid, "retry_window", "is {window}; expected whole seconds from 1s to 720h");
            check_field!(
                self.retain.is_some(),
                "retry_window",
                "requires `retain`, without which a key never expires"
            );
        }
        let Some(size) = self.retain else { return Ok(()) };
        let log_count = u64::from(self.get_node_count(Role::Validator) + self.get_node_count(Role::Gateway));
        let min_size = ByteSize::mib(MIN_RETAIN_MIB + MIN_RETAIN_MIB_PER_LOG * log_count);
        check_field!(
            size >= min_size,
            "retain",
            "is {size}; expected at least {min_size} for {log_count} validators and gateways"
        );
        let max_segment_size = ByteSize(size.as_u64() / SEGMENT_SHARE_DIVISOR);
        if let Some(segment_size) = self.tuning.segment_size {
            check_field!(
                segment_size <= max_segment_size,
                "tuning.segment_size",
                "is {segment_size}; expected at most {max_segment_size} for a `retain` of {size}"
            );
        }
        Ok(())
    }

    /// Counts each `leader` as a distinct validator, so that no scheduled fault is refused later.
    fn validate_hostile_count(&self) -> Result<(), FieldError> {
        let (validator_count, limit) = (self.get_node_count(Role::Validator), self.get_fault_limit());
        let limit_text = format!("{validator_count} validators tolerate at most {limit}");
        let mut chosen_count = usize::from(self.hostile.unwrap_or(0));
        check_field!(chosen_count <= limit.into(), "hostile", "is {chosen_count}; {limit_text}");
        let mut listed = BTreeSet::<u16>::new();
        for (index, fault) in self.faults.iter().enumerate() {
            match &fault.selector {
                _ if fault.get_type() != FaultType::Hostile => continue,
                Selector::Indexes(indexes) => listed.extend(indexes),
                Selector::Count(count) => chosen_count += usize::from(*count),
                Selector::Leader => chosen_count += 1,
                Selector::All => listed.extend(0..validator_count),
            }
            let total = chosen_count + listed.len();
            let field = format!("faults.{index}.validators");
            check_field!(total <= limit.into(), field, "raises the hostile count to {total}; {limit_text}");
        }
        Ok(())
    }
}
