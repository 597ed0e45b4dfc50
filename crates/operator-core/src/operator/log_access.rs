//! Connects the `SigningLog` to the rounds, the producers, the other operators and the owner's disk.

use std::time::Duration;

use wildgate_types::{CutoffReply, Message, OperatorIndex, Peer, Round, SignedRoundsRequest};

use super::{Operator, RESERVATION_LEAD_MS};
use crate::signing_log::StoredRound;
use crate::{LogWrite, Now};

impl Operator {
    /// `None` until a write has stored `round`.
    pub(super) fn reserve_round(&mut self, unix_ms: u64, round: Round) -> Option<StoredRound> {
        let due_round = self.get_due_round(unix_ms);
        match &mut self.log {
            Some(log) => log.reserve_round(round, due_round),
            None => Some(StoredRound::from_closed_round(round)),
        }
    }

    pub(super) fn reserve_next_round(&mut self, unix_ms: u64) {
        // A drift may end before its next round, so only a round that falls due by a correct clock is stored ahead.
        let lead_ms = unix_ms + RESERVATION_LEAD_MS;
        let round = self.get_clock_round(lead_ms).min(self.get_due_round(lead_ms));
        if round > self.last_round.min(self.get_due_round(unix_ms)) {
            self.reserve_round(unix_ms, round);
        }
    }

    /// The owner performs the write, and then calls `handle_write_result`. There is no further one until then.
    pub fn poll_log_write(&mut self, now: Now) -> Option<LogWrite> {
        self.send_copy_messages(now.uptime);
        self.log.as_mut()?.poll_write(now)
    }

    pub fn handle_write_result(&mut self, unix_ms: u64, is_stored: bool) {
        let replies = self.log.as_mut().map(|log| log.finish_write(is_stored, self.max_due_round));
        self.send_replies(replies.unwrap_or_default());
        self.retry_unstored_rounds(unix_ms);
    }

    pub(super) fn send_replies(&mut self, replies: Vec<(Peer, CutoffReply)>) {
        self.messages
            .extend(replies.into_iter().map(|(sender, reply)| (sender, Message::CutoffReply(reply))));
    }

    /// Unlike other messages, these state a time of the monotonic clock.
    fn send_copy_messages(&mut self, uptime: Duration) {
        let Some(log) = &mut self.log else { return };
        if std::mem::take(&mut self.is_copy_request_due) {
            self.messages.extend(log.list_copy_requests(uptime));
        }
        self.messages.extend(log.take_copies(uptime));
    }

    /// An operator that lacks its own file answers too, or a network without these files could not start.
    pub(super) fn handle_copy_request(
        &mut self,
        unix_ms: u64,
        sender: OperatorIndex,
        request: SignedRoundsRequest,
    ) {
        if let Some(log) = &mut self.log
            && self.copy_paces[sender.to_usize()].take_token(unix_ms)
        {
            log.handle_copy_request(sender, request);
        }
    }
}
