//! When a producer probes the validators and deposes a leader.

use std::ops::Range;

use wildgate_types::{Probe, ProbeStatus, VoteData};

use super::*;

const PROMPT_REPLY: Duration = Duration::from_millis(1);
/// For the first certificate of a view that follows a failed one.
const FIRST_DEADLINE: Duration = Duration::from_millis(96);
const ROUND_TIMEOUT: Duration = Duration::from_millis(40);
/// For a batch after a view's first commit: two intervals, a round timeout and the initial slack.
const COMMIT_DEADLINE: Duration = Duration::from_millis(256);
const MAX_WAIT: Duration = Duration::from_secs(30);

/// Of an epoch's first view, on a quiet machine.
fn create_deadline() -> crate::CommitDeadline {
    let round_timeout = crate::RoundTimeout::new(INTERVAL, Duration::ZERO);
    crate::CommitDeadline::new(View::default(), Duration::ZERO, round_timeout)
}

impl Fixture {
    fn get_attempt(&self) -> u32 {
        self.producer.get_status().view.attempt
    }

    fn sign_timeout(&self, signer: u16, view: View) -> BlsSignature {
        sign_share(ValidatorIndex(signer), &TimeoutCertificate::hash_message(&self.committee, view))
    }

    fn deliver_timeout(&mut self, sender: u16) {
        let (view, sync_info) = (self.producer.get_status().view, SyncInfo::create_genesis(&self.committee));
        let timeout = Timeout { view, signature: self.sign_timeout(sender, view), sync_info };
        self.producer.handle_message(self.now, ValidatorIndex(sender).into(), Message::Timeout(timeout));
    }

    fn poll_probe(&mut self) -> Probe {
        let get_probe = |envelope: Envelope| match envelope.message {
            Message::Probe(probe) => Some(probe),
            _ => None,
        };
        self.poll_output().messages.into_iter().find_map(get_probe).unwrap()
    }

    /// Returns the time until the next probe.
    fn wait_for_probe(&mut self) -> Duration {
        let start_time = self.now.elapsed;
        while !list_message_kinds(&self.poll_output()).contains(&"probe") {
            self.now.elapsed = self.producer.get_next_deadline();
            self.producer.handle_timer(self.now);
        }
        self.now.elapsed - start_time
    }

    fn deliver_probe_reply(&mut self, sender: u16, view: View, probe_id: u64) {
        self.deliver_probe_status(sender, view, probe_id, ProbeStatus::default());
    }

    pub(super) fn deliver_probe_status(
        &mut self,
        sender: u16,
        view: View,
        probe_id: u64,
        status: ProbeStatus,
    ) {
        let reply =
            Message::ProbeReply { probe_id, view, signature: Some(self.sign_timeout(sender, view)), status };
        self.producer.handle_message(self.now, ValidatorIndex(sender).into(), reply);
    }

    /// Runs until the view changes or for `MAX_WAIT`, and returns that time. `reply_count` validators answer each
    /// probe after `reply_delay`.
    fn wait_for_next_view(&mut self, reply_count: u16, reply_delay: Duration) -> Duration {
        let (start_time, attempt) = (self.now.elapsed, self.get_attempt());
        let mut replies = std::collections::VecDeque::new();
        loop {
            self.producer.handle_timer(self.now);
            for envelope in self.poll_output().messages {
                let Message::Probe(probe) = envelope.message else { continue };
                for sender in 0..reply_count {
                    let signature = self.sign_timeout(sender, probe.view);
                    let reply = Message::ProbeReply {
                        probe_id: probe.probe_id,
                        view: probe.view,
                        signature: Some(signature),
                        status: Default::default(),
                    };
                    replies.push_back((self.now.elapsed + reply_delay, ValidatorIndex(sender), reply));
                }
            }
            if self.get_attempt() > attempt || self.now.elapsed >= start_time + MAX_WAIT {
                return self.now.elapsed - start_time;
            }
            let reply_time = replies.front().map_or(Duration::MAX, |(time, ..)| *time);
            self.now.elapsed = self.producer.get_next_deadline().min(reply_time).min(start_time + MAX_WAIT);
            if let Some((_, sender, reply)) = replies.pop_front_if(|(time, ..)| *time <= self.now.elapsed) {
                self.producer.handle_message(self.now, sender.into(), reply);
            }
        }
    }

    fn deliver_first_certificate(&mut self, is_valid: bool) {
        let ClientStatus { view, leader, .. } = self.producer.get_status();
        let vote = VoteData { rank: Rank { view, step: 1 }, ..self.certificate.vote };
        let message = if is_valid { vote.hash_message(&self.committee) } else { Digest::default() };
        let highest_certificate = QuorumCertificate { vote, aggregate: self.sign_with_quorum(&message) };
        let sync_info = SyncInfo { highest_certificate, ..SyncInfo::create_genesis(&self.committee) };
        let progress = Progress { committed: None, sync_info, next_proposal_delay_us: Some(0) };
        self.producer.handle_message(self.now, leader.unwrap().into(), Message::Progress(progress));
    }

    /// Commits one batch `latency` after it was sent.
    fn complete_batch(&mut self, latency: Duration) {
        let header = self.send_requests(&[1]);
        self.now.elapsed += latency;
        self.commit_batches(vec![header]);
    }

    /// The time until the leader is deposed for a batch that is sent now.
    fn measure_deadline(&mut self, reply_delay: Duration) -> Duration {
        self.send_requests(&[1]);
        self.wait_for_next_view(3, reply_delay)
    }
}

#[test]
fn leader_has_two_intervals_a_round_and_its_slack_and_a_new_leader_less() {
    let mut fixture = Fixture::start_active();
    assert_eq!(fixture.measure_deadline(PROMPT_REPLY), COMMIT_DEADLINE);
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), FIRST_DEADLINE);
}

/// With 33 invalid timeouts, the search takes longer than a view's first deadline.
#[test]
fn search_for_invalid_timeouts_takes_no_time_from_the_next_leader() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    fixture.now.elapsed += 4 * INTERVAL;
    fixture.producer.handle_timer(fixture.now);
    let Probe { probe_id, view, .. } = fixture.poll_probe();
    let signature = Some(fixture.sign_timeout(0, view));
    let reply = Message::ProbeReply { probe_id, view, signature, status: ProbeStatus::default() };
    fixture.producer.handle_message(fixture.now, ValidatorIndex(3).into(), reply);
    (0..3).for_each(|sender| fixture.deliver_probe_reply(sender, view, probe_id));
    fixture.poll_output();
    let next_time = fixture.producer.get_next_deadline();
    let search_start_time = fixture.now.elapsed;
    // The clock advances during that call, and its messages leave afterward.
    fixture.now.elapsed += INTERVAL;
    fixture.poll_output();
    assert_eq!((fixture.get_attempt(), fixture.wait_for_next_view(3, PROMPT_REPLY)), (1, FIRST_DEADLINE));
    assert_eq!(next_time, search_start_time);
}

#[test]
fn late_commit_of_a_deposed_leader_gives_its_successor_one_base_timeout_and_no_slack() {
    let mut fixture = Fixture::start_active();
    let [header, _] = [(); 2].map(|()| fixture.send_requests(&[1]));
    fixture.wait_for_next_view(3, PROMPT_REPLY);
    fixture.now.elapsed += INTERVAL / 2;
    fixture.commit_batches(vec![header]);
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), INTERVAL);
}

#[test]
fn first_certificate_of_a_view_gives_it_a_further_base_timeout_only_if_it_is_valid() {
    let durations = [true, false].map(|is_valid| {
        let mut fixture = Fixture::start_active();
        fixture.measure_deadline(PROMPT_REPLY);
        fixture.now.elapsed += INTERVAL / 2;
        fixture.deliver_first_certificate(is_valid);
        fixture.wait_for_next_view(3, PROMPT_REPLY)
    });
    assert!(durations[0] == INTERVAL && durations[1] < INTERVAL / 4, "{durations:?}");
}

/// The view's unpaced blocks may have been empty.
#[test]
fn first_batch_after_a_certificate_has_two_base_timeouts() {
    let (mut deadline, start_time) = (create_deadline(), 10 * INTERVAL);
    let batch = crate::PendingBatch { start_time, backlog_bytes: 0 };
    assert_eq!(deadline.compute_deadline(batch, INTERVAL), start_time + INTERVAL + ROUND_TIMEOUT);
    deadline.record_certificate(start_time);
    assert_eq!(deadline.compute_deadline(batch, INTERVAL), start_time + 2 * INTERVAL);
}

#[test]
fn one_slow_probe_leaves_no_trace_and_two_raise_the_base_timeout_for_seconds() {
    let mut base_timeout = crate::base_timeout::BaseTimeout::new(INTERVAL, 4);
    let values =
        [(0, INTERVAL), (0, INTERVAL), (1, PROMPT_REPLY), (9, PROMPT_REPLY)].map(|(second, duration)| {
            base_timeout.record_probe(Duration::from_secs(second), duration, false);
            base_timeout.record_commit(true, Duration::ZERO);
            base_timeout.get_value().as_millis()
        });
    assert_eq!(values, [80, 200, 129, 80]);
}

#[test]
fn slow_probes_count_only_until_commits_show_a_quiet_machine() {
    let base_timeouts = [2 * INTERVAL, 4 * INTERVAL].map(|latency| {
        let mut fixture = Fixture::start_active();
        for _ in 0..2 {
            let header = fixture.send_requests(&[1]);
            fixture.now.elapsed += Duration::from_secs(1);
            let probe = fixture.poll_probe();
            fixture.now.elapsed += INTERVAL;
            (0..3).for_each(|sender| fixture.deliver_probe_reply(sender, probe.view, probe.probe_id));
            fixture.commit_batches(vec![header]);
        }
        (0..4).for_each(|_| fixture.complete_batch(latency));
        fixture.producer.monitor.get_block_interval()
    });
    assert!(base_timeouts[0] == INTERVAL && base_timeouts[1] > INTERVAL * 3 / 2, "{base_timeouts:?}");
}

#[test]
fn base_timeout_does_not_follow_a_block_interval_below_20_ms() {
    let values = [5, 20, 30].map(|interval_ms| {
        let mut base_timeout = crate::base_timeout::BaseTimeout::new(Duration::from_millis(interval_ms), 4);
        base_timeout.record_probe(Duration::ZERO, Duration::from_millis(10), false);
        base_timeout.get_value().as_millis()
    });
    assert_eq!(values, [20, 20, 30]);
}

#[test]
fn commit_keeps_as_much_of_a_slow_probe_as_an_open_one_has_taken() {
    let values = [Duration::ZERO, 2 * INTERVAL, 20 * INTERVAL].map(|open_probe_age| {
        let mut base_timeout = crate::base_timeout::BaseTimeout::new(INTERVAL, 4);
        base_timeout.record_probe(Duration::ZERO, 10 * INTERVAL, false);
        base_timeout.record_commit(true, open_probe_age);
        base_timeout.get_value().as_millis()
    });
    assert_eq!(values, [80, 440, 2_360]);
}

#[test]
fn early_commits_earn_bounded_slack_and_late_ones_spend_it() {
    let due_latency = 2 * INTERVAL + ROUND_TIMEOUT;
    let deadlines =
        [(10, INTERVAL), (10, due_latency), (2, due_latency + INTERVAL / 4)].map(|(count, latency)| {
            let mut fixture = Fixture::start_active();
            (0..count).for_each(|_| fixture.complete_batch(latency));
            fixture.measure_deadline(PROMPT_REPLY)
        });
    assert_eq!(deadlines, [55, 32, 27].map(|tenths| INTERVAL * tenths / 10));
}

/// A probe costs as much as a block, so it would make a commit that is slightly late later still.
#[test]
fn leader_with_slack_is_not_probed_before_a_batch_is_three_intervals_old() {
    let mut fixture = Fixture::start_active();
    (0..10).for_each(|_| fixture.complete_batch(INTERVAL));
    fixture.send_requests(&[1]);
    fixture.now.elapsed += 3 * INTERVAL - PROMPT_REPLY;
    assert!(!list_message_kinds(&fixture.poll_output()).contains(&"probe"));
    fixture.now.elapsed += PROMPT_REPLY;
    assert!(list_message_kinds(&fixture.poll_output()).contains(&"probe"));
}

/// Returns when the next view's probe leaves and when that view ends, in milliseconds, if that probe takes `reply_delay`.
fn measure_view_after_probe(previous_reply_delay: Duration, reply_delay: Duration) -> [u128; 2] {
    let mut fixture = Fixture::start_active();
    fixture.measure_deadline(previous_reply_delay);
    let (view, probe_time) = (fixture.producer.get_status().view, fixture.wait_for_probe());
    let probe_id = fixture.now.elapsed.as_nanos() as u64;
    fixture.now.elapsed += reply_delay;
    (0..3).for_each(|sender| fixture.deliver_probe_reply(sender, view, probe_id));
    [probe_time, probe_time + reply_delay + fixture.wait_for_next_view(3, reply_delay)]
        .map(|time| time.as_millis())
}

#[test]
fn probe_waits_for_most_of_the_time_of_a_quiet_one_and_the_view_ends_at_the_same_time() {
    let [quiet_delay, slow_delay] = [30, 40].map(Duration::from_millis);
    assert_eq!(measure_view_after_probe(PROMPT_REPLY, quiet_delay), [66, 125]);
    assert_eq!(measure_view_after_probe(quiet_delay, quiet_delay), [87, 125]);
    assert_eq!(measure_view_after_probe(PROMPT_REPLY, slow_delay), [66, 145]);
    assert_eq!(measure_view_after_probe(quiet_delay, slow_delay), [87, 145]);
}

#[test]
fn no_leader_is_deposed_without_a_batch_or_without_the_replies_of_a_quorum() {
    let mut fixture = Fixture::start_active();
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), MAX_WAIT);
    fixture.send_requests(&[1]);
    assert_eq!(fixture.wait_for_next_view(2, PROMPT_REPLY), MAX_WAIT);
    // The outage has not raised the deadline.
    assert!(fixture.wait_for_next_view(3, PROMPT_REPLY) < Duration::from_millis(1_100));
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), FIRST_DEADLINE);
}

#[test]
fn slow_replies_scale_the_deadline() {
    let deadlines = [INTERVAL, Duration::from_secs(2)]
        .map(|reply_delay| Fixture::start_active().measure_deadline(reply_delay).as_millis());
    // The base timeouts are 200 and 5,960 ms. A batch is due after three, and the rest is slack and probing.
    assert_eq!(deadlines, [656, 22_936]);
}

#[test]
fn one_slow_probe_is_repeated_promptly_and_does_not_keep_a_stopped_leader() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    fixture.now.elapsed += 3 * INTERVAL;
    let probe = fixture.poll_probe();
    fixture.now.elapsed += 2 * INTERVAL;
    (0..3).for_each(|sender| fixture.deliver_probe_reply(sender, probe.view, probe.probe_id));
    // The base timeout is 5.5 intervals, but the next probe leaves 250 ms after the first.
    assert_eq!(
        fixture.wait_for_next_view(3, PROMPT_REPLY),
        Duration::from_millis(250) - 2 * INTERVAL + 2 * PROMPT_REPLY
    );
}

#[test]
fn slow_probe_during_the_launch_restarts_the_first_deadline_and_does_not_scale_it() {
    let (mut fixture, _) = Fixture::start_fencing(ProducerId(0));
    fixture.now.elapsed += 2 * INTERVAL;
    let probe = fixture.poll_probe();
    fixture.now.elapsed += 8 * INTERVAL;
    (0..3).for_each(|sender| fixture.deliver_probe_reply(sender, probe.view, probe.probe_id));
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), INTERVAL + ROUND_TIMEOUT * 12 / 10);
}

/// The simulator's tests require further growth for late messages.
#[test]
fn deadline_grows_to_a_bound_after_failed_views_without_a_late_message() {
    let mut fixture = Fixture::start_active();
    fixture.measure_deadline(PROMPT_REPLY);
    let durations = [(); 30].map(|()| fixture.wait_for_next_view(4, PROMPT_REPLY));
    assert_eq!(durations[..3], [FIRST_DEADLINE; 3]);
    assert!(
        durations[2..12].is_sorted_by(|earlier, later| *later > *earlier + INTERVAL / 4),
        "{durations:?}"
    );
    assert!(
        durations[11] < Duration::from_millis(750) && durations[12..] == [durations[11]; 18],
        "{durations:?}"
    );
}

/// `run_view` returns the time until a view fails. Beyond the bound above, each must take `step_range_ms` longer than the last.
fn check_deadline_step(step_range_ms: Range<f64>, mut run_view: impl FnMut(&mut Fixture) -> Duration) {
    let mut fixture = Fixture::start_active();
    let durations = [(); 30].map(|()| run_view(&mut fixture));
    for pair in durations[20..].windows(2) {
        assert!(
            step_range_ms.contains(&(pair[1].saturating_sub(pair[0]).as_secs_f64() * 1e3)),
            "{durations:?}"
        );
    }
}

#[test]
fn deadline_grows_without_a_bound_after_failed_views_with_a_certificate() {
    check_deadline_step(9.9..10.1, |fixture| {
        if fixture.get_attempt() == 0 {
            fixture.measure_deadline(PROMPT_REPLY);
        }
        fixture.deliver_first_certificate(true);
        fixture.wait_for_next_view(4, PROMPT_REPLY)
    });
}

/// Each commit is late, and has the certificate of an earlier view. The next batch gets two base timeouts.
#[test]
fn deadline_grows_without_a_bound_after_failed_views_with_a_commit_and_no_certificate() {
    let mut header = None;
    check_deadline_step(20.0..30.0, |fixture| {
        let late_header = header.take().unwrap_or_else(|| fixture.send_requests(&[1]));
        fixture.now.elapsed += Duration::from_secs(2);
        fixture.commit_batches(vec![late_header]);
        header = Some(fixture.send_requests(&[1]));
        fixture.wait_for_next_view(4, PROMPT_REPLY)
    });
}

/// One validator states the longest possible delay to a producer that was idle for 100 failed views.
#[test]
fn false_delay_counts_up_to_a_block_interval_per_missed_view_and_only_until_any_commit() {
    let deadlines = [false, true].map(|has_commit| {
        let mut fixture = Fixture::start_active();
        let view = View { attempt: 99, ..View::default() };
        let aggregate = fixture.sign_with_quorum(&TimeoutCertificate::hash_message(&fixture.committee, view));
        let mut progress = fixture.build_progress(1);
        progress.sync_info.timeout_certificate = Some(TimeoutCertificate { view, aggregate });
        fixture.deliver_progress(0, progress);
        if has_commit {
            fixture.commit_batches(Vec::new());
        }
        fixture.send_requests(&[1]);
        fixture.now.elapsed += 2 * INTERVAL;
        let Probe { view, probe_id, .. } = fixture.poll_probe();
        assert_eq!(view.attempt, 100);
        let status = ProbeStatus { proposal_delay_ms: u32::MAX, ..ProbeStatus::default() };
        fixture.deliver_probe_status(0, view, probe_id, status);
        (1..4).for_each(|sender| fixture.deliver_probe_reply(sender, view, probe_id));
        fixture.wait_for_next_view(4, PROMPT_REPLY)
    });
    assert!(
        (290 * INTERVAL..310 * INTERVAL).contains(&deadlines[0]) && deadlines[1] < INTERVAL,
        "{deadlines:?}"
    );
}

#[test]
fn leader_that_answers_no_probe_gets_no_backoff() {
    let mut fixture = Fixture::start_active();
    fixture.measure_deadline(PROMPT_REPLY);
    for view_index in 0..30 {
        let is_silent = fixture.producer.get_status().leader == Some(ValidatorIndex(3));
        let duration = fixture.wait_for_next_view(3, PROMPT_REPLY);
        assert!(
            view_index < 10 || is_silent == (duration == FIRST_DEADLINE),
            "view {view_index}: {duration:?}"
        );
    }
}

/// The sides of a partition reach the producer, so it ends view after view. A faulty leader may have the last one.
#[test]
fn minute_of_failed_turns_after_one_slow_probe_does_not_raise_the_deadline_to_many_seconds() {
    let slow_reply = Duration::from_secs(3);
    let delays = [(PROMPT_REPLY, PROMPT_REPLY), (PROMPT_REPLY, slow_reply), (slow_reply, slow_reply)];
    let deadlines = delays.map(|(quorum_delay, slowest_delay)| {
        let mut fixture = Fixture::start_active();
        fixture.now.elapsed += slowest_delay;
        fixture.measure_deadline(quorum_delay);
        let probe_id = (fixture.now.elapsed - slowest_delay).as_nanos() as u64;
        fixture.deliver_probe_reply(3, View::default(), probe_id);
        while fixture.now.elapsed < Duration::from_secs(60) {
            fixture.wait_for_next_view(4, PROMPT_REPLY);
        }
        fixture.wait_for_next_view(4, PROMPT_REPLY).as_millis()
    });
    assert!(deadlines[0] < 1_500, "{deadlines:?}");
    assert!(deadlines[1..].iter().all(|deadline| (1_500..2_500).contains(deadline)), "{deadlines:?}");
}

/// The last view's probes are prompt, so only the backoff lengthens it.
#[test]
fn minute_of_failed_turns_raises_the_deadline_to_many_seconds_if_a_quorum_is_repeatedly_slow() {
    let mut fixture = Fixture::start_active();
    fixture.measure_deadline(PROMPT_REPLY);
    while fixture.now.elapsed < Duration::from_secs(60) {
        fixture.wait_for_next_view(4, Duration::from_millis(600));
        fixture.wait_for_next_view(4, PROMPT_REPLY);
    }
    let deadline = fixture.wait_for_next_view(4, PROMPT_REPLY);
    assert!(deadline.as_millis() > 5_000, "{deadline:?}");
}

#[test]
fn backlog_extends_the_deadline_by_a_round_timeout_per_mebibyte() {
    let mut fixture = Fixture::start_active();
    fixture.send_payload((4 << 20) + (256 << 10));
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), COMMIT_DEADLINE + 4 * ROUND_TIMEOUT);
}

#[test]
fn leader_that_disconnects_syncs_resigns_or_lies_is_deposed_at_once_and_a_follower_that_does_is_not() {
    let faults: [fn(&mut Fixture, u16); 4] = [
        |fixture, index| {
            let message = Message::Recovering { view: Default::default() };
            fixture.producer.handle_message(fixture.now, ValidatorIndex(index).into(), message);
        },
        |fixture, index| fixture.producer.handle_disconnected(ValidatorIndex(index)),
        Fixture::deliver_timeout,
        |fixture, index| {
            fixture.append_block(Vec::new());
            let mut forged = fixture.build_progress(2);
            forged.committed.as_mut().unwrap().proof.certificate.aggregate.signature = Default::default();
            fixture.producer.handle_message(
                fixture.now,
                ValidatorIndex(index).into(),
                Message::Progress(forged),
            );
        },
    ];
    for apply_fault in faults {
        let durations = [0, 1].map(|offset| {
            let mut fixture = Fixture::start_active();
            let index = (fixture.producer.get_status().leader.unwrap().0 + offset) % 4;
            apply_fault(&mut fixture, index);
            fixture.wait_for_next_view(4, PROMPT_REPLY)
        });
        assert_eq!(durations, [PROMPT_REPLY, MAX_WAIT]);
    }
}

#[test]
fn at_most_f_plus_1_disconnected_leaders_are_skipped_in_an_epoch() {
    let mut fixture = Fixture::start_active();
    (0..4).for_each(|index| fixture.producer.handle_disconnected(ValidatorIndex(index)));
    (0..3).for_each(|_| _ = fixture.wait_for_next_view(4, PROMPT_REPLY));
    assert_eq!(fixture.get_attempt(), 2);
}

#[test]
fn timeouts_of_a_quorum_end_the_view_of_an_idle_network() {
    let mut fixture = Fixture::start_active();
    let leader = fixture.producer.get_status().leader.unwrap().0;
    for offset in 1..4 {
        assert_eq!(fixture.get_attempt(), 0);
        fixture.deliver_timeout((leader + offset) % 4);
        fixture.poll_output();
    }
    assert_eq!(fixture.get_attempt(), 1);
}

/// The deadline of a leader that commits while a probe has the replies of two honest validators and of validator 0,
/// which names `forged_id` if that is given. The third honest reply follows the commit.
fn measure_deadline_after_probe(forged_id: Option<u64>) -> Duration {
    let mut fixture = Fixture::start_active();
    fixture.now.elapsed += MAX_WAIT;
    let header = fixture.send_requests(&[1]);
    fixture.now.elapsed += 3 * INTERVAL;
    let Probe { view, probe_id, .. } = fixture.poll_probe();
    fixture.now.elapsed += PROMPT_REPLY;
    fixture.deliver_probe_reply(0, view, forged_id.unwrap_or(probe_id));
    (1..3).for_each(|sender| fixture.deliver_probe_reply(sender, view, probe_id));
    fixture.commit_batches(vec![header]);
    fixture.deliver_probe_reply(3, view, probe_id);
    fixture.measure_deadline(PROMPT_REPLY)
}

#[test]
fn reply_to_a_probe_that_was_never_sent_earns_the_leader_no_slack() {
    assert_eq!(measure_deadline_after_probe(Some(0)), measure_deadline_after_probe(None));
}

#[test]
fn successor_gets_the_batches_of_a_late_view_once_and_a_backlog_only_on_a_slow_network() {
    for (round_trip, payload_bytes, is_standby_expected) in
        [(PROMPT_REPLY, 1 << 10, true), (PROMPT_REPLY, 600 << 10, false), (INTERVAL, 600 << 10, true)]
    {
        let mut fixture = Fixture::start_active();
        fixture.producer.set_round_trip(round_trip);
        let successor = Peer::Validator(fixture.producer.light_client.compute_successor().unwrap());
        fixture.send_payload(payload_bytes);
        let [(_, header)] = list_sent_batches(fixture.poll_output()).try_into().unwrap();
        let copies = vec![(vec![successor], header)];

        fixture.now.elapsed += INTERVAL * 34 / 10;
        let early_batches = list_sent_batches(fixture.poll_output());
        (0..3).for_each(|sender| fixture.deliver_timeout(sender));
        let handover_batches = list_sent_batches(fixture.poll_output());
        let (handover_copies, next_standby_copies): (Vec<_>, Vec<_>) =
            handover_batches.into_iter().partition(|(recipients, _)| *recipients == [successor]);

        assert_eq!(fixture.get_attempt(), 1);
        let expected = if is_standby_expected { (copies, Vec::new()) } else { (Vec::new(), copies) };
        assert_eq!((early_batches, handover_copies), expected);
        assert_eq!(next_standby_copies.len(), usize::from(round_trip == INTERVAL));
    }
}

#[test]
fn timeout_certificate_goes_to_the_followers_in_the_order_of_the_schedule() {
    let mut fixture = Fixture::start_active();
    (0..3).for_each(|sender| fixture.deliver_timeout(sender));
    let recipients: Vec<_> =
        fixture.poll_output().messages.into_iter().flat_map(|envelope| envelope.recipients).collect();
    let chain = fixture.producer.light_client.get_chain();
    let expected = [1, 2, 3, 4].map(|attempt| chain.compute_leader(View::new(Epoch(0), attempt)).unwrap());
    assert_eq!(recipients[..4], expected.map(Peer::Validator));
}

#[test]
fn probe_precedes_the_deadline_only_in_a_network_in_which_it_costs_little() {
    let probe_times_ms = [4, 50, 100, 130].map(|validator_count| {
        let parameters = Parameters::new(validator_count.into(), BEACON_GENESIS_TIME_S);
        let genesis = generate_genesis(SEED, Digest::default(), parameters, validator_count, 1);
        let (committee, now) = (Arc::new(Committee::new(genesis).unwrap()), Duration::ZERO);
        let mut monitor = LeaderMonitor::new(committee.clone(), crate::MIN_BASE_TIMEOUT, Duration::ZERO);
        monitor.start_view(now, View::default(), ValidatorIndex(0), now);
        let batch = crate::PendingBatch { start_time: now, backlog_bytes: 0 };
        monitor.advance_view(now, Some(batch), &mut LightClient::new(committee));
        monitor.get_next_deadline().unwrap().as_millis()
    });
    assert_eq!(probe_times_ms, [32, 36, 40, 40]);
}

#[test]
fn probe_waits_half_an_interval_for_the_rest_of_the_timeouts_once_more_than_f_have_arrived() {
    let delays = [1, 2].map(|timeout_count| {
        let mut fixture = Fixture::start_active();
        fixture.measure_deadline(PROMPT_REPLY);
        fixture.now.elapsed += FIRST_DEADLINE;
        let leader = fixture.producer.get_status().leader.unwrap();
        let followers = (0..4).filter(|&sender| sender != leader.0);
        followers.take(timeout_count).for_each(|sender| fixture.deliver_timeout(sender));
        fixture.wait_for_probe()
    });
    assert_eq!(delays, [Duration::ZERO, INTERVAL / 2]);
}

#[test]
fn view_starts_after_the_slow_start_that_its_time_as_standby_has_not_covered() {
    let mut fixture = Fixture::start_active();
    fixture.producer.set_round_trip(INTERVAL);
    // The second leader is the standby for the first one's slack, and the third for the whole second view.
    assert_eq!(fixture.measure_deadline(PROMPT_REPLY), INTERVAL * 37 / 10);
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), INTERVAL * 33 / 10 + FIRST_DEADLINE);
    assert_eq!(fixture.wait_for_next_view(3, PROMPT_REPLY), FIRST_DEADLINE);
}

#[test]
fn round_trip_lengthens_the_base_timeout_but_not_the_slack() {
    let slacks = [Duration::ZERO, INTERVAL].map(|round_trip| {
        let mut base_timeout = crate::base_timeout::BaseTimeout::new(INTERVAL, 4);
        base_timeout.record_probe(Duration::ZERO, INTERVAL, false);
        let (value, mut deadline) = (base_timeout.get_value(), create_deadline());
        let batch = crate::PendingBatch { start_time: Duration::ZERO, backlog_bytes: 0 };
        let local_value = base_timeout.compute_local_value(round_trip);
        (0..20).for_each(|_| deadline.record_commit(Duration::ZERO, batch, value, local_value));
        deadline.compute_deadline(batch, value) - deadline.compute_due_time(batch, value)
    });
    assert_eq!(slacks.map(|slack| slack.as_millis()), [600, 240]);
}

#[test]
fn round_trip_that_is_too_short_to_raise_the_base_timeout_lengthens_the_round_timeout() {
    let (mut fixture, round_trip) = (Fixture::start_active(), INTERVAL / 8);
    fixture.producer.set_round_trip(round_trip);
    assert_eq!(fixture.measure_deadline(round_trip / 2), COMMIT_DEADLINE + 3 * round_trip);
}

#[test]
fn round_trips_in_the_commit_latency_give_the_next_leader_no_congestion_margin() {
    let durations = [Duration::ZERO, INTERVAL].map(|round_trip| {
        let mut fixture = Fixture::start_active();
        fixture.producer.set_round_trip(round_trip);
        let batch = crate::PendingBatch { start_time: Duration::ZERO, backlog_bytes: 0 };
        fixture.now.elapsed = 5 * INTERVAL;
        (0..100).for_each(|_| {
            fixture.producer.monitor.record_commit(fixture.now.elapsed, batch, View::default())
        });
        fixture.measure_deadline(PROMPT_REPLY);
        // The second view waits for slow start.
        fixture.wait_for_next_view(3, PROMPT_REPLY);
        fixture.wait_for_next_view(3, PROMPT_REPLY)
    });
    assert!(durations[0] > FIRST_DEADLINE + INTERVAL && durations[1] == FIRST_DEADLINE, "{durations:?}");
}

/// Sends one batch whose upload takes `duration` for each leader. Returns the durations of the views that interrupt it.
fn list_interrupted_views(duration: Duration, is_progressing: bool) -> Vec<Duration> {
    let (mut fixture, mut durations) = (Fixture::start_active(), Vec::new());
    fixture.send_requests(&[1]);
    let (mut start_time, mut announced_timeout) = (fixture.now.elapsed, Duration::ZERO);
    while fixture.now.elapsed < start_time + duration && durations.len() < 8 {
        fixture.now.elapsed += PROMPT_REPLY;
        let sent_time = (fixture.now.elapsed - start_time) * is_progressing.into();
        fixture.producer.sample_upload(fixture.now, |_| (duration - sent_time).as_micros() as usize);
        fixture.producer.handle_timer(fixture.now);
        let messages = fixture.poll_output().messages;
        let is_new_view = fixture.get_attempt() as usize > durations.len();
        for envelope in messages {
            match envelope.message {
                Message::Probe(probe) => {
                    (0..4).for_each(|sender| fixture.deliver_probe_reply(sender, probe.view, probe.probe_id))
                }
                Message::TransferNotice { timeout_ms } => {
                    announced_timeout = Duration::from_millis(timeout_ms.into())
                }
                Message::Batch(_) => assert!(is_new_view || !is_progressing, "a running upload was repeated"),
                _ => {}
            }
        }
        if is_new_view {
            durations.push(fixture.now.elapsed - std::mem::replace(&mut start_time, fixture.now.elapsed));
        }
    }
    assert!(!is_progressing || announced_timeout > duration / 2, "{announced_timeout:?}");
    durations
}

#[test]
fn turns_double_until_a_running_upload_fits_and_a_stalled_one_gets_no_such_time() {
    let duration = Duration::from_secs(20);
    let durations = list_interrupted_views(duration, true);
    assert!(durations.len() < 8 && durations.iter().sum::<Duration>() < 2 * duration, "{durations:?}");
    assert!(durations[0] < 4 * INTERVAL, "a leader extended its own duration: {durations:?}");
    let durations = list_interrupted_views(duration, false);
    assert!(durations.len() == 8 && durations.iter().all(|duration| duration.as_secs() < 2), "{durations:?}");
}

#[test]
fn foreign_backlog_extends_the_deadline_only_if_more_than_f_validators_report_it() {
    let attempts = [1, 2].map(|reporter_count| {
        let mut fixture = Fixture::start_active();
        fixture.send_requests(&[1]);
        fixture.now.elapsed += 4 * INTERVAL;
        let Probe { probe_id, view, .. } = fixture.poll_probe();
        for sender in 0..3 {
            let foreign_backlog_bytes = if sender < reporter_count { 16 << 20 } else { 0 };
            let status = ProbeStatus { foreign_backlog_bytes, ..ProbeStatus::default() };
            let reply = Message::ProbeReply {
                probe_id,
                view,
                signature: Some(fixture.sign_timeout(sender, view)),
                status,
            };
            fixture.producer.handle_message(fixture.now, ValidatorIndex(sender).into(), reply);
        }
        fixture.poll_output();
        fixture.get_attempt()
    });
    assert_eq!(attempts, [1, 0]);
}

/// The time until the leader is deposed for a batch, if the replies to its probe state `fsync_times_ms`.
fn measure_deadline_after_fsyncs(fsync_times_ms: [u32; 3]) -> Duration {
    let mut fixture = Fixture::start_active();
    let start_time = fixture.now.elapsed;
    fixture.send_requests(&[1]);
    fixture.now.elapsed += 3 * INTERVAL;
    let Probe { probe_id, view, .. } = fixture.poll_probe();
    for (sender, time_ms) in (0..).zip(fsync_times_ms) {
        let status = ProbeStatus { fsync_time_us: time_ms * 1_000, ..ProbeStatus::default() };
        fixture.deliver_probe_status(sender, view, probe_id, status);
    }
    fixture.wait_for_next_view(0, PROMPT_REPLY);
    fixture.now.elapsed - start_time
}

/// With 4 validators, the margin is at most 18 ms.
#[test]
fn slow_fsyncs_extend_the_deadline_by_a_bounded_margin_unless_only_f_validators_report_them() {
    let margins = [[20, 20, 20], [0, 0, 60_000], [22, 22, 60_000], [60_000; 3]]
        .map(|times_ms| (measure_deadline_after_fsyncs(times_ms) - COMMIT_DEADLINE).as_millis());
    assert_eq!(margins, [0, 0, 12, 18]);
}

#[test]
fn probe_time_that_a_burst_of_messages_explains_counts_half() {
    let measure_ms = |(validator_count, round_trip_ms, probe_ms)| {
        let mut base_timeout =
            crate::base_timeout::BaseTimeout::new(Duration::from_millis(20), validator_count);
        base_timeout.round_trip = Duration::from_millis(round_trip_ms);
        base_timeout.record_probe(Duration::ZERO, Duration::from_millis(probe_ms), false);
        base_timeout.get_value().as_millis()
    };
    let cases = [(100, 0, 20), (100, 0, 120), (100, 0, 1_010), (100, 100, 120), (4, 0, 120)];
    assert_eq!(cases.map(measure_ms), [50, 200, 2_810, 350, 350]);
}

#[test]
fn batches_queued_for_a_forwarder_are_discarded_when_the_leader_changes() {
    let mut fixture = Fixture::start_active();
    let ClientStatus { view, leader, .. } = fixture.producer.get_status();
    let followers: Vec<u16> = (0..4).filter(|&index| Some(ValidatorIndex(index)) != leader).collect();
    fixture.send_requests(&[1]);
    // The successor is unreachable, so it does not become the standby.
    let successor = fixture.producer.light_client.compute_successor().unwrap();
    fixture.producer.poller.set_connected(successor, false);
    let mut forwarder = None;
    while forwarder.is_none() {
        fixture.now.elapsed = fixture.producer.get_next_deadline();
        assert!(fixture.now.elapsed < MAX_WAIT, "no batch was forwarded");
        fixture.producer.handle_timer(fixture.now);
        for Envelope { recipients, message } in fixture.poll_output().messages {
            match message {
                Message::Probe(probe) => followers
                    .iter()
                    .filter(|&&index| index != successor.0)
                    .for_each(|&index| fixture.deliver_probe_reply(index, view, probe.probe_id)),
                Message::ForwardedBatch(_) => forwarder = Some(recipients[0]),
                _ => {}
            }
        }
    }
    fixture.deliver_timeout(leader.unwrap().0);
    fixture.producer.handle_timer(fixture.now);
    let former_leaders = fixture.poll_output().former_leaders;
    assert!(fixture.get_attempt() > view.attempt);
    assert!(former_leaders.iter().any(|&index| Some(index.into()) == forwarder), "{former_leaders:?}");
}
