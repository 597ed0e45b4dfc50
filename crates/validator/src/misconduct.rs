//! Keeps the first proof of each kind of misconduct by each node, in `evidence.bin`.
//!
//! The file is the Borsh encoding of `(format version: u32, Vec<Misconduct>)`, replaced atomically.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use serde::Serialize;
use wildgate_beacon::verify_attestation_signature;
use wildgate_types::{
    Committee, Misconduct, OperatorIndex, Peer, Rank, Round, ValidatorIndex, encode_value, verify_votes,
};

const FILE_NAME: &str = "evidence.bin";
const FORMAT_VERSION: u32 = 1;
/// A higher number at the start of the file is damage.
const MAX_FUTURE_VERSION: u32 = 127;

/// At most two entries per validator and one per operator.
pub(crate) struct MisconductStore {
    path: PathBuf,
    entries: Vec<Misconduct>,
}

/// An element of `GET /v1/evidence`.
#[derive(Serialize)]
pub(crate) struct MisconductEntry {
    kind: &'static str,
    #[serde(flatten)]
    offense: Offense,
    /// The signed statements: the Borsh encoding of the `Misconduct`, in hex.
    proof: String,
}

#[derive(Serialize)]
#[serde(untagged)]
enum Offense {
    Validator { validator: ValidatorIndex, rank: Rank },
    Operator { operator: OperatorIndex, round: Round },
}

fn describe_offense(misconduct: &Misconduct) -> Offense {
    match *misconduct {
        Misconduct::DoubleProposal { validator, votes } | Misconduct::DoubleVote { validator, votes } => {
            Offense::Validator { validator, rank: votes[0].data.rank }
        }
        Misconduct::FalseBeaconValue(attestation) => {
            Offense::Operator { operator: attestation.signer.operator, round: attestation.round }
        }
    }
}

fn build_key(misconduct: &Misconduct) -> (&'static str, Peer) {
    let offender = match describe_offense(misconduct) {
        Offense::Validator { validator, .. } => Peer::Validator(validator),
        Offense::Operator { operator, .. } => Peer::Operator(operator),
    };
    (misconduct.into(), offender)
}

/// The file has no checksum, and one flipped bit can name another node.
pub(crate) fn verify_misconduct(committee: &Committee, misconduct: &Misconduct) -> bool {
    match misconduct {
        Misconduct::DoubleProposal { validator, votes } | Misconduct::DoubleVote { validator, votes } => {
            verify_votes(committee, *validator, votes)
        }
        Misconduct::FalseBeaconValue(attestation) => verify_attestation_signature(committee, attestation),
    }
}

/// The version of a file that a later release has written. Without a checksum, a body in the present encoding under a
/// version that differs in one bit counts as damage.
fn find_later_version(bytes: &[u8]) -> Option<u32> {
    let (version, body) = bytes.split_first_chunk()?;
    let version = u32::from_le_bytes(*version);
    let has_flipped_bit =
        (version ^ FORMAT_VERSION).is_power_of_two() && borsh::from_slice::<Vec<Misconduct>>(body).is_ok();
    ((FORMAT_VERSION + 1..=MAX_FUTURE_VERSION).contains(&version) && !has_flipped_bit).then_some(version)
}

impl MisconductStore {
    /// No promise depends on these proofs, so a damaged file does not stop the validator. Keeps those that pass `is_valid`.
    pub fn open(directory: &Path, is_valid: impl Fn(&Misconduct) -> bool) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Self { path, entries: Vec::new() });
            }
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        if let Some(version) = find_later_version(&bytes) {
            bail!(
                "{} has format version {version}; this release reads version {FORMAT_VERSION}",
                path.display()
            );
        }
        let entries = match borsh::from_slice::<(u32, Vec<Misconduct>)>(&bytes) {
            Ok((FORMAT_VERSION, entries)) => entries.into_iter().filter(is_valid).collect(),
            _ => Vec::new(),
        };
        if encode_value(&(FORMAT_VERSION, &entries)) != bytes {
            tracing::warn!(
                "{} is not valid in format version {FORMAT_VERSION}; {} of its proofs are kept",
                path.display(),
                entries.len()
            );
        }
        Ok(Self { path, entries })
    }

    pub fn insert_misconduct(&mut self, misconduct: Misconduct) -> anyhow::Result<()> {
        let key @ (kind, offender) = build_key(&misconduct);
        if self.entries.iter().any(|entry| build_key(entry) == key) {
            return Ok(());
        }
        tracing::warn!("stored evidence of {kind} by {offender}");
        self.entries.push(misconduct);
        self.write_file().with_context(|| format!("cannot write {}", self.path.display()))
    }

    pub fn list_entries(&self) -> Vec<MisconductEntry> {
        let describe_entry = |misconduct: &Misconduct| MisconductEntry {
            kind: misconduct.into(),
            offense: describe_offense(misconduct),
            proof: hex::encode(encode_value(misconduct)),
        };
        self.entries.iter().map(describe_entry).collect()
    }

    fn write_file(&self) -> io::Result<()> {
        let temporary_path = self.path.with_extension("new");
        let mut file = File::create(&temporary_path)?;
        file.write_all(&encode_value(&(FORMAT_VERSION, &self.entries)))?;
        file.sync_data()?;
        fs::rename(&temporary_path, &self.path)
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{
        Digest, NodeKeys, Parameters, ShareSigner as _, Vote, VoteData, VoteSigner, generate_genesis,
    };

    use super::*;

    fn create_double_vote(validator: u16, step: u32) -> Misconduct {
        let data = VoteData { rank: Rank { step, ..Rank::default() }, ..VoteData::default() };
        let votes = [Vote { data, signature: Default::default() }; 2];
        Misconduct::DoubleVote { validator: ValidatorIndex(validator), votes }
    }

    #[test]
    fn keeps_the_first_proof_per_offender_across_restarts() {
        let directory = tempfile::tempdir().unwrap();
        for (validator, step) in [(3, 1), (3, 2), (4, 3)] {
            let mut store = MisconductStore::open(directory.path(), |_| true).unwrap();
            store.insert_misconduct(create_double_vote(validator, step)).unwrap();
        }
        let store = MisconductStore::open(directory.path(), |_| true).unwrap();
        assert_eq!(store.entries, [create_double_vote(3, 1), create_double_vote(4, 3)]);
        let entry = serde_json::to_value(&store.list_entries()[1]).unwrap();
        assert_eq!((&entry["kind"], &entry["validator"]), (&"double_vote".into(), &4.into()));
    }

    #[test]
    fn no_flipped_bit_accuses_another_validator() {
        let committee =
            Committee::new(generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1)).unwrap();
        let (directory, validator) = (tempfile::tempdir().unwrap(), ValidatorIndex(3));
        let keys = NodeKeys::derive_from_seed(1, Peer::Validator(validator));
        let signer = VoteSigner::new(committee.get_format_version(), &keys.bls).unwrap();
        let votes = [Digest::default(), committee.get_network_id()].map(|block| {
            let data = VoteData { block, ..VoteData::default() };
            Vote { data, signature: signer.sign_share(&data.hash_message(&committee)) }
        });
        let count_entries = |bytes: &[u8]| {
            fs::write(directory.path().join(FILE_NAME), bytes).unwrap();
            MisconductStore::open(directory.path(), |entry| verify_misconduct(&committee, entry))
                .unwrap()
                .entries
                .len()
        };
        let intact = encode_value(&(FORMAT_VERSION, vec![Misconduct::DoubleVote { validator, votes }]));
        assert_eq!(count_entries(&intact), 1);
        // Bytes 9 and 10 are the validator's index.
        for bit_index in 9 * 8..11 * 8 {
            let mut bytes = intact.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(count_entries(&bytes), 0, "bit_index is {bit_index}");
        }
    }

    #[test]
    fn refuses_an_unknown_version_and_ignores_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        let open_bytes = |bytes: &[u8]| {
            fs::write(&path, bytes).unwrap();
            MisconductStore::open(directory.path(), |_| true)
        };
        let entries = vec![create_double_vote(0, 1)];
        for (version, bytes) in
            [(2, encode_value(&(2_u32, &entries))), (3, encode_value(&(3_u32, "new body")))]
        {
            let error = open_bytes(&bytes).err().unwrap();
            assert!(error.to_string().contains(&format!("format version {version}")), "{error}");
            assert_eq!(fs::read(&path).unwrap(), bytes);
        }
        let flipped = (0..32).map(|bit_index| encode_value(&(FORMAT_VERSION ^ (1 << bit_index), &entries)));
        for bytes in flipped.chain([vec![], vec![1, 0, 0, 0, 9], vec![0; 512], vec![0xff; 512]]) {
            assert!(open_bytes(&bytes).unwrap().entries.is_empty());
        }
    }
}
