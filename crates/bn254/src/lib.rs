//! BLS signatures on BN254 (`alt_bn128`), with signatures in G1 and keys in G2.
//!
//! The portable code is arkworks, with another base field arithmetic and scalar multiplication. Every validator signs
//! once per block, so CPUs with AVX-512 IFMA take the code in `vector` instead; `journal/vote-scheme.md` has the gain
//! of each step. Nothing here runs in constant time. `docs/formats.md` specifies the encodings and the hash.

#[cfg(target_arch = "x86_64")]
mod assembly;
mod curve;
mod encoding;
mod field;
mod hashing;
#[cfg(target_arch = "x86_64")]
mod hint;
mod inversion;
mod multiplication;
mod secret_key;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;
mod verification;

pub use encoding::{PUBLIC_KEY_BYTES, PublicKey, SIGNATURE_BYTES, Signature};
pub use secret_key::{SigningKey, build_signing_hint};
pub use verification::{KeySet, Statement, verify_statements};
