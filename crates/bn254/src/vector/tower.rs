//! The extension fields in lanes. Every value that a function here returns is reduced.

use ark_ff::Fp6;

use super::lanes::{LANE_COUNT, Lanes, WideSum};
use crate::curve::{Fq2, Fq12};
use crate::field::Fq;

/// Eight elements of `Fq2`.
#[derive(Clone, Copy)]
pub struct ComplexLanes {
    real: Lanes,
    imaginary: Lanes,
}

impl ComplexLanes {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_elements(elements: impl Iterator<Item = Fq2>) -> Self {
        let (real, imaginary): (Vec<Fq>, Vec<Fq>) = elements.map(|element| (element.c0, element.c1)).unzip();
        Self { real: Lanes::from_elements(&real), imaginary: Lanes::from_elements(&imaginary) }
    }

    /// The sum of the multiples. The negative factors must sum to at least -15, and the positive to at most 26.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn combine_terms<const COUNT: usize>(terms: [(i64, &Self); COUNT]) -> Self {
        let zero = Lanes::get_modulus().scale_all(0);
        let (mut real, mut imaginary) = (zero, zero);
        for (factor, term) in terms {
            real = real.add_lanes(term.real.scale_all(factor));
            imaginary = imaginary.add_lanes(term.imaginary.scale_all(factor));
        }
        Self { real: real.reduce_value(), imaginary: imaginary.reduce_value() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn scale_lanes(&self, factors: [i64; LANE_COUNT]) -> Self {
        Self {
            real: self.real.scale_lanes(factors).reduce_value(),
            imaginary: self.imaginary.scale_lanes(factors).reduce_value(),
        }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn select_lanes(&self, other: &Self, sources: [i64; LANE_COUNT]) -> Self {
        let real = self.real.select_lanes(other.real, sources);
        Self { real, imaginary: self.imaginary.select_lanes(other.imaginary, sources) }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn negate_imaginary(&self) -> Lanes {
        Lanes::get_modulus().scale_all(2).subtract_lanes(self.imaginary).normalize_limbs()
    }

    /// The product with `9 + i`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn multiply_by_nonresidue(&self) -> Self {
        let real = self.real.scale_all(9).subtract_lanes(self.imaginary).reduce_value();
        Self { real, imaginary: self.imaginary.scale_all(9).add_lanes(self.real).reduce_value() }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_real(&self, factor: &Lanes) -> Self {
        Self { real: self.real.multiply_lanes(factor), imaginary: self.imaginary.multiply_lanes(factor) }
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_lanes(&self, other: &Self) -> Self {
        let mut sum = ComplexSum::new();
        sum.add_product(self, other);
        sum.reduce_sum()
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_lanes(&self) -> Self {
        let Self { real, imaginary } = self;
        let sum = real.add_lanes(*imaginary).normalize_limbs();
        let difference = real.add_lanes(self.negate_imaginary()).normalize_limbs();
        Self {
            real: sum.multiply_lanes(&difference),
            imaginary: real.scale_all(2).normalize_limbs().multiply_lanes(imaginary),
        }
    }
}

/// A sum of at most 10 products.
struct ComplexSum {
    real: WideSum,
    imaginary: WideSum,
}

impl ComplexSum {
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new() -> Self {
        Self { real: WideSum::new(), imaginary: WideSum::new() }
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_product(&mut self, left: &ComplexLanes, right: &ComplexLanes) {
        self.real.add_product(&left.real, &right.real);
        self.real.add_product(&left.imaginary, &right.negate_imaginary());
        self.imaginary.add_product(&left.real, &right.imaginary);
        self.imaginary.add_product(&left.imaginary, &right.real);
    }

    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn reduce_sum(self) -> ComplexLanes {
        let real = self.real.divide_by_radix().normalize_limbs();
        ComplexLanes { real, imaginary: self.imaginary.divide_by_radix().normalize_limbs() }
    }
}

const DEGREE: usize = 6;

/// One element of `Fq12`, as a polynomial in `w` with `w^6 = 9 + i`. Lane `k` has the coefficient of `w^k`.
#[derive(Clone, Copy)]
pub struct Fq12Lanes(ComplexLanes);

impl Fq12Lanes {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_element(Fq12 { c0: even, c1: odd }: Fq12) -> Self {
        Self(ComplexLanes::from_elements([even.c0, odd.c0, even.c1, odd.c1, even.c2, odd.c2].into_iter()))
    }

    pub fn extract_element(&self) -> Fq12 {
        let extract =
            |lane| Fq2::new(self.0.real.extract_element(lane), self.0.imaginary.extract_element(lane));
        Fq12::new(Fp6::new(extract(0), extract(2), extract(4)), Fp6::new(extract(1), extract(3), extract(5)))
    }

    /// The product with a polynomial. Each term is a power of `w`, and the lanes and the lane of its coefficient.
    #[inline(never)]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_by_terms(&self, terms: &[(usize, &ComplexLanes, usize)]) -> Self {
        const SHIFTS: [i64; 2 * DEGREE + 2] = [8, 9, 10, 11, 12, 13, 0, 1, 2, 3, 4, 5, 6, 7];
        let (wrapped, mut sum) = (self.0.multiply_by_nonresidue(), ComplexSum::new());
        for &(power, coefficients, lane) in terms {
            let shifted =
                self.0.select_lanes(&wrapped, std::array::from_fn(|index| SHIFTS[DEGREE - power + index]));
            sum.add_product(&shifted, &coefficients.select_lanes(coefficients, [lane as i64; _]));
        }
        Self(sum.reduce_sum())
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply_element(&self, other: &Self) -> Self {
        self.multiply_by_terms(&std::array::from_fn::<_, DEGREE, _>(|power| (power, &other.0, power)))
    }

    /// The square of an element of the cyclotomic subgroup, after Granger and Scott (2010).
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square_cyclotomic(&self) -> Self {
        let (plain, wrapped, mut sum) = (&self.0, self.0.multiply_by_nonresidue(), ComplexSum::new());
        for [left, right] in [
            [[0, 10, 1, 0, 2, 1, 6, 7], [0, 5, 1, 3, 2, 4, 6, 7]],
            [[11, 13, 12, 3, 13, 4, 6, 7], [3, 2, 4, 0, 5, 1, 6, 7]],
        ] {
            sum.add_product(&plain.select_lanes(&wrapped, left), &plain.select_lanes(plain, right));
        }
        let squares = sum.reduce_sum();
        let combine = |square: Lanes, own: Lanes| {
            square.scale_all(3).add_lanes(own.scale_lanes([-2, 2, -2, 2, -2, 2, 0, 0])).reduce_value()
        };
        Self(ComplexLanes {
            real: combine(squares.real, plain.real),
            imaginary: combine(squares.imaginary, plain.imaginary),
        })
    }

    /// The inverse of an element of the cyclotomic subgroup.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn invert_cyclotomic(&self) -> Self {
        Self(self.0.scale_lanes([1, -1, 1, -1, 1, -1, 0, 0]))
    }
}
