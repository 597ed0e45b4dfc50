//! The base field. It has the representation of `ark_bn254::Fq`, without its data-dependent branches, and selects
//! the multiplication at run time.

use std::array;
use std::hint::select_unpredictable;

use ark_bn254::{Fq as PortableFq, FqConfig as PortableConfig};
use ark_ff::{BigInt, BigInteger, Field, Fp256, MontBackend, MontConfig, PrimeField};

pub type Limbs = [u64; 4];
pub type Fq = Fp256<MontBackend<FqConfig, 4>>;

/// `(p - 3) / 4`, which has 252 bits.
pub const INVERSE_ROOT_EXPONENT: BigInt<4> =
    FqConfig::MODULUS.divide_by_2_round_down().divide_by_2_round_down();

pub struct FqConfig;

pub const fn convert_fq(element: PortableFq) -> Fq {
    Fq::new_unchecked(element.0)
}

#[inline(always)]
fn select_limbs(condition: bool, if_true: BigInt<4>, if_false: BigInt<4>) -> BigInt<4> {
    BigInt(array::from_fn(|index| select_unpredictable(condition, if_true.0[index], if_false.0[index])))
}

impl MontConfig<4> for FqConfig {
    const MODULUS: BigInt<4> = PortableConfig::MODULUS;
    const GENERATOR: Fq = convert_fq(PortableConfig::GENERATOR);
    const TWO_ADIC_ROOT_OF_UNITY: Fq = convert_fq(PortableConfig::TWO_ADIC_ROOT_OF_UNITY);

    #[inline(always)]
    fn add_assign(left: &mut Fq, right: &Fq) {
        let mut sum = left.0;
        sum.add_with_carry(&right.0);
        let mut reduced = sum;
        left.0 = select_limbs(reduced.sub_with_borrow(&Self::MODULUS), sum, reduced);
    }

    #[inline(always)]
    fn sub_assign(left: &mut Fq, right: &Fq) {
        let mut difference = left.0;
        let is_negative = difference.sub_with_borrow(&right.0);
        difference.add_with_carry(&select_limbs(is_negative, Self::MODULUS, BigInt::zero()));
        left.0 = difference;
    }

    #[inline(always)]
    fn double_in_place(element: &mut Fq) {
        Self::add_assign(element, &element.clone());
    }

    /// Not inlined: each validator signs with cold caches, so the size of the code counts.
    #[inline(never)]
    fn mul_assign(left: &mut Fq, right: &Fq) {
        *left = multiply_elements(left, right);
    }

    #[inline(never)]
    fn square_in_place(element: &mut Fq) {
        *element = multiply_elements(element, element);
    }

    #[inline(never)]
    fn inverse(element: &Fq) -> Option<Fq> {
        crate::inversion::invert_element(element)
    }

    #[inline(always)]
    fn sum_of_products<const COUNT: usize>(left: &[Fq; COUNT], right: &[Fq; COUNT]) -> Fq {
        match (&left[..], &right[..]) {
            ([a, b], [c, d]) => sum_two_products([a, b], [c, d]),
            _ => sum_portable_products(left, right),
        }
    }
}

/// `a * c + b * d`.
#[inline(never)]
pub fn sum_two_products([a, b]: [&Fq; 2], [c, d]: [&Fq; 2]) -> Fq {
    #[cfg(target_arch = "x86_64")]
    if let Some(sum) = crate::assembly::sum_two_products([&a.0.0, &b.0.0], [&c.0.0, &d.0.0]) {
        return Fq::new_unchecked(BigInt(sum));
    }
    sum_portable_products(&[*a, *b], &[*c, *d])
}

/// The sum of the products of corresponding elements.
#[inline(never)]
pub fn sum_six_products(left: [&[Fq; 2]; 3], right: &[[Fq; 2]; 3]) -> Fq {
    #[cfg(target_arch = "x86_64")]
    if let Some(sum) = crate::assembly::sum_six_products(left, right) {
        return Fq::new_unchecked(BigInt(sum));
    }
    sum_six_portable_products(left, right)
}

#[cfg_attr(target_arch = "x86_64", cold, inline(never))]
pub fn sum_six_portable_products(left: [&[Fq; 2]; 3], right: &[[Fq; 2]; 3]) -> Fq {
    left.into_iter().zip(right).map(|(left, right)| sum_portable_products(left, right)).sum()
}

/// `LEFT * left + RIGHT * right`, for small factors.
#[inline(always)]
pub fn combine_elements<const LEFT: u64, const RIGHT: i64>(left: &Fq, right: &Fq) -> Fq {
    /// The multiples of the modulus, modulo `2^256`.
    static MULTIPLES: [BigInt<4>; 16] = {
        let (mut multiples, mut factor) = ([BigInt([0; 4]); 16], 1);
        while factor < multiples.len() {
            let (mut sum, mut index) = (0, 0);
            while index < 4 {
                sum = (sum >> 64) + FqConfig::MODULUS.0[index] as u128 * factor as u128;
                multiples[factor].0[index] = sum as u64;
                index += 1;
            }
            factor += 1;
        }
        multiples
    };
    const { assert!(LEFT + RIGHT.unsigned_abs() < 16, "`MULTIPLES` has each quotient") };
    let mut right = right.0;
    if RIGHT < 0 {
        let subtrahend = std::mem::replace(&mut right, FqConfig::MODULUS);
        right.sub_with_borrow(&subtrahend);
    }
    let (mut limbs, mut sum) = (BigInt([0; 4]), 0);
    for index in 0..4 {
        sum = (sum >> 64)
            + u128::from(left.0.0[index]) * u128::from(LEFT)
            + u128::from(right.0[index]) * u128::from(RIGHT.unsigned_abs());
        limbs.0[index] = sum as u64;
    }
    // From the bits above the 200th. It is never too high, and is 1 too low for fewer than one sum in `2^49`.
    let quotient = (sum >> 8) as u64 / ((FqConfig::MODULUS.0[3] >> 8) + 1);
    limbs.sub_with_borrow(&MULTIPLES[quotient as usize % MULTIPLES.len()]);
    if limbs.0[3] >= FqConfig::MODULUS.0[3] {
        std::hint::cold_path();
        if limbs >= FqConfig::MODULUS {
            limbs.sub_with_borrow(&FqConfig::MODULUS);
        }
    }
    Fq::new_unchecked(limbs)
}

/// `element / 2`.
#[inline(always)]
pub fn halve_element(element: Fq) -> Fq {
    let mut limbs = element.0;
    limbs.add_with_carry(&select_limbs(limbs.is_odd(), FqConfig::MODULUS, BigInt::zero()));
    limbs.div2();
    Fq::new_unchecked(limbs)
}

#[inline(always)]
fn multiply_elements(left: &Fq, right: &Fq) -> Fq {
    #[cfg(target_arch = "x86_64")]
    if let Some(product) = crate::assembly::multiply_limbs(&left.0.0, &right.0.0) {
        return Fq::new_unchecked(BigInt(product));
    }
    sum_portable_products(array::from_ref(left), array::from_ref(right))
}

#[cfg_attr(target_arch = "x86_64", cold, inline(never))]
pub fn sum_portable_products<const COUNT: usize>(left: &[Fq; COUNT], right: &[Fq; COUNT]) -> Fq {
    let convert = |element: Fq| PortableFq::new_unchecked(element.0);
    convert_fq(match (&left[..], &right[..]) {
        ([left], [right]) => convert(*left) * convert(*right),
        _ => PortableFq::sum_of_products(&left.map(convert), &right.map(convert)),
    })
}

/// `element^((p - 3) / 4)`. For a square, that is the inverse of the square root that is itself a square.
pub fn compute_inverse_root(element: Fq) -> Fq {
    raise_to_inverse_root(element, |power, factor| match factor {
        Some(factor) => *power *= factor,
        None => _ = power.square_in_place(),
    })
}

pub fn compute_inverse_roots(elements: &[Fq]) -> Vec<Fq> {
    #[cfg(target_arch = "x86_64")]
    if let Some(unit) = wildgate_limbs::VectorUnit::detect_support().filter(|_| elements.len() > 1) {
        return crate::vector::compute_inverse_roots(unit, elements);
    }
    #[cfg(target_arch = "x86_64")]
    if let Some(unit) = crate::avx2::Avx2Unit::detect_support().filter(|_| elements.len() > 2) {
        return unit.compute_inverse_roots(elements);
    }
    compute_portable_inverse_roots(elements)
}

/// Two at a time, because each product of one exponentiation waits for the previous one.
pub fn compute_portable_inverse_roots(elements: &[Fq]) -> Vec<Fq> {
    let multiply_pair = |powers: &mut [Fq; 2], factors: Option<&[Fq; 2]>| {
        for (index, power) in powers.iter_mut().enumerate() {
            match factors {
                Some(factors) => *power *= &factors[index],
                None => _ = power.square_in_place(),
            }
        }
    };
    let (pairs, rest) = elements.as_chunks();
    let roots = pairs.iter().flat_map(|&pair| raise_to_inverse_root(pair, multiply_pair));
    roots.chain(rest.iter().copied().map(compute_inverse_root)).collect()
}

/// The exponentiation of [`compute_inverse_root`] for any representation, in windows of 4 bits. `multiply` squares
/// if its factor is `None`.
#[inline(always)]
pub fn raise_to_inverse_root<T: Copy>(element: T, multiply: impl Fn(&mut T, Option<&T>)) -> T {
    let get_window = |index: usize| (INVERSE_ROOT_EXPONENT.0[index / 16] >> (index % 16 * 4) & 15) as usize;
    let mut powers = [element; 16];
    for index in 2..powers.len() {
        powers[index] = powers[index - 1];
        multiply(&mut powers[index], Some(&element));
    }
    let mut power = powers[get_window(62)];
    for window in (0..62).rev().map(get_window) {
        (0..4).for_each(|_| multiply(&mut power, None));
        if window > 0 {
            multiply(&mut power, Some(&powers[window]));
        }
    }
    power
}

/// Whether `element` is a non-zero square, by the binary algorithm for the Jacobi symbol, which is several times
/// faster than an exponentiation. The Montgomery factor `2^256` is a square, so it need not be removed.
pub fn is_square(element: Fq) -> bool {
    let split = |BigInt([a, b, c, d]): BigInt<4>| {
        (u128::from(c) | u128::from(d) << 64, u128::from(a) | u128::from(b) << 64)
    };
    let (mut top, mut bottom) = (split(element.0), split(Fq::MODULUS));
    // Bit 1 is set while the symbol of `top` over `bottom` is the negation of the result.
    let mut sign = 0;
    while top != (0, 0) {
        let shift = top.1.trailing_zeros().min(63);
        top = (top.0 >> shift, top.1 >> shift | top.0 << 1 << (127 - shift));
        sign ^= u128::from(shift << 1) & (bottom.1 ^ bottom.1 >> 1);
        if top.1 & 1 == 1 {
            let is_lower = top < bottom;
            sign ^= select_unpredictable(is_lower, top.1 & bottom.1, 0);
            (top, bottom) = select_unpredictable(is_lower, (bottom, top), (top, bottom));
            let (low, borrow) = top.1.overflowing_sub(bottom.1);
            top = (top.0 - bottom.0 - u128::from(borrow), low);
        }
    }
    bottom == (0, 1) && sign & 2 == 0
}
