//! The extension field of degree 12, as polynomials in `w` over `Fp2`, with `w^6 = 1 + i`.

use std::array;

use blst::{blst_fp2, blst_fp6, blst_fp12};
use wildgate_limbs::Sources;

use super::lanes::{Lanes, WideSum};

const DEGREE: usize = 6;
const OWN_LANES: Sources = [0, 1, 2, 3, 4, 5, 6, 7];

/// The real and the imaginary parts of eight elements of `Fp2`.
type ComplexLanes = [Lanes; 2];

/// The product with `1 + i`. The imaginary part must be below `3p`, and the result is not normalized.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn multiply_by_nonresidue([real, imaginary]: ComplexLanes) -> ComplexLanes {
    [real.add_lanes(Lanes::get_modulus_multiple(3)).subtract_lanes(imaginary), real.add_lanes(imaginary)]
}

/// An operand of Karatsuba's multiplication: the real part, the imaginary part and their sum, each normalized.
struct Factor([Lanes; 3]);

impl Factor {
    /// Both parts must be normalized.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new([real, imaginary]: ComplexLanes) -> Self {
        Self([real, imaginary, real.add_lanes(imaginary).normalize_limbs()])
    }

    /// Neither part may be negative.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn normalize_parts([real, imaginary]: ComplexLanes) -> Self {
        Self::new([real.normalize_limbs(), imaginary.normalize_limbs()])
    }
}

#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn sum_real_products(left: [&Lanes; 2], right: &Lanes, terms: &[[Sources; 2]]) -> WideSum {
    let mut sum = WideSum::new();
    for &[left_sources, right_sources] in terms {
        sum.add_product(&left[0].select_lanes(*left[1], left_sources), &right.permute_lanes(right_sources));
    }
    sum
}

/// Each term multiplies a selection from both of `left` by one from `right`. With up to 6 terms and parts below `2^10 p`,
/// each part of the result is less than `p / 2^10` outside the range from 0 to `p`. It is not normalized.
#[inline(never)]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn sum_products(left: [&Factor; 2], right: &Factor, terms: &[[Sources; 2]]) -> ComplexLanes {
    let sum_part =
        |part: usize| sum_real_products([&left[0].0[part], &left[1].0[part]], &right.0[part], terms);
    let (reals, imaginaries, sums) = (sum_part(0), sum_part(1), sum_part(2));
    [
        reals.subtract_sum(&imaginaries).divide_by_radix(),
        sums.subtract_sum(&reals).subtract_sum(&imaginaries).divide_by_radix(),
    ]
}

/// The term of a product whose right factor is the coefficient of `w^power` in `lane`.
const fn build_term(power: i64, lane: i64) -> [Sources; 2] {
    let (mut left_sources, mut index) = (OWN_LANES, 0);
    while index < DEGREE {
        let source = index as i64 - power;
        // A coefficient that passes `w^6` comes from the second operand, which is the product with `1 + i`.
        left_sources[index] = if source < 0 { source + DEGREE as i64 + 8 } else { source };
        index += 1;
    }
    [left_sources, [lane; _]]
}

/// Lane `k` has the coefficient of `w^k`, and the last two lanes are unused. Both parts are reduced.
#[derive(Clone, Copy)]
pub struct Fp12Lanes(ComplexLanes);

impl Fp12Lanes {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_element(element: blst_fp12) -> Self {
        let load_part = |part: usize| {
            Lanes::from_elements(array::from_fn(|power| element.fp6[power % 2].fp2[power / 2].fp[part]))
        };
        Self([load_part(0), load_part(1)])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn extract_element(&self) -> blst_fp12 {
        let (real, imaginary) = (self.0[0].extract_elements(), self.0[1].extract_elements());
        let build_coefficient = |power: usize| blst_fp2 { fp: [real[power], imaginary[power]] };
        blst_fp12 {
            fp6: [[0, 2, 4], [1, 3, 5]].map(|powers| blst_fp6 { fp2: powers.map(build_coefficient) }),
        }
    }

    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_terms(&self, coefficients: ComplexLanes, terms: &[[Sources; 2]]) -> Self {
        let left = [&Factor::new(self.0), &Factor::normalize_parts(multiply_by_nonresidue(self.0))];
        let [real, imaginary] = sum_products(left, &Factor::new(coefficients), terms);
        let modulus = Lanes::get_modulus_multiple(1);
        Self([real.add_lanes(modulus).normalize_limbs(), imaginary.add_lanes(modulus).normalize_limbs()])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_element(&self, other: &Self) -> Self {
        const TERMS: [[Sources; 2]; DEGREE] = [
            build_term(0, 0),
            build_term(1, 1),
            build_term(2, 2),
            build_term(3, 3),
            build_term(4, 4),
            build_term(5, 5),
        ];
        self.multiply_by_terms(other.0, &TERMS)
    }

    /// `line` is reduced. It has the real parts of the coefficients of `1`, `w^2` and `w^3`, and then the imaginary parts.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_line(&self, line: Lanes) -> Self {
        const TERMS: [[Sources; 2]; 3] = [build_term(0, 0), build_term(2, 1), build_term(3, 2)];
        self.multiply_by_terms([line, line.permute_lanes([3, 4, 5, 3, 4, 5, 6, 7])], &TERMS)
    }

    /// The square of an element of the cyclotomic subgroup, after Granger and Scott (2010).
    ///
    /// It takes the squares of `a + b w^3` for the coefficients `a` and `b` in lanes `k` and `k + 3`. With `n = 1 + i`,
    /// each is `(a + b)(a + nb) - ab - nab + 2ab w^3`, so those two lanes have one product each.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_cyclotomic(&self) -> Self {
        const HALVES: Sources = [0, 1, 2, 11, 12, 13, 14, 15];
        const ALTERNATE: Sources = [0, 9, 2, 11, 4, 13, 6, 15];
        let (own, swap) = (self.0, [3, 4, 5, 0, 1, 2, 6, 7]);
        let swapped = [own[0].permute_lanes(swap), own[1].permute_lanes(swap)];
        let wrapped = multiply_by_nonresidue(swapped);
        let build_left = |part: usize| own[part].add_lanes(swapped[part]).select_lanes(own[part], HALVES);
        let build_right =
            |part: usize| own[part].add_lanes(wrapped[part]).select_lanes(swapped[part], HALVES);
        let left = Factor::normalize_parts([build_left(0), build_left(1)]);
        let right = Factor::normalize_parts([build_right(0), build_right(1)]);
        let products = sum_products([&left; 2], &right, &[[OWN_LANES; 2]]);
        // The second and the third square change places, and the third is multiplied by `w^3`.
        let (sum_lanes, cross_lanes) = ([0, 2, 1, 0, 2, 1, 6, 7], [3, 5, 4, 3, 5, 4, 6, 7]);
        let cross = [products[0].permute_lanes(cross_lanes), products[1].permute_lanes(cross_lanes)];
        let wrapped = multiply_by_nonresidue(cross);
        let combine_part = |part: usize| {
            let even = products[part]
                .permute_lanes(sum_lanes)
                .subtract_lanes(cross[part])
                .subtract_lanes(wrapped[part]);
            let half_odd = cross[part].select_lanes(wrapped[part], [0, 9, 2, 3, 4, 5, 6, 7]);
            let odd = half_odd.add_lanes(half_odd);
            // Three times the square, minus twice the conjugate.
            let difference = even.subtract_lanes(own[part]).select_lanes(odd.add_lanes(own[part]), ALTERNATE);
            even.select_lanes(odd, ALTERNATE).add_lanes(difference).add_lanes(difference).reduce_value()
        };
        Self([combine_part(0), combine_part(1)])
    }

    /// The power `p^6`, which is the inverse in the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn conjugate_element(&self) -> Self {
        let negate_odd_lanes = |part: Lanes| {
            let negation = Lanes::get_modulus_multiple(0).subtract_lanes(part).reduce_value();
            part.select_lanes(negation, [0, 9, 2, 11, 4, 13, 6, 7])
        };
        Self([negate_odd_lanes(self.0[0]), negate_odd_lanes(self.0[1])])
    }
}
