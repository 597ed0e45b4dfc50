//! Decides when to seal a batch that is not full.
//!
//! Every batch costs each validator a signature check, so the producer seals about one per block. A
//! record waits least if that batch reaches the leader just before its proposal.

use std::time::Duration;

/// Covers timer granularity and the transfer. A leader waits briefly for a late batch, whereas an early
/// one leaves out records that could have made the block.
const DELIVERY_MARGIN: Duration = Duration::from_millis(1);

pub(crate) struct SealPacer {
    pub min_block_interval: Duration,
    /// A moving average of the time from the decision to seal until the batch is sent.
    seal_duration: Duration,
    last_seal_time: Option<Duration>,
    /// When the oldest queued request arrived.
    queue_time: Option<Duration>,
    /// When the leader said that it will propose next, until a batch is sealed for that proposal.
    proposal_time: Option<Duration>,
}

impl SealPacer {
    pub fn new(min_block_interval: Duration) -> Self {
        Self {
            min_block_interval,
            queue_time: None,
            seal_duration: Duration::ZERO,
            last_seal_time: None,
            proposal_time: None,
        }
    }

    pub fn handle_hint(&mut self, now: Duration, next_proposal_delay: Duration) {
        self.proposal_time = Some(now + next_proposal_delay);
    }

    pub fn record_queued_request(&mut self, now: Duration) {
        self.queue_time.get_or_insert(now);
    }

    /// Returns how long the batch's first request has waited.
    pub fn record_seal(&mut self, now: Duration) -> Duration {
        self.last_seal_time = Some(now);
        // A full batch is sealed ahead of time; the rest of the queue still needs that proposal.
        let arrival_time = now + self.seal_duration + DELIVERY_MARGIN;
        self.proposal_time.take_if(|proposal_time| *proposal_time <= arrival_time);
        now - self.queue_time.take().unwrap_or(now)
    }

    pub fn record_seal_duration(&mut self, duration: Duration) {
        self.seal_duration = (self.seal_duration * 7 + duration.min(self.min_block_interval / 4)) / 8;
    }

    /// The earliest time that is `spacing` after the last seal.
    pub fn compute_spaced_time(&self, spacing: Duration) -> Duration {
        self.last_seal_time.map_or(Duration::ZERO, |time| time + spacing)
    }

    /// The time from which queued requests are to be sealed; `now` if that is at once.
    pub fn compute_seal_time(
        &self,
        now: Duration,
        has_uncommitted_batch: bool,
        block_interval: Duration,
    ) -> Duration {
        let Some(last_seal_time) = self.last_seal_time else { return now };
        let Some(proposal_time) = self.proposal_time else {
            return if has_uncommitted_batch { last_seal_time + block_interval } else { now };
        };
        // The bounds keep a lying leader from forcing tiny batches, or from postponing its deadline.
        let min_spacing = if has_uncommitted_batch { self.min_block_interval / 3 } else { Duration::ZERO };
        let hinted_time = proposal_time.saturating_sub(self.seal_duration + DELIVERY_MARGIN);
        hinted_time.clamp(last_seal_time + min_spacing, last_seal_time + block_interval * 3 / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(90);

    fn create_pacer_after_seal() -> (SealPacer, Duration) {
        let (mut pacer, start) = (SealPacer::new(INTERVAL), Duration::from_secs(1));
        pacer.record_seal(start);
        (pacer, start)
    }

    #[test]
    fn seals_at_once_on_an_idle_network() {
        let (mut pacer, start) = create_pacer_after_seal();
        assert_eq!(pacer.compute_seal_time(start, false, INTERVAL), start);
        pacer.handle_hint(start, INTERVAL);
        let now = start + Duration::from_secs(1);
        assert!(pacer.compute_seal_time(now, false, INTERVAL) <= now);
    }

    #[test]
    fn seals_just_before_the_hinted_proposal() {
        let (mut pacer, start) = create_pacer_after_seal();
        pacer.handle_hint(start + Duration::from_millis(30), Duration::from_millis(40));
        let expected = start + Duration::from_millis(70) - DELIVERY_MARGIN;
        assert_eq!(pacer.compute_seal_time(start, true, INTERVAL), expected);
        pacer.record_seal(expected);
        assert_eq!(pacer.compute_seal_time(expected, true, INTERVAL), expected + INTERVAL);
    }

    #[test]
    fn keeps_the_hint_after_an_early_full_batch() {
        let (mut pacer, start) = create_pacer_after_seal();
        pacer.handle_hint(start, Duration::from_millis(60));
        pacer.record_seal(start + Duration::from_millis(10));
        assert_eq!(
            pacer.compute_seal_time(start, true, INTERVAL),
            start + Duration::from_millis(60) - DELIVERY_MARGIN
        );
    }

    #[test]
    fn bounds_the_effect_of_false_hints() {
        let (mut pacer, start) = create_pacer_after_seal();
        pacer.handle_hint(start, Duration::ZERO);
        assert_eq!(pacer.compute_seal_time(start, true, INTERVAL), start + INTERVAL / 3);
        pacer.handle_hint(start + INTERVAL, Duration::from_secs(1));
        assert_eq!(pacer.compute_seal_time(start, true, INTERVAL), start + INTERVAL * 3 / 2);
    }
}
