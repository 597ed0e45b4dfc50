//! The names of hostile behaviors, and the evidence that honest validators keep of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::{BeaconAttestation, Committee, SignerSet, ValidatorIndex, Vote};

#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    schemars::JsonSchema,
    strum::Display,
    strum::EnumString,
    strum::VariantArray,
    strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case", ascii_case_insensitive)]
pub enum Behavior {
    Silent,
    StallLeader,
    SlowLeader,
    Censor,
    Equivocate,
    DiscardParent,
    WithholdData,
    WithholdCertificate,
    InvalidSignatures,
    TimeoutFlood,
    OmitBeacon,
    ForgeBeacon,
    ForgeRecords,
    LieToClients,
    GrindSchedule,
    FloodCertificates,
    HideBlock,
    SplitViews,
    RaiseDeadlines,
    ForgeCheckpoints,
}

impl Behavior {
    /// The behaviors that `--hostile` and the presets assign evenly. Adding one would change each seed's assignment.
    pub fn list_even_mix() -> Vec<Self> {
        Self::VARIANTS.iter().copied().filter(|&behavior| behavior <= Self::HideBlock).collect()
    }

    /// Whether an honest leader gets no valid vote from a validator with this behavior.
    pub fn withholds_votes(&self) -> bool {
        matches!(self, Self::Silent | Self::InvalidSignatures | Self::HideBlock | Self::SplitViews)
    }
}

/// What one validator does wrong at present. The default is an honest validator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hostility {
    pub behaviors: Vec<Behavior>,
    /// `censor` drops the batches with this record key, or all batches if it is `None`.
    pub censored_key: Option<String>,
    /// The validators that are hostile at present. Honest validators receive an empty list.
    pub colluders: Vec<ValidatorIndex>,
}

/// Signed statements that no honest node makes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, strum::IntoStaticStr)]
#[strum(serialize_all = "snake_case")]
pub enum Misconduct {
    /// A leader's signatures on two blocks of one rank.
    DoubleProposal {
        validator: ValidatorIndex,
        votes: [Vote; 2],
    },
    DoubleVote {
        validator: ValidatorIndex,
        votes: [Vote; 2],
    },
    /// An operator's valid signature on a value that is not the round's.
    FalseBeaconValue(BeaconAttestation),
}

/// Whether `validator` has signed both `votes`.
pub fn verify_votes(committee: &Committee, validator: ValidatorIndex, votes: &[Vote; 2]) -> bool {
    let validator_count = committee.get_validator_count();
    let is_signed = |vote: &Vote| {
        let signers = SignerSet::new(validator_count, [validator]);
        committee.get_scheme().verify_aggregate(&vote.data.hash_message(committee), &signers, &vote.signature)
    };
    validator.to_usize() < validator_count && votes.iter().all(is_signed)
}
