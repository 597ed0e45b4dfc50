//! Lets a producer verify several of the leader's reports at once while none of them concerns it.
//!
//! A commit proof costs two pairing checks. With 60 gateways on one machine, checking every proof in each of
//! them takes more CPU than all validators do. See `journal/many-gateways.md`.

use std::time::Duration;

use wildgate_types::{Block, ProducerId, Progress, ValidatorIndex};

/// The first two producers verify each report at once, and each further one waits this much longer.
const DELAY_PER_PRODUCER: Duration = Duration::from_millis(50);
const MAX_DELAY: Duration = Duration::from_secs(1);

struct DeferredReport {
    sender: ValidatorIndex,
    progress: Progress,
    deadline: Duration,
}

pub(crate) struct ReportDeferral {
    delay: Duration,
    deferred: Option<DeferredReport>,
}

pub(crate) fn list_blocks(progress: &Progress) -> &[Block] {
    progress.committed.as_ref().map_or(&[], |segment| &segment.blocks)
}

impl ReportDeferral {
    pub fn new(producer: ProducerId) -> Self {
        let delay = MAX_DELAY.min(DELAY_PER_PRODUCER * producer.0.saturating_sub(1).into());
        Self { delay, deferred: None }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deferred.as_ref().map(|deferred| deferred.deadline)
    }

    pub fn take_report(&mut self) -> Option<(ValidatorIndex, Progress)> {
        self.deferred.take().map(|deferred| (deferred.sender, deferred.progress))
    }

    /// Returns the reports to verify now, in order. Only a routine report may wait.
    pub fn push_report(
        &mut self,
        now: Duration,
        sender: ValidatorIndex,
        mut progress: Progress,
        is_routine: bool,
    ) -> impl Iterator<Item = (ValidatorIndex, Progress)> + use<> {
        let mut deadline = now + self.delay;
        if let Some(earlier) = self.deferred.take_if(|earlier| earlier.is_continued_by(sender, &progress)) {
            deadline = earlier.deadline;
            match (earlier.progress.committed, &mut progress.committed) {
                (Some(mut earlier), Some(later)) => {
                    earlier.blocks.append(&mut later.blocks);
                    later.blocks = earlier.blocks;
                }
                (earlier, later @ None) => *later = earlier,
                (None, Some(_)) => {}
            }
        }
        let earlier = self.take_report();
        self.deferred = Some(DeferredReport { sender, progress, deadline });
        let is_due = !is_routine || deadline <= now;
        earlier.into_iter().chain(if is_due { self.take_report() } else { None })
    }
}

impl DeferredReport {
    fn is_continued_by(&self, sender: ValidatorIndex, progress: &Progress) -> bool {
        let (earlier, later) = (list_blocks(&self.progress), list_blocks(progress));
        let is_adjacent = (earlier.last().zip(later.first()))
            .is_none_or(|(last, first)| last.get_height().get_next() == first.get_height());
        let is_full = self.progress.committed.as_ref().is_some_and(|segment| segment.is_full());
        sender == self.sender && is_adjacent && !is_full
    }
}
