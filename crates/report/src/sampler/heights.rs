//! Counts the committed heights in the samples.

use wildgate_api::{BeaconState, HeightSummary};
use wildgate_control::timeline::Sample;
use wildgate_types::{Height, View};

pub(super) struct HeightReader {
    /// At first the last height before ready, which is read but not counted.
    pub next_height: Height,
    pub earlier_record_count: Option<u64>,
    view: View,
}

impl HeightReader {
    pub fn new(ready_height: Height) -> Self {
        Self { next_height: ready_height, earlier_record_count: None, view: View::default() }
    }

    pub fn add_height(&mut self, height: &HeightSummary, sample: &mut Sample) {
        let previous_view = std::mem::replace(&mut self.view, height.view);
        self.next_height = height.height.get_next();
        if self.earlier_record_count.is_none() {
            self.earlier_record_count = Some(height.first_position.0 + height.record_count);
            return;
        }
        let is_same_epoch = height.view.epoch == previous_view.epoch;
        let previous_attempt = if is_same_epoch { previous_view.attempt } else { 0 };
        sample.record_count += height.record_count;
        sample.height_count += 1;
        sample.epoch_change_count += u64::from(!is_same_epoch);
        sample.view_timeout_count += u64::from(height.view.attempt.saturating_sub(previous_attempt));
        sample.missing_beacon_height_count += u64::from(height.beacon == BeaconState::Missing);
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn heights_after_ready_are_counted_and_skipped_attempts_are_view_timeouts() {
        let (mut reader, mut sample) = (HeightReader::new(Height(40)), Sample::default());
        for (index, (epoch, attempt)) in [(0, 0), (0, 2), (0, 2), (1, 0), (2, 3)].into_iter().enumerate() {
            let height = json!({
                "height": 40 + index, "hash": "00".repeat(32), "view": {"epoch": epoch, "attempt": attempt},
                "leader": 0, "leader_source": "rotation", "signer_count": 3, "first_position": 100 + index,
                "record_count": 1, "beacon": {"status": "missing"},
            });
            reader.add_height(&serde_json::from_value(height).unwrap(), &mut sample);
        }
        assert_eq!((reader.earlier_record_count, sample.record_count), (Some(101), 4));
        assert_eq!((sample.epoch_change_count, sample.view_timeout_count), (2, 5));
    }
}
