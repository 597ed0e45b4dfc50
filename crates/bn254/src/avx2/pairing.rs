//! The Miller loop of the optimal ate pairing. Each half of a vector belongs to one pair, and all pairs share one product.

use ark_ec::AffineRepr;
use ark_ec::bn::BnConfig;
use ark_ec::short_weierstrass::SWCurveConfig;
use ark_ff::Field;

use super::lanes::Lanes;
use super::tower::Fq12Lanes;
use crate::curve::{Fq2, Fq12, G1Affine, G2Affine, G2Config, PairingConfig};
use crate::pairing::{NEGATED_GENERATOR_LINES, list_frobenius_images};

/// Up to two pairs. The formulas are those of [`crate::vector`]. Each step returns its lines at the G1 points, for
/// [`Fq12Lanes::multiply_by_line`].
struct Pairs {
    pair_count: usize,
    /// Of the keys, in homogeneous coordinates.
    multiple: [Lanes; 3],
    /// `x` and `y` of the keys, and of their two images under the Frobenius endomorphism.
    keys: [[Lanes; 2]; 3],
    /// Each coordinate of a G1 point fills its half.
    point: [Lanes; 2],
    triple_b: Lanes,
}

impl Pairs {
    #[target_feature(enable = "avx2,fma")]
    fn new(pairs: &[(G1Affine, G2Affine)]) -> Self {
        let [(p, first), (q, second)] = [pairs[0], pairs[pairs.len() - 1]];
        let load_keys =
            |a: G2Affine, b: G2Affine| [Lanes::from_complex([a.x, b.x]), Lanes::from_complex([a.y, b.y])];
        let ([x, y], [a, b]) = (load_keys(first, second), [first, second].map(list_frobenius_images));
        Self {
            pair_count: pairs.len(),
            multiple: [x, y, Lanes::from_complex([Fq2::ONE; 2])],
            keys: [[x, y], load_keys(a[0], b[0]), load_keys(a[1], b[1])],
            point: [Lanes::from_elements(&[p.x, p.x, q.x, q.x]), Lanes::from_elements(&[p.y, p.y, q.y, q.y])],
            triple_b: Lanes::from_complex([G2Config::COEFF_B; 2]).scale_all(3).reduce_value(),
        }
    }

    /// With `s = Y^2` and `t = 3b Z^2`, the double is `(XY (2s - 6t), s (s + 6t) - 3t^2, 8s YZ)`, and the line's
    /// coefficients are `-2YZ y`, `3X^2 x` and `t - s`.
    #[target_feature(enable = "avx2,fma")]
    fn double_multiple(&mut self) -> [Lanes; 3] {
        let [x, y, z] = &self.multiple;
        let (zz, s, xx) = (z.square_complex(), y.square_complex(), x.square_complex());
        let (t, xy, yz) = (zz.multiply_complex(&self.triple_b), x.multiply_complex(y), y.multiply_complex(z));
        self.multiple = [
            xy.multiply_complex(&s.scale_all(2).add_scaled(&t, [-6; _])),
            Lanes::sum_complex_products([&s, &t], [&s.add_scaled(&t, [6; _]), &t.scale_all(-3)]),
            yz.multiply_complex(&s.scale_all(8)),
        ];
        [
            yz.scale_all(-2).multiply_lanes(&self.point[1]),
            xx.scale_all(3).multiply_lanes(&self.point[0]),
            t.subtract_lanes(&s),
        ]
    }

    /// Adds `keys[index]` times `sign`. With the slope `-rise / run` and `h = run^3 + Z rise^2 - 2X run^2`, the sum is
    /// `(run h, rise (h - X run^2) - Y run^3, Z run^3)`.
    #[target_feature(enable = "avx2,fma")]
    fn add_key(&mut self, index: usize, sign: i8) -> [Lanes; 3] {
        let ([x, y, z], [key_x, key_y]) = (&self.multiple, &self.keys[index]);
        let key_y = &key_y.scale_all(sign.into());
        let (run, rise) =
            (x.subtract_lanes(&z.multiply_complex(key_x)), z.multiply_complex(key_y).subtract_lanes(y));
        let (run_squared, rise_squared) = (run.square_complex(), rise.square_complex());
        let (run_cubed, product) = (run.multiply_complex(&run_squared), x.multiply_complex(&run_squared));
        let h = run_cubed.add_lanes(&z.multiply_complex(&rise_squared)).add_scaled(&product, [-2; _]);
        let constant = Lanes::sum_complex_products([&rise, &run], [key_x, key_y]).scale_all(-1);
        self.multiple = [
            run.multiply_complex(&h),
            Lanes::sum_complex_products([&rise, y], [&h.subtract_lanes(&product), &run_cubed.scale_all(-1)]),
            z.multiply_complex(&run_cubed),
        ];
        [run.multiply_lanes(&self.point[1]), rise.multiply_lanes(&self.point[0]), constant]
    }
}

/// The value of the Miller loops, before the final exponentiation.
#[target_feature(enable = "avx2,fma")]
pub fn compute_miller_product(pairs: &[(G1Affine, G2Affine)]) -> Fq12 {
    // The generator's stored lines cost a fifth of a vector of its own.
    let (pairs, mut stored_lines) = match pairs.split_last() {
        Some((&(G1Affine { x, y, .. }, key), others))
            if others.len() % 2 == 0 && key == -G2Affine::generator() =>
        {
            (others, Some((Lanes::from_elements(&[y, y, x, x]), NEGATED_GENERATOR_LINES.ell_coeffs.iter())))
        }
        _ => (pairs, None),
    };
    let mut groups: Vec<_> = pairs.chunks(2).map(|pairs| Pairs::new(pairs)).collect();
    let mut product = Fq12Lanes::from_element(Fq12::ONE);
    let mut run_step = |product: &mut Fq12Lanes, compute_lines: &dyn Fn(&mut Pairs) -> [Lanes; 3]| {
        for group in &mut groups {
            let lines = compute_lines(group);
            for half in 0..group.pair_count {
                *product = product.multiply_by_line(lines.each_ref().map(|lanes| (lanes, half)));
            }
        }
        if let Some((point, lines)) = &mut stored_lines {
            let &(first, second, third) = lines.next().expect("arkworks has one line per step");
            let scaled = Lanes::from_complex([first, second]).multiply_lanes(point);
            let constant = Lanes::from_elements(&[third.c0, third.c1]);
            *product = product.multiply_by_line([(&scaled, 0), (&scaled, 1), (&constant, 0)]);
        }
    };
    for &digit in PairingConfig::ATE_LOOP_COUNT.iter().rev().skip(1) {
        product = product.square_element();
        run_step(&mut product, &|group| group.double_multiple());
        if digit != 0 {
            run_step(&mut product, &|group| group.add_key(0, digit));
        }
    }
    for index in [1, 2] {
        run_step(&mut product, &|group| group.add_key(index, 1));
    }
    product.extract_element()
}
