//! Issues a key to each pair of this supervisor's validators, whose handshake then needs no key exchange.
//!
//! The supervisor holds their other secret keys anyway. These are never stored, and the validators do not outlive it.

use wildgate_types::{ByteArray, Peer, SecretKey, ValidatorIndex, hash_parts};

pub(crate) struct PairKeyIssuer {
    secret: SecretKey,
    validators: Vec<ValidatorIndex>,
}

fn get_validator_index(identity: Peer) -> Option<ValidatorIndex> {
    if let Peer::Validator(index) = identity { Some(index) } else { None }
}

impl PairKeyIssuer {
    /// `identities` are the nodes that the supervisor runs.
    pub fn new(identities: &[Peer]) -> Self {
        let validators = identities.iter().copied().filter_map(get_validator_index).collect();
        Self { secret: ByteArray(rand::random()), validators }
    }

    /// See `NodeKeys::pair_keys`.
    pub fn derive_keys(&self, identity: Peer) -> Vec<(ValidatorIndex, SecretKey)> {
        let Some(own_index) = get_validator_index(identity) else { return Vec::new() };
        let derive_key = |index: ValidatorIndex| {
            let [low, high] = [index.min(own_index), index.max(own_index)].map(|index| index.0.to_le_bytes());
            (index, hash_parts(&[&self.secret.0, &low, &high]))
        };
        self.validators.iter().copied().filter(|index| *index != own_index).map(derive_key).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use wildgate_types::ProducerId;

    use super::*;

    #[test]
    fn only_the_two_validators_of_a_pair_and_of_one_launch_get_its_key() {
        let validators = [0, 2, 256].map(ValidatorIndex).map(Peer::Validator);
        let identities = [&validators[..], &[Peer::Producer(ProducerId(0))]].concat();
        let mut pairs_by_key = BTreeMap::<_, Vec<_>>::new();
        for issuer in [(); 2].map(|()| PairKeyIssuer::new(&identities)) {
            for &identity in &identities {
                for (index, key) in issuer.derive_keys(identity) {
                    pairs_by_key.entry(key).or_default().push([identity, Peer::Validator(index)]);
                }
            }
        }
        assert_eq!(pairs_by_key.len(), 2 * 3);
        assert!(
            pairs_by_key
                .values()
                .all(|pairs| matches!(pairs[..], [[first, second], other] if other == [second, first]))
        );
    }
}
