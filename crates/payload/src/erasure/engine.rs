//! An engine for `reed-solomon-simd` that gives the same results as its own, with 384 KiB of tables.
//!
//! The library's fast engines build an 8 MiB multiplication table in every process, and evaluate the
//! error locator at all 65,536 field elements in every decode. See `journal/erasure-engine.md`.

use reed_solomon_simd::engine::{Engine, GF_MODULUS, GF_ORDER, GfElement, ShardsRefMut, utils};
use wildgate_types::limits::MAX_VALIDATOR_COUNT;

use super::field_tables::{LOG, SKEW};
use super::multiplier::{Multiplier, MultiplierOperation};

/// The data shards are padded to a power of two, and the recovery shards follow them.
const MAX_POINT_COUNT: usize = 2 * MAX_VALIDATOR_COUNT;

/// Supports only the low-rate code, with at most `MAX_VALIDATOR_COUNT` shards.
pub struct CompactEngine;

/// The arguments that the library passes to a transform.
struct Transform {
    first_shard: usize,
    truncated_size: usize,
    skew_delta: usize,
    operation: MultiplierOperation,
}

impl CompactEngine {
    /// Applies the butterflies of the shards that are `distance` apart.
    fn apply_layer(&self, shards: &mut ShardsRefMut, transform: &Transform, distance: usize) {
        for group in (0..transform.truncated_size).step_by(2 * distance) {
            let logarithm = SKEW[group + distance + transform.skew_delta - 1];
            // The table has `GF_MODULUS` for a factor of zero.
            let multiplier = (logarithm != GF_MODULUS).then(|| Multiplier::new(logarithm));
            for index in group..group + distance {
                let (left, right) = shards.dist2_mut(transform.first_shard + index, distance);
                match &multiplier {
                    Some(multiplier) => multiplier.apply_operation(transform.operation, left, right),
                    None => utils::xor(right, left),
                }
            }
        }
    }
}

impl Engine for CompactEngine {
    fn fft(
        &self,
        shards: &mut ShardsRefMut,
        first_shard: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        let transform =
            Transform { first_shard, truncated_size, skew_delta, operation: MultiplierOperation::Forward };
        (0..size.ilog2()).rev().for_each(|layer| self.apply_layer(shards, &transform, 1 << layer));
    }

    fn ifft(
        &self,
        shards: &mut ShardsRefMut,
        first_shard: usize,
        size: usize,
        truncated_size: usize,
        skew_delta: usize,
    ) {
        let transform =
            Transform { first_shard, truncated_size, skew_delta, operation: MultiplierOperation::Inverse };
        (0..size.ilog2()).for_each(|layer| self.apply_layer(shards, &transform, 1 << layer));
    }

    fn mul(&self, blocks: &mut [[u8; 64]], logarithm: GfElement) {
        Multiplier::new(logarithm).apply_operation(MultiplierOperation::Scale, blocks, &mut []);
    }

    /// Replaces each flag `erasures[i]` with the sum of `log(i ^ j)` over all erased points `j != i`.
    ///
    /// The logarithms of all non-zero elements sum to 0, so this is minus the sum over the few known
    /// points. The decoder reads no element above the last known point.
    fn eval_poly(erasures: &mut [GfElement; GF_ORDER], _truncated_size: usize) {
        let known_points: Vec<usize> = (0..MAX_POINT_COUNT).filter(|&point| erasures[point] == 0).collect();
        let point_count = known_points.last().map_or(0, |last| last + 1);
        for (point, value) in erasures[..point_count].iter_mut().enumerate() {
            // The table has `GF_MODULUS` for zero, which the modulus removes.
            let sum: u32 = known_points.iter().map(|known| u32::from(LOG[point ^ known])).sum();
            *value = GF_MODULUS - (sum % u32::from(GF_MODULUS)) as GfElement;
        }
    }
}
