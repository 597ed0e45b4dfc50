//! Where the parts of a replica put their messages, log records, timers and findings.

use std::time::Duration;

use wildgate_types::{LogRecord, Message, Misconduct, Peer, ValidatorIndex};

use crate::interface::{Envelope, Event, Output, Violation};
use crate::timers::Timers;

/// Holds this validator's signature, which must not leave before the log is fsynced. The only way to send it
/// is `Effects::send_after_fsync`.
#[derive(Clone, Copy)]
#[must_use]
pub(crate) struct Volatile<T>(T);

impl<T> Volatile<T> {
    pub fn new(signed: T) -> Self {
        Self(signed)
    }

    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Volatile<U> {
        Volatile(convert(self.0))
    }

    pub fn collect_values(values: impl Iterator<Item = Self>) -> Volatile<Vec<T>> {
        Volatile(values.map(|value| value.0).collect())
    }

    /// For this validator's own collector.
    pub fn get_local(&self) -> &T {
        &self.0
    }
}

pub(crate) struct Effects {
    index: ValidatorIndex,
    pub output: Output,
    pub timers: Timers,
    /// For the replica, which penalizes these peers.
    pub violations: Vec<(Peer, Violation)>,
}

impl Effects {
    pub fn new(index: ValidatorIndex, now: Duration) -> Self {
        Self { index, output: Output::default(), timers: Timers::new(now), violations: Vec::new() }
    }

    pub fn send_message(&mut self, recipients: impl IntoIterator<Item = impl Into<Peer>>, message: Message) {
        let envelope = self.address_message(recipients, message);
        self.output.messages.extend(envelope);
    }

    pub fn send_after_fsync(
        &mut self,
        recipients: impl IntoIterator<Item = impl Into<Peer>>,
        message: Volatile<Message>,
    ) {
        if let Some(envelope) = self.address_message(recipients, message.0) {
            self.output.durable_messages.push(envelope);
            self.output.must_fsync = true;
        }
    }

    fn address_message(
        &self,
        recipients: impl IntoIterator<Item = impl Into<Peer>>,
        message: Message,
    ) -> Option<Envelope> {
        let recipients: Vec<_> = recipients
            .into_iter()
            .map(Into::into)
            .filter(|&peer| peer != Peer::Validator(self.index))
            .collect();
        (!recipients.is_empty()).then_some(Envelope { recipients, message })
    }

    pub fn append_record(&mut self, record: LogRecord) {
        self.output.records.push(record);
    }

    pub fn report_event(&mut self, event: Event) {
        self.output.events.push(event);
    }

    pub fn report_misconduct(&mut self, misconduct: Misconduct) {
        self.report_event(Event::Misconduct(Box::new(misconduct)));
    }

    pub fn report_violation(&mut self, validator: ValidatorIndex, violation: impl Into<Violation>) {
        self.violations.push((Peer::Validator(validator), violation.into()));
    }
}
