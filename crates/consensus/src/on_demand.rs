//! With rounds on demand, a test waits for each draw, which takes `beacon_lag + 4` blocks in a row.

use wildgate_beacon::RoundPolicy;
use wildgate_types::{BatchHeader, Block};

use crate::certificates::Certificates;
use crate::context::Context;
use crate::draft::Draft;

fn advances_draw(header: &BatchHeader) -> bool {
    header.draw_count > 0 || !header.beacon_entries.is_empty()
}

/// Whether a draw waits for the leader's next block, which then ignores the block interval.
pub(crate) fn is_draw_waiting(context: &Context, certificates: &Certificates, draft: &Draft<'_>) -> bool {
    let has_uncommitted_step = || {
        let is_step =
            |block: &&Block| !block.beacon_entries.is_empty() || block.list_headers().any(advances_draw);
        certificates
            .find_path(certificates.get_highest().vote.block)
            .is_some_and(|path| path.iter().any(is_step))
    };
    RoundPolicy::new(&context.committee).is_draw_urgent()
        && (draft.beacon_entry.is_some()
            || draft.batches.iter().any(|batch| advances_draw(&batch.signed_header.header))
            || certificates.get_chain().has_shallow_beacon_entry()
            || has_uncommitted_step())
}
