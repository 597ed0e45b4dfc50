//! Maps times and values to percentages of a plot, and chooses their ticks.

use std::ops::Range;

/// The labels of this many intervals fit on a phone.
const MAX_TIME_STEP_COUNT: f64 = 6.0;

/// The lowest of 1, 2, 5, 10, 20, 50, ... that is at least `value`.
fn round_up_scale(value: f64) -> f64 {
    let power = 10_f64.powf(value.max(1.0).log10().floor());
    power * [1.0, 2.0, 5.0].into_iter().find(|factor| factor * power >= value).unwrap_or(10.0)
}

fn to_percent(fraction: f64) -> f64 {
    (fraction.clamp(0.0, 1.0) * 10_000.0).round() / 100.0
}

pub(super) struct TimeAxis(pub Range<u64>);

impl TimeAxis {
    pub fn compute_x(&self, time_ms: u64) -> f64 {
        to_percent(time_ms.saturating_sub(self.0.start) as f64 / (self.0.end - self.0.start).max(1) as f64)
    }

    pub fn list_ticks(&self) -> impl Iterator<Item = (f64, String)> {
        let step_ms = round_up_scale((self.0.end - self.0.start) as f64 / MAX_TIME_STEP_COUNT) as u64;
        let times_ms = (self.0.start.next_multiple_of(step_ms)..=self.0.end).step_by(step_ms as usize);
        times_ms.map(|time_ms| (self.compute_x(time_ms), format!("{} s", time_ms as f64 / 1000.0)))
    }
}

#[derive(Clone, Copy)]
pub(super) enum ValueAxis {
    Linear {
        maximum: f64,
    },
    /// From 1 to 10 to the power of `max_exponent`.
    Logarithmic {
        max_exponent: i32,
    },
}

impl ValueAxis {
    pub fn new(highest_value: f64, max_linear_value: f64) -> Self {
        if highest_value <= max_linear_value {
            Self::Linear { maximum: round_up_scale(highest_value.max(2.0)) }
        } else {
            Self::Logarithmic { max_exponent: highest_value.log10().ceil() as i32 }
        }
    }

    pub fn compute_y(self, value: f64) -> f64 {
        to_percent(match self {
            Self::Linear { maximum } => 1.0 - value / maximum,
            Self::Logarithmic { max_exponent } => 1.0 - value.log10() / f64::from(max_exponent),
        })
    }

    pub fn list_ticks(self) -> impl Iterator<Item = (f64, String)> {
        let values = match self {
            Self::Linear { maximum } => vec![0.0, maximum / 2.0, maximum],
            Self::Logarithmic { max_exponent } => {
                (0..=max_exponent).map(|power| 10_f64.powi(power)).collect()
            }
        };
        let format_value =
            |value: f64| if value < 10_000.0 { value.to_string() } else { format!("{}k", value / 1000.0) };
        values.into_iter().map(move |value| (self.compute_y(value), format_value(value)))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    #[test]
    fn logarithmic_axis_separates_values_below_ten() {
        let axis = ValueAxis::new(3_000.0, 2_000.0);
        assert!(axis.compute_y(6.0) > axis.compute_y(10.0), "both values have one y");
    }

    proptest! {
        #[test]
        fn scale_covers_the_value_within_a_factor_of_two_and_a_half(value in 1.0..1e9_f64) {
            prop_assert!((value..=value * 2.5).contains(&round_up_scale(value)));
        }

        #[test]
        fn time_ticks_are_few_and_distinct(start_ms in 0..1_000_000_u64, exponent in 0.5..8.0_f64) {
            let axis = TimeAxis(start_ms..start_ms + 10_f64.powf(exponent) as u64);
            let labels: Vec<_> = axis.list_ticks().map(|(_, label)| label).collect();
            prop_assert!((2..=7).contains(&labels.len()), "{labels:?}");
            prop_assert_eq!(BTreeSet::from_iter(&labels).len(), labels.len());
        }
    }
}
