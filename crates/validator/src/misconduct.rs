//! Keeps the first proof of each kind of misconduct by each node, in `evidence.bin`.
//!
//! The file is the Borsh encoding of `(format version: u32, Vec<Misconduct>)`, replaced atomically.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use serde::Serialize;
use wildgate_types::{Misconduct, OperatorIndex, Peer, Rank, Round, ValidatorIndex, encode_value};

const FILE_NAME: &str = "evidence.bin";
const FORMAT_VERSION: u32 = 1;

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

impl MisconductStore {
    /// No promise depends on these proofs, so a damaged file does not stop the validator.
    pub fn open(directory: &Path) -> anyhow::Result<Self> {
        let path = directory.join(FILE_NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok(Self { path, entries: Vec::new() });
            }
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let entries = match borsh::from_slice::<(u32, Vec<Misconduct>)>(&bytes) {
            Ok((FORMAT_VERSION, entries)) => entries,
            Ok((version, _)) => {
                bail!(
                    "{} has format version {version}; this release reads version {FORMAT_VERSION}",
                    path.display()
                )
            }
            Err(error) => {
                tracing::warn!(
                    "{} is not valid in format version {FORMAT_VERSION} and is ignored: {error}",
                    path.display()
                );
                Vec::new()
            }
        };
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
    use wildgate_types::{Vote, VoteData};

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
            let mut store = MisconductStore::open(directory.path()).unwrap();
            store.insert_misconduct(create_double_vote(validator, step)).unwrap();
        }
        let store = MisconductStore::open(directory.path()).unwrap();
        assert_eq!(store.entries, [create_double_vote(3, 1), create_double_vote(4, 3)]);
        let entry = serde_json::to_value(&store.list_entries()[1]).unwrap();
        assert_eq!((&entry["kind"], &entry["validator"]), (&"double_vote".into(), &4.into()));
    }

    #[test]
    fn refuses_an_unknown_version_and_ignores_a_damaged_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(FILE_NAME);
        fs::write(&path, encode_value(&(2_u32, vec![create_double_vote(0, 1)]))).unwrap();
        let error = MisconductStore::open(directory.path()).err().unwrap();
        assert!(error.to_string().contains("format version 2"), "{error}");
        fs::write(&path, [1, 0, 0, 0, 9]).unwrap();
        assert!(MisconductStore::open(directory.path()).unwrap().entries.is_empty());
    }
}
