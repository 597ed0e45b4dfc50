//! Chooses the rounds of new draws, without a request for the gateway's `next_draw_round` before each.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use wildgate_beacon::get_next_draw_round;
use wildgate_node::get_unix_time_ms;
use wildgate_sdk::Client;
use wildgate_types::{BeaconMode, Parameters, Round};

use crate::workload::GeneratedDraw;

const REFUSAL_DELAY: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

pub(crate) enum DrawRounds {
    Periodic {
        parameters: Parameters,
        /// Corrects for a gateway whose clock differs from this machine's by more than a period.
        round_offset: i64,
    },
    OnDemand {
        /// The first round that no draw is known to have taken.
        next_round: AtomicU64,
        /// Locked, so that one request for the status serves all draws that were refused on a round.
        client: tokio::sync::Mutex<Client>,
    },
}

impl DrawRounds {
    pub fn new(parameters: Parameters, client: &Client, gateway_round: Round) -> Self {
        if parameters.beacon_mode == BeaconMode::OnDemand {
            return Self::OnDemand { next_round: gateway_round.0.into(), client: client.clone().into() };
        }
        let local_round = get_next_draw_round(&parameters, get_unix_time_ms());
        let offset = gateway_round.0.wrapping_sub(local_round.0).cast_signed();
        Self::Periodic { parameters, round_offset: if offset.abs() > 1 { offset + 1 } else { 0 } }
    }

    pub fn get_next_round(&self) -> Round {
        Round(match self {
            Self::Periodic { parameters, round_offset } => {
                get_next_draw_round(parameters, get_unix_time_ms()).0.saturating_add_signed(*round_offset)
            }
            Self::OnDemand { next_round, .. } => next_round.load(Ordering::Relaxed),
        })
    }

    /// The `draws` of a request all name one round.
    pub fn record_saved_draws(&self, draws: &[GeneratedDraw]) {
        if let (Self::OnDemand { next_round, .. }, Some(draw)) = (self, draws.first()) {
            next_round.fetch_max(draw.request.round.get_next().0, Ordering::Relaxed);
        }
    }

    /// Returns when a draw that was refused on `refused_round` should be sent again.
    pub async fn wait_for_later_round(&self, refused_round: Round) {
        if let Self::OnDemand { next_round, client } = self {
            let client = client.lock().await;
            if self.get_next_round() <= refused_round
                && let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIMEOUT, client.get_status()).await
            {
                next_round.fetch_max(status.next_draw_round.0, Ordering::Relaxed);
            }
            next_round.fetch_max(refused_round.get_next().0, Ordering::Relaxed);
        } else {
            tokio::time::sleep(REFUSAL_DELAY).await;
        }
    }
}
