//! Lines on standard error and, on a terminal, a progress bar below them.

use std::fmt::Display;
use std::io::Write;
use std::time::Duration;

use indicatif::{ProgressBar, ProgressStyle};

pub struct Progress(ProgressBar);

impl Progress {
    pub fn new() -> Self {
        Self(ProgressBar::no_length())
    }

    pub fn start_step(&self, name: &'static str, length: usize) {
        self.print_line(format_args!("{name}: {length}"));
        let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len} {elapsed}");
        self.0.set_style(style.expect("the template is constant"));
        self.0.set_message(name);
        self.0.set_position(0);
        self.0.set_length(length as u64);
        self.0.enable_steady_tick(Duration::from_secs(1));
    }

    /// Without a terminal, each tenth of the step gets a line.
    pub fn advance_step(&self) {
        self.0.inc(1);
        let (position, length) = (self.0.position(), self.0.length().unwrap_or(0).max(10));
        if self.0.is_hidden() && position.is_multiple_of(length / 10) && length > 10 {
            self.print_line(format_args!("{position} of {length}"));
        }
    }

    pub fn print_line(&self, line: impl Display) {
        // A closed standard error must not end the search.
        self.0.suspend(|| _ = writeln!(std::io::stderr(), "wildgate: {line}"));
    }

    pub fn finish(&self) {
        self.0.finish_and_clear();
    }
}
