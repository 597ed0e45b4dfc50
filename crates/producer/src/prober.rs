//! Measures how long a quorum of validators takes to fsync and reply, with no leader involved.
//!
//! A reply names its probe by the send time. It also answers the earlier probes, so a lost one needs no special care.

use std::collections::BTreeSet;
use std::time::Duration;

use wildgate_types::{Committee, ValidatorIndex};

/// Above this count, every second open probe is forgotten. The oldest never is, so replies of any delay give a result.
const MAX_OPEN_PROBE_COUNT: usize = 1_024;

/// A probe that a quorum has answered.
pub(crate) struct ProbeResult {
    pub duration: Duration,
    /// It was sent before the previous result.
    pub is_repeated: bool,
}

pub(crate) struct Prober {
    quorum: usize,
    /// By validator: the send time of the latest probe that it has answered.
    answers: Vec<Option<Duration>>,
    /// By validator: when its latest reply arrived.
    reply_times: Vec<Duration>,
    /// By validator: the highest send time that it has answered, and the time that its first reply to it took.
    latest_replies: Vec<(Duration, Duration)>,
    /// The validators that have answered a probe after `answered_time`.
    newer_count: usize,
    send_time: Option<Duration>,
    /// The send times of the probes after `answered_time`.
    open_times: BTreeSet<Duration>,
    /// The send time of the latest probe that a quorum has answered.
    answered_time: Option<Duration>,
    result_time: Duration,
}

impl Prober {
    pub fn new(committee: &Committee) -> Self {
        Self {
            quorum: committee.get_quorum(),
            answers: vec![None; committee.get_validator_count()],
            reply_times: vec![Duration::ZERO; committee.get_validator_count()],
            latest_replies: vec![Default::default(); committee.get_validator_count()],
            newer_count: 0,
            send_time: None,
            open_times: BTreeSet::new(),
            answered_time: None,
            result_time: Duration::ZERO,
        }
    }

    pub fn start_probe(&mut self, now: Duration) {
        self.send_time = Some(now);
        if self.open_times.len() >= MAX_OPEN_PROBE_COUNT {
            self.open_times = self.open_times.iter().copied().step_by(2).collect();
        }
        self.open_times.insert(now);
    }

    pub fn get_send_time(&self) -> Option<Duration> {
        self.send_time
    }

    /// The send time and the duration of the latest probe that a quorum has answered.
    pub fn get_last_result(&self) -> Option<(Duration, Duration)> {
        self.answered_time.map(|time| (time, self.result_time - time))
    }

    /// Whether `validator` has answered a later probe than `other` has.
    pub fn has_later_reply(&self, validator: ValidatorIndex, other: ValidatorIndex) -> bool {
        self.latest_replies[validator.to_usize()].0 > self.latest_replies[other.to_usize()].0
    }

    /// The longest of the validators' latest reply times.
    pub fn find_slowest_reply(&self) -> Duration {
        self.latest_replies.iter().map(|&(_, duration)| duration).max().unwrap_or_default()
    }

    /// Whether a quorum has answered a later probe than that of `send_time`.
    pub fn is_outdated(&self, send_time: Duration) -> bool {
        Some(send_time) < self.answered_time
    }

    /// Whether no quorum has answered the probe of `send_time`, or a later one.
    pub fn is_open(&self, send_time: Duration) -> bool {
        self.open_times.contains(&send_time)
    }

    pub fn is_waiting(&self) -> bool {
        !self.open_times.is_empty()
    }

    /// Of the oldest probe that no quorum has answered; zero without one.
    pub fn get_open_age(&self, now: Duration) -> Duration {
        self.open_times.first().map_or(Duration::ZERO, |&send_time| now - send_time)
    }

    pub fn get_reply_time(&self, validator: ValidatorIndex) -> Duration {
        self.reply_times[validator.to_usize()]
    }

    /// How long before the latest result `validator` last replied.
    pub fn get_reply_age(&self, validator: ValidatorIndex) -> Duration {
        self.result_time.saturating_sub(self.get_reply_time(validator))
    }

    /// Hostile validators are too few to answer a probe that no honest one has answered. Only the send time of an open
    /// probe counts: with an invented earlier one, they could make the result as long as the time since the last probe.
    pub fn record_reply(
        &mut self,
        now: Duration,
        sender: ValidatorIndex,
        send_time: Duration,
    ) -> Option<ProbeResult> {
        self.reply_times[sender.to_usize()] = now;
        let latest = &mut self.latest_replies[sender.to_usize()];
        if latest.0 < send_time && send_time <= now {
            *latest = (send_time, now - send_time);
        }
        let (time, answer) = (Some(send_time), &mut self.answers[sender.to_usize()]);
        if !self.open_times.contains(&send_time) || time <= *answer {
            return None;
        }
        self.newer_count += usize::from(std::mem::replace(answer, time) <= self.answered_time);
        if self.newer_count < self.quorum {
            return None;
        }
        let index = self.answers.len() - self.quorum;
        self.answered_time = *self.answers.clone().select_nth_unstable(index).1;
        self.open_times.retain(|&time| Some(time) > self.answered_time);
        self.newer_count = self.answers.iter().filter(|&&answer| answer > self.answered_time).count();
        let (send_time, previous_time) = (self.answered_time?, std::mem::replace(&mut self.result_time, now));
        Some(ProbeResult { duration: now - send_time, is_repeated: send_time < previous_time })
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, Parameters, generate_genesis};

    use super::*;

    #[test]
    fn open_probes_are_bounded_and_the_oldest_and_newest_give_results() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let (mut prober, now) = (Prober::new(&Committee::new(genesis).unwrap()), Duration::from_secs(10_000));
        (1..=now.as_secs()).for_each(|second| prober.start_probe(Duration::from_secs(second)));
        assert!(prober.open_times.len() <= MAX_OPEN_PROBE_COUNT);
        for send_time in [Duration::from_secs(1), now] {
            let [.., result] =
                [0, 1, 2].map(|index| prober.record_reply(now, ValidatorIndex(index), send_time));
            assert_eq!(result.map(|result| result.duration), Some(now - send_time));
        }
    }
}
