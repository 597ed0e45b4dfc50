//! The pairing's final exponentiation, for the scalar and for the vector code.

use ark_ec::bn::BnConfig;
use ark_ff::{BigInt, BigInteger, CyclotomicMultSubgroup, Field};

use crate::curve::{Fq12, PairingConfig};

/// Of the exponentiations by the curve's parameter.
const WINDOW_BITS: usize = 4;

/// The operations on one representation of the cyclotomic subgroup of `Fq12`.
pub trait CyclotomicGroup: Copy {
    type Element: Copy;

    fn load_element(self, element: Fq12) -> Self::Element;
    fn extract_element(self, element: &Self::Element) -> Fq12;
    fn multiply_elements(self, left: &Self::Element, right: &Self::Element) -> Self::Element;
    fn square_element(self, element: &Self::Element) -> Self::Element;
    fn invert_element(self, element: &Self::Element) -> Self::Element;
}

/// Raises to the negation of the curve's parameter.
fn raise_to_negated_parameter<Group: CyclotomicGroup>(group: Group, base: &Group::Element) -> Group::Element {
    let (square, mut odd_powers) = (group.square_element(base), [*base; 1 << (WINDOW_BITS - 2)]);
    for index in 1..odd_powers.len() {
        odd_powers[index] = group.multiply_elements(&odd_powers[index - 1], &square);
    }
    let get_negated_power = |digit: i64| {
        let power = &odd_powers[digit.unsigned_abs() as usize / 2];
        if digit > 0 { group.invert_element(power) } else { *power }
    };
    let mut digits = BigInt([PairingConfig::X[0]]).find_wnaf(WINDOW_BITS).expect("WINDOW_BITS is 2 to 63");
    let mut power = get_negated_power(digits.pop().expect("the parameter is not 0"));
    for digit in digits.into_iter().rev() {
        power = group.square_element(&power);
        if digit != 0 {
            power = group.multiply_elements(&power, &get_negated_power(digit));
        }
    }
    power
}

/// The hard part is that of Fuentes-Castañeda, Knapp and Rodríguez-Henríquez (2011). With `x` the parameter, a name
/// such as `x2_6` stands for the power `6x^2`, and `n` for a negation. `None` if `product` is 0.
pub fn apply_final_exponent(group: impl CyclotomicGroup, product: Fq12) -> Option<Fq12> {
    let multiply = |left: &_, right: &_| group.multiply_elements(left, right);
    let unitary = product.cyclotomic_inverse()? * product.inverse()?;
    let base = group.load_element(unitary.frobenius_map(2) * unitary);
    let nx_2 = group.square_element(&raise_to_negated_parameter(group, &base));
    let nx_6 = multiply(&group.square_element(&nx_2), &nx_2);
    let x2_6 = raise_to_negated_parameter(group, &nx_6);
    let x3_12 = group.invert_element(&raise_to_negated_parameter(group, &group.square_element(&x2_6)));
    let second = multiply(&multiply(&x3_12, &x2_6), &group.invert_element(&nx_6));
    let first = multiply(&second, &nx_2);
    let mut result = group.extract_element(&multiply(&multiply(&second, &x2_6), &base));
    for (index, factor) in [first, second, multiply(&first, &group.invert_element(&base))].iter().enumerate()
    {
        result *= group.extract_element(factor).frobenius_map(index + 1);
    }
    Some(result)
}
