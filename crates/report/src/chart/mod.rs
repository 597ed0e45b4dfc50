//! Renders latency, throughput and events on one time axis, without a script.
//!
//! Each row is an SVG with coordinates in percent, so that it fills any width and its text keeps its size.
//! The classes are those of `assets/theme.css`.

mod scale;

use std::collections::BTreeMap;
use std::ops::Range;

use maud::{Markup, html};
use wildgate_control::timeline::Sample;

use self::scale::{TimeAxis, ValueAxis};
use crate::events::TimelineEvent;
use crate::format::format_seconds;
use crate::sampler::series::merge_samples;

const MAX_POINT_COUNT: usize = 400;
/// The last sample can be a few milliseconds long, which would turn one block into a high rate.
const MIN_RATE_INTERVAL_MS: u64 = 250;

pub(crate) fn compute_records_per_second(sample: &Sample) -> f64 {
    sample.record_count as f64 * 1000.0 / (sample.end_ms - sample.start_ms).max(MIN_RATE_INTERVAL_MS) as f64
}

struct Series {
    name: &'static str,
    class: &'static str,
    get_value: fn(&Sample) -> Option<f64>,
}

struct Plot {
    heading: &'static str,
    /// Above it the axis is logarithmic, so that one stall does not flatten everything else.
    max_linear_value: f64,
    all_series: &'static [Series],
}

const LATENCY_PLOT: Plot = Plot {
    heading: "Write latency by send time (ms)",
    max_linear_value: 2_000.0,
    all_series: &[
        Series {
            name: "longest wait",
            class: "muted",
            get_value: |sample| sample.slowest_write.map(|write| write.latency_ms as f64),
        },
        Series { name: "p99", class: "warning", get_value: |sample| sample.latency_p99_ms },
        Series { name: "p50", class: "accent", get_value: |sample| sample.latency_p50_ms },
    ],
};

const THROUGHPUT_PLOT: Plot = Plot {
    heading: "Throughput (records/s)",
    max_linear_value: f64::INFINITY,
    all_series: &[Series {
        name: "saved",
        class: "good",
        get_value: |sample| Some(compute_records_per_second(sample)),
    }],
};

/// A step line, interrupted where the series has no value.
fn format_path(axis: &TimeAxis, value_axis: ValueAxis, samples: &[Sample], series: &Series) -> String {
    let mut path = String::new();
    let mut is_connected = false;
    for sample in samples {
        let value = (series.get_value)(sample);
        if let Some(value) = value {
            let (left, right) = (axis.compute_x(sample.start_ms), axis.compute_x(sample.end_ms));
            let command = if is_connected { 'L' } else { 'M' };
            path += &format!("{command}{left} {}H{right}", value_axis.compute_y(value));
        }
        is_connected = value.is_some();
    }
    path
}

fn render_heading<'a>(heading: &str, legend: impl Iterator<Item = (&'a str, &'a str)>) -> Markup {
    html! {
        div.chart-heading {
            b { (heading) }
            @for (class, name) in legend { span { span class=(class) aria-hidden="true" { "■ " } (name) } }
        }
    }
}

fn render_grid(axis: &TimeAxis) -> Markup {
    html! { @for (x, _) in axis.list_ticks() { line x1={ (x) "%" } x2={ (x) "%" } y1="0" y2="100%" {} } }
}

fn render_time_labels(axis: &TimeAxis) -> Markup {
    html! {
        svg.time-labels aria-hidden="true" {
            @for (x, label) in axis.list_ticks() { text x={ (x) "%" } y="14" { (label) } }
        }
    }
}

fn render_plot(axis: &TimeAxis, samples: &[Sample], plot: &Plot) -> Markup {
    let values = plot.all_series.iter().flat_map(|series| samples.iter().filter_map(series.get_value));
    let highest_value = values.fold(0.0, f64::max);
    let value_axis = ValueAxis::new(highest_value, plot.max_linear_value);
    let scale_note = if matches!(value_axis, ValueAxis::Logarithmic { .. }) { ", log scale" } else { "" };
    let legend = plot.all_series.iter().map(|series| (series.class, series.name));
    html! {
        (render_heading(&format!("{}{scale_note}", plot.heading), legend))
        svg.plot role="img" aria-label={ (plot.heading) ", at most " (highest_value.round()) } {
            (render_grid(axis))
            @for (y, label) in value_axis.list_ticks() {
                line x1="0" x2="100%" y1={ (y) "%" } y2={ (y) "%" } {}
                text x="-6" y={ (y) "%" } dy="4" { (label) }
            }
            svg viewBox="0 0 100 100" preserveAspectRatio="none" {
                @for series in plot.all_series {
                    path class=(series.class) data-series=(series.name) d=(format_path(axis, value_axis, samples, series)) {}
                }
            }
        }
    }
}

/// The stylesheet gives each interval an outline, which keeps a short one visible.
fn render_event(axis: &TimeAxis, event: &TimelineEvent) -> Markup {
    let Range { start, end } = event.span_ms;
    let (left, right) = (axis.compute_x(start), axis.compute_x(end));
    html! {
        rect class=(event.class) x={ (left) "%" } y="20%" width=(format!("{:.2}%", (right - left).max(0.01))) height="60%" {
            title { (format_seconds(start)) " to " (format_seconds(end)) ": " (event.description) }
        }
    }
}

fn render_lanes(axis: &TimeAxis, events: &[TimelineEvent]) -> Markup {
    let mut lanes = BTreeMap::<_, Vec<_>>::new();
    for event in events.iter().filter(|event| event.span_ms.end >= axis.0.start) {
        lanes.entry((event.kind, &event.lane)).or_default().push(event);
    }
    let legend = [("warning", "leader deposed"), ("muted", "leader kept its turn"), ("fault", "fault")];
    html! {
        (render_heading("Events", legend.into_iter()))
        @for ((_, name), events) in lanes {
            span.lane-name { (name) }
            svg.lane role="img" aria-label=(name) {
                (render_grid(axis))
                @for event in events { (render_event(axis, event)) }
            }
        }
    }
}

pub(crate) fn render_chart(samples: &[Sample], events: &[TimelineEvent], window_ms: Range<u64>) -> Markup {
    let samples = merge_samples(samples, samples.len().div_ceil(MAX_POINT_COUNT).max(1));
    let axis = TimeAxis(window_ms);
    html! {
        div.chart {
            (render_plot(&axis, &samples, &THROUGHPUT_PLOT))
            (render_plot(&axis, &samples, &LATENCY_PLOT))
            (render_time_labels(&axis))
            @if !events.is_empty() { (render_lanes(&axis, events)) (render_time_labels(&axis)) }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn latency_line_is_interrupted_where_no_write_was_saved() {
        let samples = [(0, Some(10.0)), (1, Some(5.0)), (2, None), (3, Some(0.0))].map(|(index, latency)| {
            Sample { start_ms: index, end_ms: index + 1, latency_p99_ms: latency, ..Sample::default() }
        });
        let value_axis = ValueAxis::Linear { maximum: 10.0 };
        let path = format_path(&TimeAxis(0..4), value_axis, &samples, &LATENCY_PLOT.all_series[1]);
        assert_eq!(path, "M0 0H25L25 50H50M75 100H100");
    }

    #[test]
    fn extreme_timelines_have_finite_coordinates() {
        let stall = Sample { latency_p50_ms: Some(0.0), latency_p99_ms: Some(3e4), ..Sample::default() };
        for samples in [&[][..], &[stall]] {
            let chart = render_chart(samples, &[], 0..0).into_string();
            assert!(!chart.contains("NaN") && !chart.contains("inf"), "{chart}");
        }
    }
}
