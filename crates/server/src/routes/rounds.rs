//! Publishes the committed beacon entries to the `/drand` routes, once they are `beacon_lag` deep.

use std::time::Duration;

use futures::future::BoxFuture;
use wildgate_api::Problem;
use wildgate_node::get_unix_time_ms;
use wildgate_types::{BlsSignature, Round};

use crate::RoundSource;
use crate::reader::ReadState;

impl RoundSource for ReadState {
    fn get_signature(&self, round: Round) -> Option<BlsSignature> {
        let mut signature =
            self.index.read_ledger(|ledger| Some(ledger.get_published_round(round)?.group_signature))?;
        if let Some(editor) = self.source.get_editor() {
            editor.edit_round(round, &mut signature);
        }
        Some(signature)
    }

    fn get_latest_round(&self) -> Option<Round> {
        let due_round = self.get_due_round();
        self.index.read_ledger(|ledger| Some(ledger.get_latest_published_round(due_round)?.round))
    }

    fn get_due_round(&self) -> Round {
        self.index.read_ledger(|ledger| ledger.get_due_round(get_unix_time_ms()))
    }

    fn check_readable(&self) -> Result<(), Problem> {
        ReadState::check_readable(self)
    }

    fn can_obtain_round(&self, _: Round) -> bool {
        self.source.can_fetch_skipped_rounds()
    }

    fn fetch_past_round(&self, round: Round) -> BoxFuture<'_, Option<BlsSignature>> {
        Box::pin(async move {
            let is_committed = || self.index.read_ledger(|ledger| ledger.contains_round(round));
            let is_committed_or_skipped = || is_committed() || self.get_latest_round() > Some(round);
            self.index.wait_until(is_committed_or_skipped, Duration::MAX).await;
            if !is_committed() {
                return self.source.fetch_skipped_round(round).await;
            }
            self.wait_for_round(round).await;
            self.get_signature(round)
        })
    }

    fn wait_for_round(&self, round: Round) -> BoxFuture<'_, ()> {
        Box::pin(self.round_waiters.wait_for_round(round, |_| true))
    }
}
