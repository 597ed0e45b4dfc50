//! The extension fields in lanes. A vector is two elements `(a, b)` of `Fq2`, each with its real part first. In `Fq12`
//! it stands for `a + b s`, where `s = w^3` and `s^2 = 9 + i`.

use ark_ff::Fp6;

use super::lanes::{Lanes, encode_sources, sum_multiples, sum_products};
use crate::curve::{Fq2, Fq12};

const SWAP_PARTS: i32 = encode_sources([1, 0, 3, 2]);
const SWAP_HALVES: i32 = encode_sources([2, 3, 0, 1]);
const REVERSE_LANES: i32 = encode_sources([3, 2, 1, 0]);
const REAL_PARTS: i32 = encode_sources([0, 0, 2, 2]);
const IMAGINARY_PARTS: i32 = encode_sources([1, 1, 3, 3]);

impl Lanes {
    #[target_feature(enable = "avx2,fma")]
    pub fn from_complex([a, b]: [Fq2; 2]) -> Self {
        Self::from_elements(&[a.c0, a.c1, b.c0, b.c1])
    }

    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn multiply_by_i(&self) -> Self {
        self.permute_lanes::<SWAP_PARTS>().scale_lanes([-1, 1, -1, 1])
    }

    /// Multiplies the bounds of the first half by 10.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn multiply_by_s(&self) -> Self {
        let scaled = self.permute_lanes::<SWAP_HALVES>().scale_lanes([9, 9, 1, 1]);
        scaled.add_scaled(&self.permute_lanes::<REVERSE_LANES>(), [-1, 1, 0, 0])
    }

    /// The two pairs of factors whose products sum to the product in `Fq2`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn expand_product(&self, other: &Self) -> [[Self; 2]; 2] {
        [
            [self.permute_lanes::<REAL_PARTS>(), *other],
            [self.permute_lanes::<IMAGINARY_PARTS>(), other.multiply_by_i()],
        ]
    }

    /// In `Fq2`. It counts as two products toward the bounds of [`sum_products`].
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply_complex(&self, other: &Self) -> Self {
        let [first, second] = &self.expand_product(other);
        sum_products(&[first.each_ref(), second.each_ref()])
    }

    /// `a * c + b * d` in `Fq2`.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn sum_complex_products([a, b]: [&Self; 2], [c, d]: [&Self; 2]) -> Self {
        let ([first, second], [third, fourth]) = (&a.expand_product(c), &b.expand_product(d));
        sum_products(&[first.each_ref(), second.each_ref(), third.each_ref(), fourth.each_ref()])
    }

    /// In `Fq2`, as `(x + y)(x - y) + 2xy i`. The weight of `self` must be at most 4.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn square_complex(&self) -> Self {
        let left = self.permute_lanes::<REAL_PARTS>().add_lanes(&self.permute_lanes::<SWAP_PARTS>());
        left.multiply_lanes(&self.add_scaled(&self.permute_lanes::<IMAGINARY_PARTS>(), [-1, 0, -1, 0]))
    }

    /// `(a + b s)^2` is `(a + b)(a + s^2 b) - (1 + s^2) ab + 2ab s`. The result is a sum of 12 reduced values in its first
    /// half, and of 2 in the other.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    fn square_quartic(&self) -> Self {
        let swapped = self.permute_lanes::<SWAP_HALVES>();
        let right = self
            .add_scaled(&swapped, [9, 9, 0, 0])
            .add_scaled(&self.permute_lanes::<REVERSE_LANES>(), [-1, 1, 0, 0]);
        let products = swapped.add_scaled(self, [1, 1, 0, 0]).multiply_complex(&right);
        (products.scale_lanes([1, 1, 2, 2]))
            .add_scaled(&products.permute_lanes::<SWAP_HALVES>(), [-10, -10, 0, 0])
            .add_scaled(&products.permute_lanes::<REVERSE_LANES>(), [1, -1, 0, 0])
    }
}

/// The coefficient of `w^power` in a factor: a vector, and the half that has it.
#[derive(Clone, Copy)]
struct Coefficient<'a> {
    power: usize,
    lanes: &'a Lanes,
    half: usize,
}

/// One element of `Fq12`. Vector `j` is reduced, and has the coefficients of `w^j` and `w^(j + 3)`.
#[derive(Clone, Copy)]
pub struct Fq12Lanes([Lanes; 3]);

impl Fq12Lanes {
    #[target_feature(enable = "avx2,fma")]
    pub fn from_element(Fq12 { c0: even, c1: odd }: Fq12) -> Self {
        Self([[even.c0, odd.c1], [odd.c0, even.c2], [even.c1, odd.c2]].map(|pair| Lanes::from_complex(pair)))
    }

    #[target_feature(enable = "avx2,fma")]
    pub fn extract_element(&self) -> Fq12 {
        let [[f0, f3], [f1, f4], [f2, f5]] = self.0.each_ref().map(|lanes| {
            let [a, b, c, d] = lanes.extract_elements();
            [Fq2::new(a, b), Fq2::new(c, d)]
        });
        Fq12::new(Fp6::new(f0, f2, f4), Fp6::new(f1, f3, f5))
    }

    fn get_coefficient(&self, power: usize) -> Coefficient<'_> {
        Coefficient { power, lanes: &self.0[power % 3], half: power / 3 }
    }

    /// Vector `j` of the result is that of the product with the sum of `factors[j]`.
    #[inline]
    #[target_feature(enable = "avx2,fma")]
    fn multiply_by_terms<const COUNT: usize>(&self, factors: [[Coefficient; COUNT]; 3]) -> Self {
        // Vector `j` of the product with `w^k` has the index `2 - j + k`. All are within `30p` of 0, and only the last two
        // have weight 10. The compiler omits those that no term uses.
        let [m2, m1, m0] = &self.0;
        let (m3, m4) = (&m0.multiply_by_s().carry_limbs(), &m1.multiply_by_s().carry_limbs());
        let (m5, m6, m7) = (&m2.multiply_by_s().carry_limbs(), &m3.multiply_by_s(), &m4.multiply_by_s());
        macro_rules! pair_with_rotations {
            ($($multiple:ident)+) => { [$([$multiple, &$multiple.multiply_by_i()]),+] };
        }
        let multiples = pair_with_rotations!(m0 m1 m2 m3 m4 m5 m6 m7);
        let mut terms = [[[(m0, 0, m0); 2]; COUNT]; 3];
        for index in 0..3 {
            for (term, Coefficient { power, lanes, half }) in terms[index].iter_mut().zip(factors[index]) {
                let [multiple, rotation] = multiples[2 - index + power];
                *term = [(lanes, 2 * half, multiple), (lanes, 2 * half + 1, rotation)];
            }
        }
        let [first, second, third] = terms.each_ref().map(|terms| terms.as_flattened());
        Self([sum_multiples(first), sum_multiples(second), sum_multiples(third)])
    }

    /// `line` has the coefficients of 1, `w` and `w^3`, each as a vector and its half, and each a sum of at most 2 reduced values.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply_by_line(&self, [first, second, third]: [(&Lanes, usize); 3]) -> Self {
        let line = [(0, first), (1, second), (3, third)].map(|(power, (lanes, half))| Coefficient {
            power,
            lanes,
            half,
        });
        self.multiply_by_terms([line; 3])
    }

    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn multiply_element(&self, other: &Self) -> Self {
        self.multiply_by_terms([[0, 1, 2, 3, 4, 5].map(|power| other.get_coefficient(power)); 3])
    }

    /// Takes each product of two vectors once, with one of them doubled.
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn square_element(&self) -> Self {
        let double = Self([self.0[0].scale_all(2), self.0[1].scale_all(2), Lanes::ZERO]);
        let list_terms = |single_index: usize, double_index: usize| {
            [
                self.get_coefficient(single_index),
                self.get_coefficient(single_index + 3),
                double.get_coefficient(double_index),
                double.get_coefficient(double_index + 3),
            ]
        };
        self.multiply_by_terms([list_terms(0, 1), list_terms(2, 1), list_terms(1, 0)])
    }

    /// The square of an element of the cyclotomic subgroup, after Granger and Scott (2010).
    #[inline(never)]
    #[target_feature(enable = "avx2,fma")]
    pub fn square_cyclotomic(&self) -> Self {
        let [first, second, third] = &self.0;
        let squares = [first.square_quartic(), second.square_quartic(), third.square_quartic()];
        Self([
            first.scale_lanes([-2, -2, 2, 2]).add_scaled(&squares[0], [3; _]).reduce_value(),
            second.scale_lanes([2, 2, -2, -2]).add_scaled(&squares[2].multiply_by_s(), [3; _]).reduce_value(),
            third.scale_lanes([-2, -2, 2, 2]).add_scaled(&squares[1], [3; _]).reduce_value(),
        ])
    }

    /// The inverse of an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx2,fma")]
    pub fn invert_cyclotomic(&self) -> Self {
        let [first, second, third] = &self.0;
        Self([
            first.scale_lanes([1, 1, -1, -1]),
            second.scale_lanes([-1, -1, 1, 1]),
            third.scale_lanes([1, 1, -1, -1]),
        ])
    }
}
