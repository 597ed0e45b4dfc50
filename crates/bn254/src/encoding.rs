//! Keys and signatures as bytes. Each point has exactly one encoding, and the identity has none.

use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ec::{AffineRepr, CurveGroup};
use ark_ff::{AdditiveGroup, BigInt, BigInteger, Field, PrimeField};

use crate::curve::{Fq2, G1Affine, G1Projective, G2Affine, G2Config};
use crate::field::{Fq, compute_inverse_roots};
use crate::hashing::evaluate_curve;

/// The sizes are those of BLS12-381, so that every stored format has one layout.
pub const SIGNATURE_BYTES: usize = 48;
pub const PUBLIC_KEY_BYTES: usize = 96;

pub(crate) const ELEMENT_BYTES: usize = 32;
/// The bytes before `x` in a signature: zeros, and then 2 if `y` is even or 3 if it is odd.
const PREFIX_BYTES: usize = SIGNATURE_BYTES - ELEMENT_BYTES;
const EVEN_PREFIX: u128 = 2;

/// `None` unless the big-endian number in `bytes` is below the modulus.
pub(crate) fn decode_element(bytes: &[u8]) -> Option<Fq> {
    let ([d, c, b, a], []) = bytes.as_chunks() else { return None };
    Fq::from_bigint(BigInt([*a, *b, *c, *d].map(u64::from_be_bytes)))
}

pub(crate) fn encode_element(element: Fq, output: &mut [u8]) {
    for (chunk, limb) in output.rchunks_mut(8).zip(element.into_bigint().0) {
        chunk.copy_from_slice(&limb.to_be_bytes());
    }
}

/// A point of G1, which is the whole curve, other than the identity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Signature(pub(crate) G1Affine);

impl Signature {
    pub fn decode_bytes(bytes: &[u8; SIGNATURE_BYTES]) -> Option<Self> {
        Self::decode_signatures([bytes])?.pop()
    }

    /// Their square roots are computed together.
    fn decode_signatures<'a>(
        encodings: impl IntoIterator<Item = &'a [u8; SIGNATURE_BYTES]>,
    ) -> Option<Vec<Self>> {
        let decode_parts = |bytes: &[u8; SIGNATURE_BYTES]| {
            let (prefix, x) = bytes.split_first_chunk::<PREFIX_BYTES>()?;
            let prefix = u128::from_be_bytes(*prefix);
            Some((decode_element(x).filter(|_| prefix & !1 == EVEN_PREFIX)?, prefix & 1 == 1))
        };
        let parts: Vec<_> = encodings.into_iter().map(decode_parts).collect::<Option<_>>()?;
        let squares: Vec<_> = parts.iter().map(|(x, _)| evaluate_curve(*x)).collect();
        let complete_point = |(((x, is_odd), y_squared), inverse_root): (((Fq, bool), &Fq), Fq)| {
            let y = inverse_root * y_squared;
            let y = if y.into_bigint().is_odd() == is_odd { y } else { -y };
            (y.square() == *y_squared).then(|| Self(G1Affine::new_unchecked(x, y)))
        };
        parts.into_iter().zip(&squares).zip(compute_inverse_roots(&squares)).map(complete_point).collect()
    }

    pub fn encode_bytes(&self) -> [u8; SIGNATURE_BYTES] {
        let mut bytes = [0; SIGNATURE_BYTES];
        let prefix = EVEN_PREFIX | u128::from(self.0.y.into_bigint().is_odd());
        bytes[..PREFIX_BYTES].copy_from_slice(&prefix.to_be_bytes());
        encode_element(self.0.x, &mut bytes[PREFIX_BYTES..]);
        bytes
    }

    /// `None` if a share is malformed or the sum is the identity.
    pub fn aggregate_shares<'a>(shares: impl IntoIterator<Item = &'a [u8; SIGNATURE_BYTES]>) -> Option<Self> {
        let sum =
            Self::decode_signatures(shares)?.iter().map(|share| share.0).sum::<G1Projective>().into_affine();
        (!sum.is_zero()).then_some(Self(sum))
    }
}

/// A point of the twisted curve other than the identity. Only `is_in_subgroup` shows that it is in G2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PublicKey(pub(crate) G2Affine);

impl PublicKey {
    /// The bytes are `x.c0`, `x.c1` and `y.c0`. The curve's equation gives `y.c1` by one division, and each process
    /// decodes all keys at its start, so the divisions share one inversion. The error is the index of an invalid key.
    pub fn decode_keys<'a>(
        encodings: impl IntoIterator<Item = &'a [u8; PUBLIC_KEY_BYTES]>,
    ) -> Result<Vec<Self>, usize> {
        let decode_parts = |bytes: &[u8; PUBLIC_KEY_BYTES]| {
            let mut parts = bytes.chunks(ELEMENT_BYTES).map(decode_element);
            Some((Fq2::new(parts.next()??, parts.next()??), parts.next()?.filter(|y0| *y0 != Fq::ZERO)?))
        };
        let parts: Vec<_> = (encodings.into_iter().enumerate())
            .map(|(index, bytes)| decode_parts(bytes).ok_or(index))
            .collect::<Result<_, _>>()?;
        let mut inverses: Vec<Fq> = parts.iter().map(|(_, y0)| y0.double()).collect();
        ark_ff::batch_inversion(&mut inverses);
        let complete_key = |(index, ((x, y0), inverse)): (usize, ((Fq2, Fq), Fq))| {
            let y_squared = G2Config::add_b(x.square() * x);
            let y = Fq2::new(y0, y_squared.c1 * inverse);
            (y.square() == y_squared).then(|| Self(G2Affine::new_unchecked(x, y))).ok_or(index)
        };
        parts.into_iter().zip(inverses).enumerate().map(complete_key).collect()
    }

    pub fn encode_bytes(&self) -> [u8; PUBLIC_KEY_BYTES] {
        let mut bytes = [0; PUBLIC_KEY_BYTES];
        for (chunk, part) in bytes.chunks_mut(ELEMENT_BYTES).zip([self.0.x.c0, self.0.x.c1, self.0.y.c0]) {
            encode_element(part, chunk);
        }
        bytes
    }

    pub fn is_in_subgroup(&self) -> bool {
        let convert_part = |part: Fq| ark_bn254::Fq::new_unchecked(part.0);
        let [x, y] = [self.0.x, self.0.y]
            .map(|pair| ark_bn254::Fq2::new(convert_part(pair.c0), convert_part(pair.c1)));
        ark_bn254::G2Affine::new_unchecked(x, y).is_in_correct_subgroup_assuming_on_curve()
    }
}
