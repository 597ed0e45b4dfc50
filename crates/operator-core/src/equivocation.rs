//! The `beacon_equivocation` fault: who receives which value.

use wildgate_directives::BeaconEquivocation;
use wildgate_types::{BlsSignature, OperatorIndex, Peer, Round};

use crate::{OperatorSigner, Recipient};

const FALSE_VALUE_COUNT: u64 = 2;

/// Identifies a false value of a round. Colluders share the `group`, and so sign the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FalseValueId {
    group: OperatorIndex,
    variant: u8,
}

impl FalseValueId {
    /// Validators are split three ways, between the true value (`None`) and two false ones, and the
    /// split rotates each round. Producers and HTTP clients always receive a false value.
    pub fn select_for_recipient(
        equivocation: &BeaconEquivocation,
        operator: OperatorIndex,
        round: Round,
        recipient: Recipient,
    ) -> Option<Self> {
        let variant = match recipient {
            Recipient::Peer(Peer::Validator(index)) => {
                round.0.wrapping_add(index.0.into()) % (FALSE_VALUE_COUNT + 1)
            }
            _ => round.0 % FALSE_VALUE_COUNT,
        };
        let group = equivocation.colluders.iter().copied().fold(operator, Ord::min);
        (variant < FALSE_VALUE_COUNT).then_some(Self { group, variant: variant as u8 })
    }

    pub fn forge_signature(self, signer: &dyn OperatorSigner, round: Round) -> BlsSignature {
        signer.forge_signature([self.group.0, self.variant], round)
    }
}
