//! BLS signatures on BN254 (`alt_bn128`), with signatures in G1 and keys in G2.
//!
//! The portable code is arkworks, with another base field arithmetic, scalar multiplication and pairing. Every validator signs
//! once per block, so CPUs with AVX-512 IFMA take the code in `vector` instead, and those with AVX2 that in `avx2`.
//! `journal/vote-scheme.md`, `journal/scalar-curve.md` and `journal/curve-in-doubles.md` have the gain of each step.
//! Nothing here runs in constant time. `docs/formats.md` specifies the encodings and the hash.

#[cfg(target_arch = "x86_64")]
mod assembly;
#[cfg(target_arch = "x86_64")]
mod avx2;
mod curve;
mod encoding;
mod field;
mod final_exponent;
mod hashing;
mod hint;
mod inversion;
mod multiplication;
mod pairing;
mod secret_key;
#[cfg(test)]
mod tests;
mod tower;
#[cfg(target_arch = "x86_64")]
mod vector;
mod verification;

pub use encoding::{PUBLIC_KEY_BYTES, PublicKey, SIGNATURE_BYTES, Signature};
pub use hint::build_signing_hint;
pub use secret_key::SigningKey;
pub use verification::{KeySet, Statement, verify_statements};
