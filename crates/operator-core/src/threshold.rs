//! Combines two partial signatures into the group signature.

use blstrs::{G1Projective, Scalar};
use ff::Field;
use wildgate_types::{BlsSignature, ByteArray, OperatorIndex};

/// Lagrange interpolation at `x = 0`, where operator `i` holds the share at `x = i + 1`. Returns
/// `None` for a malformed point or a repeated operator. The result is not verified.
pub fn combine_partials(partials: [(OperatorIndex, BlsSignature); 2]) -> Option<BlsSignature> {
    let [first_x, second_x] = partials.map(|(operator, _)| Scalar::from(u64::from(operator.0) + 1));
    let [first, second] =
        partials.map(|(_, signature)| G1Projective::from_compressed(&signature.0).into_option());
    let inverse = (second_x - first_x).invert().into_option()?;
    Some(ByteArray((first? * (second_x * inverse) - second? * (first_x * inverse)).to_compressed()))
}

#[cfg(test)]
mod tests {
    use super::*;

    // Round 7 under the shares a0 + a1 * (i + 1), verified independently with @noble/curves 1.9.8.
    const PARTIALS: [&str; 3] = [
        "a261c915085352162c25f277658a93912f1047f1644f260e666da998e439ac00f10219b0ac99f96f62a7d884911aade5",
        "b07edddf784481467eddddf12b0e10f322fadcd85342106d91ace5f5404a5da2cade07cae2e98060da163429c0b594ac",
        "b7bd27e1d696b21445440d3278202c1ba681fdcd22346603aefa8aa29cbe390dc4ce7c1e11078b7b787d6705d8c4424d",
    ];
    const GROUP_SIGNATURE: &str =
        "b547feca8ac1f2a9403dfe183e8ee2c30048a36043d76f2deb327a5648d4179a7bf34ba9949e8c11d368d2a45f270f68";

    fn get_partial(index: u8) -> (OperatorIndex, BlsSignature) {
        (OperatorIndex(index), PARTIALS[usize::from(index)].parse().unwrap())
    }

    #[test]
    fn every_pair_of_operators_yields_the_same_group_signature() {
        for pair in [[0, 1], [1, 0], [0, 2], [2, 0], [1, 2], [2, 1]] {
            assert_eq!(combine_partials(pair.map(get_partial)), GROUP_SIGNATURE.parse().ok());
        }
    }

    #[test]
    fn a_repeated_operator_or_a_malformed_point_yields_nothing() {
        assert_eq!(combine_partials([get_partial(1), get_partial(1)]), None);
        assert_eq!(combine_partials([get_partial(0), (OperatorIndex(1), ByteArray([0xff; 48]))]), None);
    }
}
