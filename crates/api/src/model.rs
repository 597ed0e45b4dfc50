//! The JSON bodies of the HTTP API.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use wildgate_beacon::{BeaconLedger, DrawRequest, DrawState, compute_outcome, get_schedule_seed};
use wildgate_types::{
    Block, Digest, Height, OperatorIndex, Parameters, Position, QuorumCertificate, Round, ValidatorIndex,
    View,
};

pub const IDEMPOTENCY_KEY_HEADER: &str = "idempotency-key";
/// On the result of a read: the node's committed height before the read. The response lacks nothing up to it.
pub const START_HEIGHT_HEADER: &str = "wildgate-start-height";
/// On the result of a read: the node's committed height, which covers all of the response but a stream's events.
pub const HEIGHT_HEADER: &str = "wildgate-height";
/// On the result of a read: present if the node has seen no recent commit.
pub const STALLED_HEADER: &str = "wildgate-stalled";

/// States that the records of one request are saved at consecutive positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Receipt {
    #[schema(value_type = u64)]
    pub first_position: Position,
    #[schema(value_type = u64)]
    pub record_count: u32,
    /// The block that has the records.
    #[schema(value_type = u64)]
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Status {
    #[schema(value_type = String)]
    pub network_id: Digest,
    /// False while a gateway answers reads but refuses writes.
    pub ready: bool,
    #[schema(value_type = u64)]
    pub committed_height: Height,
    /// The position that the next record will get.
    pub record_count: u64,
    #[schema(value_type = crate::schema::ViewSchema)]
    pub view: View,
    /// The leader of `view`; null until the node has entered a view.
    #[schema(value_type = Option<u16>, required = true)]
    pub leader: Option<ValidatorIndex>,
    /// The round for a new draw: the first that is due at least 2 s from now or, on demand, not yet closed.
    #[schema(value_type = u64)]
    pub next_draw_round: Round,
    pub beacon_period_s: u32,
    /// Only with `retain`: the first position that has not been removed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = u64, required = false)]
    pub first_position: Option<Position>,
    /// Only with `retain`: the time after a write's first attempt for which a retry with its key is saved only once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    pub retry_window_s: Option<u32>,
}

/// A committed block. Only `signer_count` may differ between honest nodes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightSummary {
    #[schema(value_type = u64)]
    pub height: Height,
    #[schema(value_type = String)]
    pub hash: Digest,
    #[schema(value_type = crate::schema::ViewSchema)]
    pub view: View,
    /// 0 at height 0, which has no leader.
    #[schema(value_type = u16)]
    pub leader: ValidatorIndex,
    pub leader_source: LeaderSource,
    /// The signers of the block's certificate, or the quorum if its leader forged that certificate.
    pub signer_count: u32,
    #[schema(value_type = u64)]
    pub first_position: Position,
    pub record_count: u64,
    #[schema(value_type = crate::schema::BeaconStateSchema)]
    pub beacon: BeaconState,
}

impl HeightSummary {
    /// `ledger` must have reached `block`, and `certificate` must be for `block`.
    pub fn new(
        parameters: &Parameters,
        ledger: &BeaconLedger,
        block: &Block,
        certificate: &QuorumCertificate,
    ) -> Self {
        let seed = get_schedule_seed(parameters, ledger, block.rank.view.epoch);
        Self {
            height: block.get_height(),
            hash: certificate.vote.block,
            view: block.rank.view,
            leader: block.proposer,
            leader_source: if seed.is_some() { LeaderSource::Beacon } else { LeaderSource::Rotation },
            signer_count: certificate.aggregate.signers.count_signers() as u32,
            first_position: block.first_position,
            record_count: block.count_records(),
            beacon: ledger.get_state(block.get_height()).map_or(BeaconState::Missing, |state| {
                BeaconState::Value {
                    round: state.round,
                    value: state.value,
                    committed_height: state.committed_height,
                    operators: state.operators,
                }
            }),
        }
    }
}

/// `rotation` in an epoch that started without a beacon value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum LeaderSource {
    Beacon,
    Rotation,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "status", rename_all = "snake_case")]
pub enum BeaconState {
    Value { round: Round, value: Digest, committed_height: Height, operators: [OperatorIndex; 2] },
    Missing,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HeightPage {
    pub heights: Vec<HeightSummary>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Draw {
    #[schema(value_type = u64)]
    pub position: Position,
    pub status: DrawStatus,
    #[schema(value_type = u64)]
    pub round: Round,
    /// Null while the draw is pending.
    #[schema(required = true)]
    pub outcome: Option<Vec<i64>>,
    /// The height that committed `round`; null until then.
    #[schema(value_type = Option<u64>, required = true)]
    pub beacon_height: Option<Height>,
    /// The round's value may have been public before the draw was saved. It is final once the draw is ready.
    pub late: bool,
    /// Present only if true: `late` is false, but nothing proves that. Release 0.5.0 or earlier saved the draw, in a network of format version 1.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub late_unproven: bool,
    /// A test chose the outcome, which is possible only if genesis has `allow_forced_draws`.
    #[serde(default)]
    #[schema(required = true)]
    pub forced: bool,
}

impl Draw {
    /// `record` is the stored text of the record whose draw is `request`.
    pub fn new(position: Position, record: &[u8], request: &DrawRequest, state: DrawState) -> Self {
        let forced_outcome = state.forced_outcome.filter(|outcome| request.permits_outcome(outcome));
        Self {
            forced: forced_outcome.is_some(),
            position,
            status: if state.value.is_some() { DrawStatus::Ready } else { DrawStatus::Pending },
            round: request.round,
            outcome: state
                .value
                .map(|value| forced_outcome.unwrap_or_else(|| compute_outcome(&value, record, request))),
            beacon_height: state.beacon_height,
            late: state.is_late,
            late_unproven: state.is_late_unproven,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DrawStatus {
    Pending,
    Ready,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DrawPage {
    pub draws: Vec<Draw>,
    /// The `from` of the next page, with a filter or `order=desc`. A descending page that reaches position 0 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>, nullable = false)]
    pub next_position: Option<Position>,
}
