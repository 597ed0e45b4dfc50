//! A checked genesis with the means to verify its members' signatures.

use borsh::BorshSerialize;

use crate::{
    Digest, Domain, FormatVersion, Genesis, GenesisError, GenesisKeys, Parameters, SignatureScheme,
    ValidatorIndex, compute_fault_limit, hash_value,
};

pub struct Committee {
    genesis: Genesis,
    format_version: FormatVersion,
    network_id: Digest,
    scheme: Box<dyn SignatureScheme>,
}

impl Committee {
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        let keys = GenesisKeys::new(&genesis)?;
        Self::with_scheme(genesis, Box::new(keys))
    }

    pub fn with_scheme(genesis: Genesis, scheme: Box<dyn SignatureScheme>) -> Result<Self, GenesisError> {
        let format_version = genesis.check_structure()?;
        Ok(Self { format_version, network_id: genesis.compute_network_id(), genesis, scheme })
    }

    pub fn get_genesis(&self) -> &Genesis {
        &self.genesis
    }

    pub fn get_format_version(&self) -> FormatVersion {
        self.format_version
    }

    pub fn get_parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// The network id is also the hash of height 0.
    pub fn get_network_id(&self) -> Digest {
        self.network_id
    }

    pub fn get_scheme(&self) -> &dyn SignatureScheme {
        self.scheme.as_ref()
    }

    pub fn get_validator_count(&self) -> usize {
        self.genesis.validators.len()
    }

    pub fn list_validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.get_validator_count() as u16).map(ValidatorIndex)
    }

    pub fn get_fault_limit(&self) -> usize {
        compute_fault_limit(self.get_validator_count())
    }

    pub fn get_quorum(&self) -> usize {
        self.get_validator_count() - self.get_fault_limit()
    }

    /// Of one value per validator, the highest that more than `f` reach, so that an honest validator does.
    pub fn find_proven_value<T: Ord + Copy>(&self, values: impl Iterator<Item = T>) -> Option<T> {
        let mut values: Vec<_> = values.collect();
        let index = values.len().checked_sub(1 + self.get_fault_limit())?;
        Some(*values.select_nth_unstable(index).1)
    }

    /// The digest that is signed for `value`: it binds the domain and the network.
    pub fn hash_message(&self, domain: Domain, value: &impl BorshSerialize) -> Digest {
        hash_value(domain, &(self.network_id, value))
    }
}
