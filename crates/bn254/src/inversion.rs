//! Inversion in the base field by the division steps of Bernstein and Yang (2019), in variable time.
//!
//! `f` and `g` start as the modulus and the element, and end as ±1 and 0. The steps of one batch depend only on their
//! lowest limbs, so they are collected in a matrix that is then applied to the whole numbers.

use std::array;

use ark_ff::{BigInt, MontConfig, Zero};

use crate::field::{Fq, FqConfig, Limbs};

const LIMB_BITS: u32 = 62;
const LIMB_MASK: u64 = (1 << LIMB_BITS) - 1;
const LIMB_COUNT: usize = 5;
const MODULUS: Number = split_limbs(FqConfig::MODULUS.0);

/// Least significant limb first. The last has the sign, and the others have `LIMB_BITS` bits.
type Number = [i64; LIMB_COUNT];
/// The factors of the old `f` and `g` in a new one, times `2^LIMB_BITS`. Their absolute sum is at most that.
type Row = [i64; 2];

const fn split_limbs([a, b, c, d]: Limbs) -> Number {
    const fn truncate_limb(bits: u64) -> i64 {
        (bits & LIMB_MASK) as i64
    }
    [
        truncate_limb(a),
        truncate_limb(a >> 62 | b << 2),
        truncate_limb(b >> 60 | c << 4),
        truncate_limb(c >> 58 | d << 6),
        truncate_limb(d >> 56),
    ]
}

/// Takes `LIMB_BITS` steps on the lowest limbs. `f` is odd, and `eta` is the paper's `-delta`.
fn compute_transition(eta: &mut i64, mut f: i64, mut g: i64) -> [Row; 2] {
    let (mut f_row, mut g_row, mut step_count) = ([1_i64, 0], [0_i64, 1], LIMB_BITS);
    loop {
        let shift = (g | -1 << step_count).trailing_zeros();
        (g, f_row) = (g >> shift, f_row.map(|factor| factor << shift));
        (*eta, step_count) = (*eta - i64::from(shift), step_count - shift);
        if step_count == 0 {
            return [f_row, g_row];
        }
        if *eta < 0 {
            (*eta, f, g) = (-*eta, g, f.wrapping_neg());
            (f_row, g_row) = (g_row, f_row.map(|factor| -factor));
        }
        // `f * (f^2 - 2)` is `-1 / f` modulo 64, so this multiple of `f` clears up to 6 bits of `g`.
        let bit_count = (*eta + 1).min(step_count.min(6).into());
        let multiple =
            f.wrapping_mul(g).wrapping_mul(f.wrapping_mul(f).wrapping_sub(2)) & ((1 << bit_count) - 1);
        g = g.wrapping_add(f.wrapping_mul(multiple));
        g_row = array::from_fn(|index| g_row[index] + f_row[index] * multiple);
    }
}

/// Divides the combination of `numbers` by `2^LIMB_BITS`, modulo `p`. The result exceeds the larger number by at most
/// `p` in absolute value, and is the exact quotient if there is one.
#[inline(never)]
fn apply_row([left, right]: Row, numbers: &[Number; 2]) -> Number {
    let combine_limbs = |index: usize| {
        i128::from(left) * i128::from(numbers[0][index]) + i128::from(right) * i128::from(numbers[1][index])
    };
    let multiple = i128::from(((combine_limbs(0) as u64).wrapping_mul(FqConfig::INV) & LIMB_MASK) as i64);
    let (mut result, mut carry) = ([0; LIMB_COUNT], 0);
    for (index, modulus_limb) in MODULUS.into_iter().enumerate() {
        carry += combine_limbs(index) + multiple * i128::from(modulus_limb);
        if let Some(lower_index) = index.checked_sub(1) {
            result[lower_index] = (carry as u64 & LIMB_MASK) as i64;
        }
        carry >>= LIMB_BITS;
    }
    result[LIMB_COUNT - 1] = carry as i64;
    result
}

/// `None` for 0.
pub fn invert_element(element: &Fq) -> Option<Fq> {
    if element.is_zero() {
        return None;
    }
    // Each of `f` and `g` is its cofactor times `element / R^2`, so the last cofactor is in Montgomery form.
    let mut remainders = [MODULUS, split_limbs(element.0.0)];
    let (mut cofactors, mut eta) = ([[0; LIMB_COUNT], split_limbs(FqConfig::R2.0)], -1);
    while remainders[1] != [0; LIMB_COUNT] {
        let rows = compute_transition(&mut eta, remainders[0][0], remainders[1][0]);
        remainders = rows.map(|row| apply_row(row, &remainders));
        cofactors = rows.map(|row| apply_row(row, &cofactors));
    }
    let [a, b, c, d, top] = cofactors[0].map(|limb| limb as u64);
    let low = Fq::new_unchecked(BigInt([a | b << 62, b >> 2 | c << 60, c >> 4 | d << 58, d >> 6]));
    let cofactor = low + Fq::new_unchecked(BigInt([0, 0, 0, 1 << 56])) * Fq::from(top as i64);
    Some(if remainders[0][LIMB_COUNT - 1] < 0 { -cofactor } else { cofactor })
}
