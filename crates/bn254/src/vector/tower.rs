//! The extension fields in lanes. Every value that a function here takes or returns is reduced.

use ark_ff::Fp6;
use wildgate_limbs::LANE_COUNT;

use super::lanes::{Lanes, WideSum, sum_products};
use crate::curve::{Fq2, Fq12};

/// By lane of the result: a lane of the first of two operands or, from 8 on, of the second.
pub type Selection = [i64; LANE_COUNT];

/// Eight elements of `Fq2`.
#[derive(Clone, Copy)]
pub struct ComplexLanes {
    real: Lanes,
    imaginary: Lanes,
}

impl ComplexLanes {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_elements<const COUNT: usize>(elements: [Fq2; COUNT]) -> Self {
        Self {
            real: Lanes::from_elements(&elements.map(|element| element.c0)),
            imaginary: Lanes::from_elements(&elements.map(|element| element.c1)),
        }
    }

    /// The sum of the terms, each of which is a permutation of its operand's lanes, with a factor per lane. In each lane
    /// the negative factors must sum to at least -15, and the positive to at most 26.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn combine_terms(terms: &[(&Self, &[Selection; 2])]) -> Self {
        let zero = Lanes::get_modulus_multiple(0);
        let (mut real, mut imaginary) = (zero, zero);
        for &(operand, &[sources, factors]) in terms {
            real = real.add_lanes(operand.real.permute_lanes(sources).scale_lanes(factors));
            imaginary = imaginary.add_lanes(operand.imaginary.permute_lanes(sources).scale_lanes(factors));
        }
        Self { real: real.reduce_value(), imaginary: imaginary.reduce_value() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn scale_lanes(&self, factors: [i64; LANE_COUNT]) -> Self {
        Self::combine_terms(&[(self, &[[0, 1, 2, 3, 4, 5, 6, 7], factors])])
    }

    /// The product with `9 + i`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_nonresidue(&self) -> Self {
        let real = self.real.scale_all(9).subtract_lanes(self.imaginary).reduce_value();
        Self { real, imaginary: self.imaginary.scale_all(9).add_lanes(self.real).reduce_value() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn sum_parts(&self) -> Lanes {
        self.real.add_lanes(self.imaginary).normalize_limbs()
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn negate_imaginary(&self) -> Lanes {
        Lanes::get_modulus_multiple(2).subtract_lanes(self.imaginary).normalize_limbs()
    }

    /// Each of `sources` selects one factor, from `left` and from `right`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_lanes(left: [&Self; 2], right: [&Self; 2], sources: &[Selection; 2]) -> Self {
        let select_factor = |[first, second]: [&Self; 2], sources| Self {
            real: first.real.select_lanes(second.real, sources),
            imaginary: first.imaginary.select_lanes(second.imaginary, sources),
        };
        let (left, right) = (select_factor(left, sources[0]), select_factor(right, sources[1]));
        Self {
            real: sum_products(&[[&left.real, &right.real], [&left.imaginary, &right.negate_imaginary()]]),
            imaginary: sum_products(&[[&left.real, &right.imaginary], [&left.imaginary, &right.real]]),
        }
    }

    /// The sum of at most 6 products. Each of `terms` selects one factor from `left` and one from `right`.
    ///
    /// `(a + bi)(c + di)` takes three real products: with `n = 2p - d`, it is `ac + bn` and `(a + b)(c + d) - ac + bn`,
    /// which is not negative and is below `12p^2`.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn sum_products(left: [&Self; 2], right: [&Self; 2], terms: &[[Selection; 2]]) -> Self {
        let sum_real_products = |left: [&Lanes; 2], right: [&Lanes; 2]| {
            let mut sum = WideSum::new();
            for &[left_sources, right_sources] in terms {
                sum.add_product(
                    &left[0].select_lanes(*left[1], left_sources),
                    &right[0].select_lanes(*right[1], right_sources),
                );
            }
            sum
        };
        let ([a, b], [c, d]) = (left, right);
        let mut real = sum_real_products([&a.real, &b.real], [&c.real, &d.real]);
        let negated =
            sum_real_products([&a.imaginary, &b.imaginary], [&c.negate_imaginary(), &d.negate_imaginary()]);
        let mut imaginary =
            sum_real_products([&a.sum_parts(), &b.sum_parts()], [&c.sum_parts(), &d.sum_parts()]);
        imaginary.add_sum(&real, -1);
        imaginary.add_sum(&negated, 1);
        real.add_sum(&negated, 1);
        Self {
            real: real.divide_by_radix().normalize_limbs(),
            imaginary: imaginary.divide_by_radix().normalize_limbs(),
        }
    }
}

const DEGREE: usize = 6;

/// Selects an element times `w^power`, from itself and its product with the nonresidue, and one lane of a factor.
const fn select_term(power: usize, factor_lane: i64) -> [Selection; 2] {
    let (mut sources, mut lane) = ([0; LANE_COUNT], 0);
    while lane < DEGREE {
        sources[lane] = if lane < power { LANE_COUNT + DEGREE + lane - power } else { lane - power } as i64;
        lane += 1;
    }
    [sources, [factor_lane; _]]
}

/// One element of `Fq12`, as a polynomial in `w` with `w^6 = 9 + i`. Lane `k` has the coefficient of `w^k`.
#[derive(Clone, Copy)]
pub struct Fq12Lanes(ComplexLanes);

impl Fq12Lanes {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_element(Fq12 { c0: even, c1: odd }: Fq12) -> Self {
        Self(ComplexLanes::from_elements([even.c0, odd.c0, even.c1, odd.c1, even.c2, odd.c2]))
    }

    pub fn extract_element(&self) -> Fq12 {
        let extract =
            |lane| Fq2::new(self.0.real.extract_element(lane), self.0.imaginary.extract_element(lane));
        Fq12::new(Fp6::new(extract(0), extract(2), extract(4)), Fp6::new(extract(1), extract(3), extract(5)))
    }

    /// The left factor of each term is from `self` and its product with the nonresidue.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_terms(&self, right: [&ComplexLanes; 2], terms: &[[Selection; 2]]) -> Self {
        Self(ComplexLanes::sum_products([&self.0, &self.0.multiply_by_nonresidue()], right, terms))
    }

    /// Lanes 5 to 7 of `line` have the coefficients of `1`, `w` and `w^3`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_line(&self, line: &ComplexLanes) -> Self {
        self.multiply_by_terms(
            [line; 2],
            &const { [select_term(0, 5), select_term(1, 6), select_term(3, 7)] },
        )
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_element(&self, other: &Self) -> Self {
        const TERMS: [[Selection; 2]; DEGREE] = [
            select_term(0, 0),
            select_term(1, 1),
            select_term(2, 2),
            select_term(3, 3),
            select_term(4, 4),
            select_term(5, 5),
        ];
        self.multiply_by_terms([&other.0; 2], &TERMS)
    }

    /// Takes each product of two coefficients once, with one of them doubled. Lane 14 is 0.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_element(&self) -> Self {
        const TERMS: [[Selection; 2]; 4] = [
            [[0, 0, 1, 0, 2, 0, 0, 0], [0, 9, 1, 11, 2, 13, 0, 0]],
            [[11, 10, 12, 1, 13, 1, 0, 0], [3, 13, 4, 10, 5, 12, 0, 0]],
            [[9, 11, 0, 12, 0, 2, 0, 0], [13, 12, 10, 13, 12, 11, 0, 0]],
            [[10, 0, 11, 0, 1, 0, 0, 0], [12, 14, 13, 14, 11, 14, 0, 0]],
        ];
        self.multiply_by_terms([&self.0, &self.0.scale_lanes([2, 2, 2, 2, 2, 2, 0, 0])], &TERMS)
    }

    /// The square of an element of the cyclotomic subgroup, after Granger and Scott (2010).
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_cyclotomic(&self) -> Self {
        const TERMS: [[Selection; 2]; 2] = [
            [[0, 10, 1, 0, 2, 1, 6, 7], [0, 5, 1, 3, 2, 4, 6, 7]],
            [[11, 13, 12, 3, 13, 4, 6, 7], [3, 2, 4, 0, 5, 1, 6, 7]],
        ];
        let squares = self.multiply_by_terms([&self.0; 2], &TERMS).0;
        let combine = |square: Lanes, own: Lanes| {
            square.scale_all(3).add_lanes(own.scale_lanes([-2, 2, -2, 2, -2, 2, 0, 0])).reduce_value()
        };
        Self(ComplexLanes {
            real: combine(squares.real, self.0.real),
            imaginary: combine(squares.imaginary, self.0.imaginary),
        })
    }

    /// The inverse of an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn invert_cyclotomic(&self) -> Self {
        Self(self.0.scale_lanes([1, -1, 1, -1, 1, -1, 0, 0]))
    }
}
