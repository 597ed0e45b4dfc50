//! Sends this validator's timeout to growing groups of relays while a deadline is overdue, and keeps the others'.

use std::collections::BTreeMap;
use std::time::Duration;

use wildgate_types::{Message, Timeout, TimeoutCertificate, ValidatorIndex, Verified};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::effects::{Effects, Unsynced};
use crate::interface::{Event, TimeoutCause};
use crate::relay::{RELAY_GROUP_ENDS, Relay};
use crate::signer_history::SignerHistory;
use crate::timers::Timer;
use crate::timing::{RELAY_GROUP_FACTOR, RETRANSMISSION_INTERVAL};

/// After its broadcast, a timeout is repeated to this many validators in rotation. One that lacked it broadcasts
/// its own again, so a network without a quorum is nearly idle, and notices within seconds that it has one.
const PROBE_RECIPIENT_COUNT: usize = 3;

#[derive(Clone, Copy)]
enum Recipients {
    /// An index into `RELAY_GROUP_ENDS`.
    RelayGroup(usize),
    All,
    /// The number of validators probed so far.
    Probe(usize),
}

struct OwnTimeout {
    timeout: Unsynced<Timeout>,
    next_recipients: Recipients,
    next_send_time: Duration,
    last_broadcast_time: Duration,
}

#[derive(Default)]
pub(crate) struct Timeouts {
    own: Option<OwnTimeout>,
    relay: Option<Relay>,
    /// Each validator's timeout for a view that this one has not entered.
    early_timeouts: BTreeMap<ValidatorIndex, Timeout>,
}

impl Timeouts {
    /// Returns the timeouts that arrived before the evidence for the view, as they can after a fast skip.
    pub fn start_view(&mut self, context: &Context) -> Vec<(ValidatorIndex, Timeout)> {
        self.discard_timeouts();
        let outdated = self.early_timeouts.extract_if(.., |_, timeout| timeout.view <= context.view);
        outdated.filter(|(_, timeout)| timeout.view == context.view).collect()
    }

    /// Forgets the current view's timeouts. Those of separate late rounds must not add up to a certificate.
    pub fn discard_timeouts(&mut self) {
        self.own = None;
        self.relay = None;
    }

    /// Whether more than `f` validators wait for this one to end the view.
    pub fn is_active_relay(&self, context: &Context) -> bool {
        self.relay.as_ref().is_some_and(|relay| relay.count_senders() > context.committee.get_fault_limit())
    }

    pub fn insert_early_timeout(&mut self, sender: ValidatorIndex, timeout: Timeout) {
        self.early_timeouts.insert(sender, timeout);
    }

    /// `timeout` is for the current view.
    pub fn insert_timeout(
        &mut self,
        context: &Context,
        sender: ValidatorIndex,
        timeout: Timeout,
        signer_history: &SignerHistory,
    ) {
        let relay = self.relay.get_or_insert_with(|| Relay::new(context));
        let is_new = relay.insert_share(sender, timeout.signature, signer_history.is_proven(sender));
        if is_new && let Some(own @ OwnTimeout { next_recipients: Recipients::Probe(_), .. }) = &mut self.own
        {
            own.next_recipients = Recipients::All;
            own.next_send_time = own.last_broadcast_time + get_broadcast_interval(context);
        }
    }

    /// Call while the view is overdue.
    pub fn advance_own_timeout(
        &mut self,
        context: &Context,
        certificates: &mut Certificates,
        cause: TimeoutCause,
        signer_history: &SignerHistory,
        effects: &mut Effects,
    ) {
        if self.own.is_none() {
            let timeout = certificates.safety.sign_timeout(context.view, effects);
            effects.report_event(Event::TimedOut { view: context.view, cause });
            self.insert_timeout(context, context.index, *timeout.get_local(), signer_history);
            // The share may complete a certificate, which only the start of a step forms.
            effects.timers.set_timer(Timer::Relay, context.now);
            let is_resignation = cause == TimeoutCause::LeaderResigned && context.is_leader();
            self.own = Some(OwnTimeout {
                timeout,
                next_recipients: if is_resignation { Recipients::All } else { Recipients::RelayGroup(0) },
                next_send_time: context.now,
                last_broadcast_time: context.now,
            });
        }
        if let Some(own) = &mut self.own {
            if own.next_send_time <= context.now {
                own.send_timeout(context, effects);
            }
            effects.timers.set_timer(Timer::TimeoutResend, own.next_send_time);
        }
    }

    pub fn form_certificate(
        &mut self,
        context: &Context,
        effects: &mut Effects,
    ) -> Option<Verified<TimeoutCertificate>> {
        self.relay.as_mut()?.form_certificate(context, effects)
    }

    /// Call while the view is overdue. A relay that sees progress may hold stale timeouts.
    pub fn advance_amplification(&mut self, context: &Context, effects: &mut Effects) {
        if let Some(relay) = &mut self.relay {
            relay.advance_amplification(context, effects);
        }
    }
}

/// It grows with the committee, as all validators may broadcast.
fn get_broadcast_interval(context: &Context) -> Duration {
    RETRANSMISSION_INTERVAL * context.committee.get_validator_count().div_ceil(100) as u32
}

impl OwnTimeout {
    fn send_timeout(&mut self, context: &Context, effects: &mut Effects) {
        let mut recipients = context.list_successors();
        let mut pause = RETRANSMISSION_INTERVAL;
        match self.next_recipients {
            Recipients::RelayGroup(index) => {
                let start = index.checked_sub(1).map_or(0, |previous| RELAY_GROUP_ENDS[previous]);
                recipients = recipients.into_iter().take(RELAY_GROUP_ENDS[index]).skip(start).collect();
                // Broadcasts by all validators would saturate a shared machine, and a hostile third seldom fills
                // every group, so they are left for views that are really stuck.
                self.next_recipients = Recipients::All;
                if index + 1 < RELAY_GROUP_ENDS.len() {
                    pause = pause.min(context.timing.scale_base_timeout(RELAY_GROUP_FACTOR) * (1 << index));
                    self.next_recipients = Recipients::RelayGroup(index + 1);
                }
            }
            Recipients::All => {
                self.last_broadcast_time = context.now;
                self.next_recipients = Recipients::Probe(0);
            }
            Recipients::Probe(probed_count) => {
                // Each validator starts after its own position in the schedule, which spreads the probes.
                let others = recipients.iter().cycle().skip_while(|&&index| index != context.index);
                let others = others.filter(|&&index| index != context.index).copied();
                recipients =
                    others.skip(probed_count % (recipients.len() - 1)).take(PROBE_RECIPIENT_COUNT).collect();
                self.next_recipients = Recipients::Probe(probed_count + PROBE_RECIPIENT_COUNT);
            }
        }
        effects.send_after_sync(recipients, self.timeout.map(Message::Timeout));
        self.next_send_time = context.now + pause;
    }
}
