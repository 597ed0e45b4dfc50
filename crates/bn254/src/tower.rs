//! Products in `Fq12` for the scalar pairing, as sums of up to six products in the base field with one reduction each.
//!
//! That is the method of Longa (2022). It has more multiplications than Karatsuba's, and far fewer reductions and additions.

use std::array;

use ark_ff::{AdditiveGroup, Fp6};

use crate::curve::{Fq2, Fq12};
use crate::field::{Fq, combine_elements, sum_six_products, sum_two_products};

/// An element of `Fq2`: its real part, and the coefficient of `u`.
pub type Complex = [Fq; 2];

pub fn split_complex(element: Fq2) -> Complex {
    [element.c0, element.c1]
}

#[inline(never)]
fn add_complex(left: &Complex, right: &Complex) -> Complex {
    [left[0] + right[0], left[1] + right[1]]
}

#[inline(never)]
fn subtract_complex(left: &Complex, right: &Complex) -> Complex {
    [left[0] - right[0], left[1] - right[1]]
}

/// Multiplies by `xi = 9 + u`.
#[inline(never)]
pub fn multiply_by_nonresidue([real, imaginary]: &Complex) -> Complex {
    [combine_elements::<9, -1>(real, imaginary), combine_elements::<9, 1>(imaginary, real)]
}

/// Three coefficients `b`, as the row `xi b1, xi b2, b0, b1, b2`. Each coefficient of a product takes three neighbors.
struct Factor {
    /// Each entry's conjugate, which gives the real part of a product.
    conjugates: [Complex; 5],
    /// Each entry with its parts exchanged, which gives the other part.
    transposes: [Complex; 5],
}

impl Factor {
    fn new([b0, b1, b2]: [&Complex; 3]) -> Self {
        let row = [&multiply_by_nonresidue(b1), &multiply_by_nonresidue(b2), b0, b1, b2];
        Self {
            conjugates: array::from_fn(|index| [row[index][0], Fq::ZERO - row[index][1]]),
            transposes: array::from_fn(|index| [row[index][1], row[index][0]]),
        }
    }

    /// The sum of the products of `left` with the row's entries from `start` on.
    #[inline(always)]
    fn sum_products(&self, start: usize, left: [&Complex; 3]) -> Complex {
        let sum = |row: &[Complex; 5]| {
            sum_six_products(left, row[start..].first_chunk().expect("start is below 3"))
        };
        [sum(&self.conjugates), sum(&self.transposes)]
    }
}

/// In `Fq6`, where `v^3 = xi`.
#[inline(never)]
fn multiply_cubic([a0, a1, a2]: [&Complex; 3], right: [&Complex; 3]) -> [Complex; 3] {
    let (factor, left) = (Factor::new(right), [a2, a1, a0]);
    [factor.sum_products(0, left), factor.sum_products(1, left), factor.sum_products(2, left)]
}

fn add_cubic(left: [&Complex; 3], right: [&Complex; 3]) -> [Complex; 3] {
    [add_complex(left[0], right[0]), add_complex(left[1], right[1]), add_complex(left[2], right[2])]
}

/// Half of `(a + b s)^2`'s coefficient of `s`, and its constant coefficient, where `s^2 = xi`.
#[inline(never)]
fn square_quartic(a: &Complex, b: &Complex) -> [Complex; 2] {
    let square =
        |[real, imaginary]: &Complex| [(*real + imaginary) * (*real - imaginary), real.double() * imaginary];
    let product = [
        sum_two_products([&a[0], &a[1]], [&b[0], &(Fq::ZERO - b[1])]),
        sum_two_products([&a[0], &a[1]], [&b[1], &b[0]]),
    ];
    [product, add_complex(&square(a), &multiply_by_nonresidue(&square(b)))]
}

/// The coefficients of the powers of `w`, where `w^6 = xi`.
#[derive(Clone, Copy)]
pub struct Fq12Coefficients([Complex; 6]);

impl Fq12Coefficients {
    pub fn from_element(Fq12 { c0, c1 }: Fq12) -> Self {
        Self([c0.c0, c1.c0, c0.c1, c1.c1, c0.c2, c1.c2].map(split_complex))
    }

    pub fn extract_element(&self) -> Fq12 {
        let [a0, b0, a1, b1, a2, b2] = self.0.map(|[real, imaginary]| Fq2::new(real, imaginary));
        Fq12::new(Fp6::new(a0, a1, a2), Fp6::new(b0, b1, b2))
    }

    /// The coefficients of the even and of the odd powers, which are elements of `Fq6` with `v = w^2`.
    fn split_halves(&self) -> [[&Complex; 3]; 2] {
        let [a0, b0, a1, b1, a2, b2] = &self.0;
        [[a0, a1, a2], [b0, b1, b2]]
    }

    #[inline(never)]
    pub fn multiply_element(&self, other: &Self) -> Self {
        let ([a, b], [c, d]) = (self.split_halves(), other.split_halves());
        let (ac, bd) = (multiply_cubic(a, c), multiply_cubic(b, d));
        let sum = multiply_cubic(add_cubic(a, b).each_ref(), add_cubic(c, d).each_ref());
        let compute_odd = |index: usize| subtract_complex(&sum[index], &add_complex(&ac[index], &bd[index]));
        Self([
            add_complex(&ac[0], &multiply_by_nonresidue(&bd[2])),
            compute_odd(0),
            add_complex(&ac[1], &bd[0]),
            compute_odd(1),
            add_complex(&ac[2], &bd[1]),
            compute_odd(2),
        ])
    }

    /// `(a + b w)^2` is `(a + b)(a + v b) - ab - v ab + 2ab w`.
    #[inline(never)]
    pub fn square_element(&self) -> Self {
        let [a, b] = self.split_halves();
        let shifted_sum = add_cubic(a, [&multiply_by_nonresidue(b[2]), b[0], b[1]]);
        let (ab, sum) =
            (multiply_cubic(a, b), multiply_cubic(add_cubic(a, b).each_ref(), shifted_sum.each_ref()));
        let excess = add_cubic(ab.each_ref(), [&multiply_by_nonresidue(&ab[2]), &ab[0], &ab[1]]);
        let compute_even = |index: usize| subtract_complex(&sum[index], &excess[index]);
        let compute_odd = |index: usize| add_complex(&ab[index], &ab[index]);
        Self([
            compute_even(0),
            compute_odd(0),
            compute_even(1),
            compute_odd(1),
            compute_even(2),
            compute_odd(2),
        ])
    }

    /// `line` has the coefficients of 1, `w` and `w^3`.
    #[inline(never)]
    pub fn multiply_by_line(&self, line: [&Complex; 3]) -> Self {
        let (factor, [f0, f1, f2, f3, f4, f5]) = (Factor::new(line), &self.0);
        Self([
            factor.sum_products(0, [f5, f3, f0]),
            factor.sum_products(1, [f4, f1, f0]),
            factor.sum_products(1, [f5, f2, f1]),
            factor.sum_products(2, [f3, f2, f0]),
            factor.sum_products(2, [f4, f3, f1]),
            factor.sum_products(2, [f5, f4, f2]),
        ])
    }

    /// By the formulas of Granger and Scott (2010). `self` must be in the cyclotomic subgroup.
    #[inline(never)]
    pub fn square_cyclotomic(&self) -> Self {
        #[inline(never)]
        fn combine_parts<const NEW: u64, const OLD: i64>(new: &Complex, old: &Complex) -> Complex {
            [combine_elements::<NEW, OLD>(&new[0], &old[0]), combine_elements::<NEW, OLD>(&new[1], &old[1])]
        }
        let [f0, f1, f2, f3, f4, f5] = &self.0;
        let (first, second, third) = (square_quartic(f0, f3), square_quartic(f1, f4), square_quartic(f2, f5));
        Self([
            combine_parts::<3, -2>(&first[1], f0),
            combine_parts::<6, 2>(&multiply_by_nonresidue(&third[0]), f1),
            combine_parts::<3, -2>(&second[1], f2),
            combine_parts::<6, 2>(&first[0], f3),
            combine_parts::<3, -2>(&third[1], f4),
            combine_parts::<6, 2>(&second[0], f5),
        ])
    }

    /// `self` must be in the cyclotomic subgroup.
    pub fn invert_cyclotomic(&self) -> Self {
        Self(array::from_fn(
            |index| if index % 2 == 0 { self.0[index] } else { self.0[index].map(|part| -part) },
        ))
    }
}
