//! Which traffic raises the transfer timeout, and how long a producer announces it.

use std::collections::VecDeque;

use wildgate_types::{ProbeStatus, VoteData};

use super::*;

const TIME_STEP: Duration = Duration::from_millis(5);
const COPY_TIME: Duration = Duration::from_secs(6);
const MAX_VIEW_TIME: Duration = Duration::from_secs(600);

/// The producer's unsent bytes and each validator's status.
type LinkState = (usize, ProbeStatus);

fn build_upload_state(remaining_time: Duration) -> LinkState {
    (remaining_time.as_micros() as usize, ProbeStatus::default())
}

fn build_receiving_state(proposal_step: u32) -> LinkState {
    (0, ProbeStatus { is_receiving: true, proposal_step, ..ProbeStatus::default() })
}

impl Fixture {
    /// Runs until the view changes or for `timeout`. `get_state` takes the time since the call.
    /// Returns that time, and each `TransferNotice`'s time and `timeout_ms`.
    fn run_view(
        &mut self,
        timeout: Duration,
        get_state: impl Fn(Duration) -> LinkState,
    ) -> (Duration, Vec<(Duration, u32)>) {
        let (view, mut time, mut notices) = (self.producer.get_status().view, Duration::ZERO, Vec::new());
        while self.producer.get_status().view == view && time < timeout {
            (time, self.now.elapsed) = (time + TIME_STEP, self.now.elapsed + TIME_STEP);
            let (unsent_bytes, status) = get_state(time);
            self.producer.sample_upload(self.now, |_| unsent_bytes);
            self.producer.handle_timer(self.now);
            for envelope in self.poll_output().messages {
                match envelope.message {
                    Message::Probe(probe) => (0..4).for_each(|sender| {
                        self.deliver_probe_status(sender, probe.view, probe.probe_id, status)
                    }),
                    Message::TransferNotice { timeout_ms } => notices.push((time, timeout_ms)),
                    _ => {}
                }
            }
        }
        (time, notices)
    }

    /// The durations of `view_count` views without a commit.
    fn run_views(&mut self, view_count: usize, get_state: impl Fn(Duration) -> LinkState) -> Vec<Duration> {
        (0..view_count).map(|_| self.run_view(MAX_VIEW_TIME, &get_state).0).collect()
    }
}

/// Each copy of the batch takes `COPY_TIME`, and the next one starts a second later.
fn build_repeated_upload_state(time: Duration) -> LinkState {
    let copy_age_ms = time.as_millis() % (COPY_TIME.as_millis() + 1_000);
    build_upload_state(COPY_TIME.saturating_sub(Duration::from_millis(copy_age_ms as u64)))
}

/// The returned batch is uncommitted, and the transfer timeout exceeds a minute.
fn start_with_interrupted_upload() -> (Fixture, SignedBatchHeader) {
    let mut fixture = Fixture::start_active();
    let header = fixture.send_requests(&[1]);
    fixture.run_views(8, |time| build_upload_state(MAX_VIEW_TIME - time));
    assert!(fixture.producer.monitor.transfer.get_timeout().as_secs() > 60);
    (fixture, header)
}

#[test]
fn resent_batch_does_not_lengthen_the_turns_of_a_partition() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    let durations = fixture.run_views(14, build_repeated_upload_state);
    assert!(
        durations[13] > COPY_TIME && durations.iter().all(|&duration| duration < 2 * COPY_TIME),
        "{durations:?}"
    );
}

#[test]
fn partitioned_leaders_cost_one_upload_each_even_with_a_long_transfer_timeout() {
    let durations = start_with_interrupted_upload().0.run_views(6, build_repeated_upload_state);
    assert!(durations.iter().all(|duration| (COPY_TIME..2 * COPY_TIME).contains(duration)), "{durations:?}");
}

#[test]
fn turn_after_a_completed_upload_does_not_grow_with_the_upload_time() {
    let upload_time = Duration::from_secs(50);
    let (mut fixture, _) = start_with_interrupted_upload();
    let durations = fixture.run_views(1, |time| build_upload_state(upload_time.saturating_sub(time)));
    assert_eq!((durations[0] - upload_time).as_secs(), 5);
}

#[test]
fn resent_proposal_does_not_lengthen_the_turns_of_a_partition() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    let durations = fixture.run_views(14, |time| build_receiving_state((time >= COPY_TIME).into()));
    assert!(
        durations[13] > COPY_TIME && durations.iter().all(|&duration| duration < 2 * COPY_TIME),
        "{durations:?}"
    );
}

#[test]
fn transfer_time_of_proposals_does_not_raise_the_backoff_of_a_partition() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    let get_state = |time: Duration| build_receiving_state((time >= COPY_TIME).into());
    fixture.run_views(8, get_state);
    let proposal_delay_ms = COPY_TIME.as_millis() as u32;
    let durations = fixture.run_views(8, |time| (0, ProbeStatus { proposal_delay_ms, ..get_state(time).1 }));
    assert!(durations.iter().all(|duration| (COPY_TIME..2 * COPY_TIME).contains(duration)), "{durations:?}");
}

#[test]
fn message_after_a_certified_proposal_counts_as_a_transfer() {
    let (mut fixture, _) = start_with_interrupted_upload();
    let rank = Rank { view: fixture.producer.get_status().view, step: 1 };
    let vote = VoteData { rank, ..fixture.certificate.vote };
    let aggregate = fixture.sign_with_quorum(&vote.hash_message(&fixture.committee));
    let mut progress = fixture.build_progress(1);
    progress.sync_info.highest_certificate = QuorumCertificate { vote, aggregate };
    fixture.deliver_progress(0, progress);
    assert_eq!(fixture.run_view(5 * COPY_TIME, |_| build_receiving_state(1)).0, 5 * COPY_TIME);
}

#[test]
fn last_receivers_extend_a_transfer_by_at_most_its_proven_time() {
    let extensions = [Duration::ZERO, COPY_TIME].map(|proven_time| {
        let (mut fixture, _) = start_with_interrupted_upload();
        let (start_time, view) = (fixture.now.elapsed, fixture.producer.get_status().view);
        fixture.run_view(proven_time, |_| build_receiving_state(0));
        while fixture.producer.get_status().view == view {
            fixture.now.elapsed += TIME_STEP;
            for envelope in fixture.poll_output().messages {
                let Message::Probe(probe) = envelope.message else { continue };
                for sender in 0..4 {
                    let status = ProbeStatus { is_receiving: sender == 0, ..ProbeStatus::default() };
                    fixture.deliver_probe_status(sender, view, probe.probe_id, status);
                }
            }
        }
        fixture.now.elapsed - start_time - proven_time
    });
    assert!(
        extensions[0].as_secs() == 0 && (COPY_TIME..2 * COPY_TIME).contains(&extensions[1]),
        "{extensions:?}"
    );
}

#[test]
fn probes_that_an_upload_delays_do_not_raise_the_backoff_of_a_partition() {
    let mut fixture = Fixture::start_active();
    fixture.send_requests(&[1]);
    fixture.run_views(8, build_repeated_upload_state);
    let durations = [(); 20].map(|()| {
        fixture.now.elapsed += Duration::from_secs(1);
        let messages = fixture.poll_output().messages;
        let Some(Message::Probe(probe)) =
            messages.iter().map(|it| &it.message).find(|it| matches!(it, Message::Probe(_)))
        else {
            panic!("no probe was due")
        };
        fixture.now.elapsed += Duration::from_millis(600);
        (0..4).for_each(|sender| {
            fixture.deliver_probe_status(sender, probe.view, probe.probe_id, ProbeStatus::default())
        });
        fixture.run_view(MAX_VIEW_TIME, build_repeated_upload_state).0
    });
    assert!(durations.iter().all(|duration| (COPY_TIME..2 * COPY_TIME).contains(duration)), "{durations:?}");
}

#[test]
fn probe_that_an_announced_upload_delays_is_repeated_only_once_a_second() {
    let (mut fixture, _) = start_with_interrupted_upload();
    let (mut open_probes, mut probe_count, mut time) = (VecDeque::new(), 0, Duration::ZERO);
    while time < COPY_TIME {
        (time, fixture.now.elapsed) = (time + TIME_STEP, fixture.now.elapsed + TIME_STEP);
        fixture.producer.sample_upload(fixture.now, |_| build_upload_state(MAX_VIEW_TIME - time).0);
        for envelope in fixture.poll_output().messages {
            let Message::Probe(probe) = envelope.message else { continue };
            open_probes.push_back((time + 3 * INTERVAL, probe));
            probe_count += 1;
        }
        if let Some((_, probe)) = open_probes.pop_front_if(|(reply_time, _)| *reply_time <= time) {
            (0..4).for_each(|sender| {
                fixture.deliver_probe_status(sender, probe.view, probe.probe_id, ProbeStatus::default())
            });
        }
    }
    assert_eq!(probe_count, COPY_TIME.as_secs());
}

#[test]
fn transfer_notice_is_repeated_during_an_upload_and_withdrawn_after_it() {
    let (mut fixture, _) = start_with_interrupted_upload();
    let (_, mut notices) =
        fixture.run_view(COPY_TIME * 3 / 2, |time| build_upload_state(COPY_TIME.saturating_sub(time)));
    assert!(
        notices.is_sorted_by(|earlier, later| later.0 <= earlier.0 + Duration::from_secs(1)),
        "{notices:?}"
    );
    let (time, timeout_ms) = notices.pop().unwrap();
    assert!(
        timeout_ms == 0 && time > COPY_TIME && (time - COPY_TIME).as_secs() <= 2,
        "{timeout_ms} at {time:?}"
    );
    assert!(notices.len() >= 6 && notices.iter().all(|&(_, timeout_ms)| timeout_ms > 60_000), "{notices:?}");
}

#[test]
fn commit_after_a_fast_upload_withdraws_the_transfer_notice_and_the_next_turn_has_none() {
    let (mut fixture, header) = start_with_interrupted_upload();
    let messages = fixture.commit_batches(vec![header]).messages;
    assert!(messages.iter().any(|envelope| envelope.message == Message::TransferNotice { timeout_ms: 0 }));
    fixture.producer.send_empty_batch(fixture.now, BatchDraws::default());
    assert_eq!(
        fixture.run_view(MAX_VIEW_TIME, |time| build_upload_state(INTERVAL.saturating_sub(time))).1,
        []
    );
}

#[test]
fn wait_behind_an_earlier_upload_does_not_count_against_the_leader() {
    let interval_counts = [0, 1].map(|unsent_bytes| {
        let mut fixture = Fixture::start_active();
        let [first_header, _] = [(); 2].map(|()| fixture.send_requests(&[1]));
        fixture.now.elapsed += COPY_TIME;
        fixture.producer.sample_upload(fixture.now, |_| unsent_bytes);
        for envelope in fixture.commit_batches(vec![first_header]).messages {
            let Message::Probe(probe) = envelope.message else { continue };
            for sender in 0..4 {
                fixture.deliver_probe_status(sender, probe.view, probe.probe_id, ProbeStatus::default());
            }
        }
        let (view_time, _) = fixture.run_view(MAX_VIEW_TIME, |_| build_upload_state(Duration::ZERO));
        view_time.as_millis() / INTERVAL.as_millis()
    });
    assert_eq!(interval_counts, [0, 1]);
}
