//! The parameters of `ark_bn254`, over this crate's base field.

use ark_bn254::{self as portable, Fr};
use ark_ec::CurveConfig;
use ark_ec::bn::{BnConfig, TwistType};
use ark_ec::scalar_mul::glv::GLVConfig;
use ark_ec::short_weierstrass::{Affine, Projective, SWCurveConfig};
use ark_ff::{AdditiveGroup, Field, Fp2, Fp2Config, Fp6, Fp6Config, Fp12, Fp12Config};

use crate::field::{Fq, convert_fq};
use crate::tower::{multiply_by_nonresidue, split_complex};

pub type Fq2 = Fp2<Fq2Config>;
pub type Fq12 = Fp12<Fq12Config>;
pub type G1Affine = Affine<G1Config>;
pub type G1Projective = Projective<G1Config>;
pub type G2Affine = Affine<G2Config>;
pub type G2Projective = Projective<G2Config>;
pub type G2Prepared = ark_ec::bn::G2Prepared<PairingConfig>;

/// `(x, y)` to `(CUBE_ROOT * x, y)` multiplies a point of G1 by the `LAMBDA` of its `GLVConfig`.
pub const CUBE_ROOT: Fq = convert_fq(portable::g1::Config::ENDO_COEFFS[0]);

const fn convert_fq2(element: portable::Fq2) -> Fq2 {
    Fq2::new(convert_fq(element.c0), convert_fq(element.c1))
}

const fn convert_table<const LENGTH: usize>(elements: &[portable::Fq2]) -> [Fq2; LENGTH] {
    let (mut table, mut index) = ([Fq2::ZERO; LENGTH], 0);
    while index < LENGTH {
        table[index] = convert_fq2(elements[index]);
        index += 1;
    }
    table
}

pub struct Fq2Config;

impl Fp2Config for Fq2Config {
    type Fp = Fq;
    const NONRESIDUE: Fq = convert_fq(portable::Fq2Config::NONRESIDUE);
    const FROBENIUS_COEFF_FP2_C1: &[Fq] = &[Fq::ONE, Self::NONRESIDUE];

    #[inline(always)]
    fn mul_fp_by_nonresidue_in_place(element: &mut Fq) -> &mut Fq {
        element.neg_in_place()
    }
}

#[derive(Clone, Copy)]
pub struct Fq6Config;

impl Fp6Config for Fq6Config {
    type Fp2Config = Fq2Config;
    const NONRESIDUE: Fq2 = convert_fq2(portable::Fq6Config::NONRESIDUE);
    const FROBENIUS_COEFF_FP6_C1: &[Fq2] = &convert_table::<6>(portable::Fq6Config::FROBENIUS_COEFF_FP6_C1);
    const FROBENIUS_COEFF_FP6_C2: &[Fq2] = &convert_table::<6>(portable::Fq6Config::FROBENIUS_COEFF_FP6_C2);

    /// Multiplies by `9 + u`.
    fn mul_fp2_by_nonresidue_in_place(element: &mut Fq2) -> &mut Fq2 {
        let [real, imaginary] = multiply_by_nonresidue(&split_complex(*element));
        *element = Fq2::new(real, imaginary);
        element
    }
}

#[derive(Clone, Copy)]
pub struct Fq12Config;

impl Fp12Config for Fq12Config {
    type Fp6Config = Fq6Config;
    const NONRESIDUE: Fp6<Fq6Config> = Fp6::new(Fq2::ZERO, Fq2::ONE, Fq2::ZERO);
    const FROBENIUS_COEFF_FP12_C1: &[Fq2] =
        &convert_table::<12>(portable::Fq12Config::FROBENIUS_COEFF_FP12_C1);
}

/// Defines a curve `y^2 = x^3 + b` with the constants of `$source`.
macro_rules! define_curve {
    ($name:ident, $source:ty, $field:ty, $convert:ident) => {
        pub struct $name;

        impl CurveConfig for $name {
            type BaseField = $field;
            type ScalarField = Fr;
            const COFACTOR: &[u64] = <$source>::COFACTOR;
            const COFACTOR_INV: Fr = <$source>::COFACTOR_INV;
        }

        impl SWCurveConfig for $name {
            type ZeroFlag = ();
            const COEFF_A: $field = <$field>::ZERO;
            const COEFF_B: $field = $convert(<$source>::COEFF_B);
            const GENERATOR: Affine<Self> =
                Affine::new_unchecked($convert(<$source>::GENERATOR.x), $convert(<$source>::GENERATOR.y));
        }
    };
}

define_curve!(G1Config, portable::g1::Config, Fq, convert_fq);
define_curve!(G2Config, portable::g2::Config, Fq2, convert_fq2);

pub struct PairingConfig;

impl BnConfig for PairingConfig {
    const X: &[u64] = portable::Config::X;
    const X_IS_NEGATIVE: bool = portable::Config::X_IS_NEGATIVE;
    const ATE_LOOP_COUNT: &[i8] = portable::Config::ATE_LOOP_COUNT;
    const TWIST_TYPE: TwistType = portable::Config::TWIST_TYPE;
    const TWIST_MUL_BY_Q_X: Fq2 = convert_fq2(portable::Config::TWIST_MUL_BY_Q_X);
    const TWIST_MUL_BY_Q_Y: Fq2 = convert_fq2(portable::Config::TWIST_MUL_BY_Q_Y);
    type Fp = Fq;
    type Fp2Config = Fq2Config;
    type Fp6Config = Fq6Config;
    type Fp12Config = Fq12Config;
    type G1Config = G1Config;
    type G2Config = G2Config;
}
