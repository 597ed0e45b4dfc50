//! `timeout_flood`: keeps sending valid timeouts for the current view, and for past and future views.

use std::time::Duration;

use wildgate_consensus::Envelope;
use wildgate_types::{Epoch, Message, Peer, Timeout, View};

use crate::attack::{Attack, AttackContext};

/// The pause between bursts of timeouts, in block intervals.
const BURST_INTERVAL_COUNT: u32 = 2;
/// Each burst goes to the producers, the leader and this many next leaders. All validators share one machine's CPU, so
/// an unlimited flood would measure that machine and not the protocol.
const SUCCESSOR_COUNT: usize = 8;

#[derive(Default)]
pub(super) struct TimeoutFlood {
    last_view: Option<View>,
    timeouts: Vec<Timeout>,
    burst_count: usize,
    next_burst_time: Duration,
}

impl Attack for TimeoutFlood {
    fn advance_state(&mut self, context: &mut AttackContext<'_>) {
        let view = context.replica.get_view();
        if context.poll_view_change(&mut self.last_view) {
            let views =
                [view, view.get_next_attempt(), View::default(), View::new(Epoch(u64::MAX), u32::MAX)];
            self.timeouts = views.map(|view| context.sign_timeout(view)).into();
            (self.burst_count, self.next_burst_time) = (0, context.now);
        }
        if !context.poll_timer(self.next_burst_time) {
            return;
        }
        let mut recipients = context.replica.get_schedule().list_successors(view.attempt);
        recipients.rotate_right(1);
        if self.burst_count > 0 {
            recipients.truncate(SUCCESSOR_COUNT + 1);
        }
        context.record_action();
        recipients.retain(|&index| index != context.replica.get_index());
        context.send_envelope(Envelope {
            recipients: recipients
                .into_iter()
                .map(Peer::Validator)
                .chain(context.replica.list_producers())
                .collect(),
            message: Message::Timeout(self.timeouts[self.burst_count % self.timeouts.len()].clone()),
        });
        self.burst_count += 1;
        self.next_burst_time = context.now + context.block_interval * BURST_INTERVAL_COUNT;
        context.poll_timer(self.next_burst_time);
    }
}
