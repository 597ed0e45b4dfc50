//! Logs, at the level `debug`, when a node's thread began each step toward a message. `scripts/analyze_timing.py` reads it.
//!
//! A line is `timing KIND VIEW HEIGHT COUNT`, and then `STEP=UNIX,CPU,DELAY` for each step: the time, the thread's CPU
//! time and the time that it has waited for a core, in microseconds. At other levels a call costs one comparison.

use std::cell::RefCell;
use std::fmt::Write as _;
use std::fs::File;
use std::os::unix::fs::FileExt as _;
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tracing::level_filters::LevelFilter;
use wildgate_types::{Height, Message, View};

thread_local! {
    static STEPS: RefCell<Vec<Step>> = const { RefCell::new(Vec::new()) };
    static STATISTICS_FILE: Option<File> = File::open("/proc/thread-self/schedstat").ok();
}

struct Step {
    name: &'static str,
    times: [Duration; 3],
}

/// What a line is about. A field that does not apply is zero.
#[derive(Clone, Copy, Default)]
pub struct Subject {
    pub kind: &'static str,
    pub view: View,
    pub height: Height,
    /// Of recipients or records.
    pub count: usize,
}

/// The total time that the calling thread has waited for a core; `None` if the kernel does not report it.
fn read_run_delay() -> Option<Duration> {
    let mut buffer = [0; 64];
    let byte_count = STATISTICS_FILE.with(|file| file.as_ref()?.read_at(&mut buffer, 0).ok())?;
    str::from_utf8(&buffer[..byte_count]).ok()?.split(' ').nth(1)?.parse().ok().map(Duration::from_nanos)
}

#[inline]
fn is_enabled() -> bool {
    LevelFilter::current() >= LevelFilter::DEBUG
}

/// Discards the calling thread's earlier steps.
#[inline]
pub fn start_steps() {
    if is_enabled() {
        STEPS.with_borrow_mut(Vec::clear);
        push_step("start");
    }
}

#[inline]
pub fn record_step(name: &'static str) {
    if is_enabled() {
        push_step(name);
    }
}

/// Records the step `send` if there is a message. Pass the result to [`write_lines`] once they are sent.
#[inline]
pub fn start_sending<'a>(messages: impl Iterator<Item = (&'a Message, usize)>) -> Vec<Subject> {
    if is_enabled() { group_messages(messages) } else { Vec::new() }
}

/// Writes the calling thread's steps, and the step `end`, once for each subject.
#[inline]
pub fn write_lines(subjects: impl IntoIterator<Item = Subject>) {
    if is_enabled() {
        write_subjects(subjects.into_iter().collect());
    }
}

#[cold]
fn push_step(name: &'static str) {
    let times = [
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
        clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default(),
        read_run_delay().unwrap_or_default(),
    ];
    STEPS.with_borrow_mut(|steps| {
        steps.retain(|step| step.name != name);
        steps.push(Step { name, times });
    });
}

#[cold]
fn group_messages<'a>(messages: impl Iterator<Item = (&'a Message, usize)>) -> Vec<Subject> {
    let mut subjects: Vec<Subject> = Vec::new();
    for (message, count) in messages {
        let (kind, (view, height)) = (message.into(), locate_message(message));
        match subjects.iter_mut().find(|other| (other.kind, other.view, other.height) == (kind, view, height))
        {
            Some(subject) => subject.count += count,
            None => subjects.push(Subject { kind, view, height, count }),
        }
    }
    if !subjects.is_empty() {
        push_step("send");
    }
    subjects
}

fn locate_message(message: &Message) -> (View, Height) {
    match message {
        Message::Proposal(proposal) => (proposal.block.rank.view, proposal.block.get_height()),
        Message::Vote(vote) => (vote.data.rank.view, vote.data.height),
        Message::Progress(progress) => {
            let vote = &progress.sync_info.highest_certificate.vote;
            (vote.rank.view, vote.height)
        }
        Message::Probe(probe) => (probe.view, Height(0)),
        Message::ProbeReply { view, .. } => (*view, Height(0)),
        _ => Default::default(),
    }
}

#[cold]
fn write_subjects(subjects: Vec<Subject>) {
    if subjects.is_empty() {
        return;
    }
    push_step("end");
    let mut steps_text = String::new();
    STEPS.with_borrow(|steps| {
        for Step { name, times } in steps {
            let [unix, cpu, delay] = times.map(|time| time.as_micros());
            _ = write!(steps_text, " {name}={unix},{cpu},{delay}");
        }
    });
    for Subject { kind, view: View { epoch, attempt }, height, count } in subjects {
        tracing::debug!("timing {kind} {epoch}.{attempt} {height} {count}{steps_text}");
    }
}
