//! Sends this validator's timeout to widening waves of relays while a deadline is overdue.

use std::ops::Range;
use std::time::Duration;

use wildgate_types::{CertificateError, Message, Timeout, TimeoutCertificate, ValidatorIndex};

use super::Replica;
use crate::{Event, Phase, TimeoutCause};

/// The relays, as indexes into the list of next leaders, that each wave ends before. The wave after
/// the last one reaches all validators and repeats, which guarantees convergence.
const WAVE_ENDS: [usize; 3] = [3, 8, 24];
/// The pause after the first wave, in units; it doubles with each wave.
const FIRST_WAVE_UNITS: f64 = 0.75;
/// The pause between all-to-all waves at up to 100 validators; it grows with the committee.
const RETRANSMISSION_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct OwnTimeout {
    timeout: Timeout,
    wave_count: usize,
    next_wave_time: Duration,
}

/// The number of relays that precede `relay_index` in its wave.
pub(super) fn count_earlier_relays(relay_index: usize) -> usize {
    relay_index - WAVE_ENDS.into_iter().rfind(|&end| end <= relay_index).unwrap_or(0)
}

impl Replica {
    /// When this validator gives up on the view unless there is progress, and why.
    pub fn get_view_deadline(&self) -> (Duration, TimeoutCause) {
        self.pacemaker.get_deadline(self.startup.phase >= Phase::Repairing)
    }

    pub(super) fn is_view_overdue(&self) -> bool {
        self.get_view_deadline().0 <= self.now.elapsed
    }

    pub(super) fn get_retransmission_interval(&self) -> Duration {
        RETRANSMISSION_INTERVAL * self.committee.get_validator_count().div_ceil(100) as u32
    }

    pub(super) fn advance_timeout(&mut self) {
        if self.safety.get_state().last_voted.view > self.current.view {
            self.pacemaker.force_timeout(TimeoutCause::VotedInLaterView);
        }
        if matches!(self.get_view_deadline(), (deadline, TimeoutCause::NoCommit) if deadline <= self.now.elapsed)
        {
            self.settle_commit();
        }
        let (deadline, cause) = self.get_view_deadline();
        if !self.poll_timer(deadline) {
            return;
        }
        let mut own = self.current.timeout.take().unwrap_or_else(|| self.create_timeout(cause));
        if own.next_wave_time <= self.now.elapsed {
            let is_resignation = cause == TimeoutCause::LeaderResigned && self.is_leader();
            let wave_index =
                if is_resignation || !self.tuning.relay_timeouts { usize::MAX } else { own.wave_count };
            let (relay_indexes, pause) = self.plan_wave(wave_index);
            let successors = self.current.schedule.list_successors(self.current.view.attempt);
            let relays = successors.into_iter().take(relay_indexes.end).skip(relay_indexes.start);
            self.send_durable_message(relays, Message::Timeout(own.timeout));
            own.wave_count += 1;
            own.next_wave_time = self.now.elapsed + pause;
        }
        self.poll_timer(own.next_wave_time);
        self.current.timeout = Some(own);
    }

    fn create_timeout(&mut self, cause: TimeoutCause) -> OwnTimeout {
        let view = self.current.view;
        let timeout = self.safety.sign_timeout(view).persist_state(&mut self.output.records);
        self.output.events.push(Event::TimedOut { view, cause });
        self.collect_timeout(self.index, timeout);
        OwnTimeout { timeout, wave_count: 0, next_wave_time: self.now.elapsed }
    }

    fn plan_wave(&self, wave_index: usize) -> (Range<usize>, Duration) {
        let Some(&end) = WAVE_ENDS.get(wave_index) else {
            return (0..usize::MAX, self.get_retransmission_interval());
        };
        let start = wave_index.checked_sub(1).map_or(0, |previous| WAVE_ENDS[previous]);
        let pause = self.pacemaker.get_unit().mul_f64(FIRST_WAVE_UNITS) * (1 << wave_index);
        (start..end, pause.min(self.get_retransmission_interval()))
    }

    /// Joins `f + 1` timeouts, so that a validator that missed an announcement cannot protect a censor.
    pub(super) fn handle_timeout_aggregate(
        &mut self,
        sender: ValidatorIndex,
        aggregate: &TimeoutCertificate,
    ) -> Result<(), CertificateError> {
        if aggregate.view > self.current.view && !self.is_missing_blocks() {
            // The relay is stuck without this validator, which missed the start of that view.
            self.request_status(sender);
        } else if aggregate.view == self.current.view && !self.pacemaker.is_timeout_forced() {
            let message = TimeoutCertificate::hash_message(&self.committee, aggregate.view);
            aggregate.aggregate.verify_signers(
                &self.committee,
                &message,
                self.committee.get_fault_limit() + 1,
            )?;
            self.pacemaker.force_timeout(TimeoutCause::Amplified);
        }
        Ok(())
    }
}
