//! Bounds the time at which a request arrived. The kernel has only that of a connection's last byte, which may belong
//! to a later, pipelined request.

use std::cell::Cell;
use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::listener::read_queue_delay;

/// hyper's limit.
const MAX_HEADER_COUNT: usize = 100;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
/// After a suspension, a thread reads what has arrived meanwhile within the suspension's duration, and within this.
const MAX_RECOVERY_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
struct Heartbeat {
    last_time: Instant,
    /// Input that is read before `recovery_end` may have arrived at any time since this one.
    suspension_start: Instant,
    recovery_end: Instant,
}

thread_local! {
    static HEARTBEAT: Cell<Option<Heartbeat>> = const { Cell::new(None) };
}

tokio::task_local! {
    /// Of the request that the task handles; `None` if the connection has not located its end.
    pub(crate) static REQUEST_READ_TIME: Cell<Option<Instant>>;
}

/// Detects the times in which the calling thread is paused or busy. Its runtime must have no other thread.
pub async fn detect_suspensions() {
    let now = Instant::now();
    HEARTBEAT.set(Some(Heartbeat { last_time: now, suspension_start: now, recovery_end: now }));
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        update_heartbeat();
    }
}

fn update_heartbeat() -> Option<Heartbeat> {
    let (mut heartbeat, now) = (HEARTBEAT.get()?, Instant::now());
    let interval = now - heartbeat.last_time;
    if interval > 2 * HEARTBEAT_INTERVAL {
        if heartbeat.last_time > heartbeat.recovery_end {
            heartbeat.suspension_start = heartbeat.last_time;
        }
        heartbeat.recovery_end = heartbeat.recovery_end.max(now + interval.min(MAX_RECOVERY_DURATION));
    }
    heartbeat.last_time = now;
    HEARTBEAT.set(Some(heartbeat));
    Some(heartbeat)
}

/// The earliest arrival of input that this thread had not read before `time`.
fn find_earliest_arrival(time: Instant) -> Instant {
    let heartbeat = update_heartbeat().filter(|heartbeat| time < heartbeat.recovery_end);
    heartbeat.map_or(time, |heartbeat| heartbeat.suspension_start.min(time))
}

struct InputChunk {
    start_offset: u64,
    read_time: Instant,
    earliest_arrival: Instant,
}

/// When a connection read its unconsumed input.
#[derive(Default)]
pub(crate) struct InputTimes {
    chunks: VecDeque<InputChunk>,
    end_offset: u64,
}

impl InputTimes {
    pub fn record_read(&mut self, byte_count: usize) {
        let read_time = Instant::now();
        let earliest_arrival = find_earliest_arrival(read_time);
        self.chunks.push_back(InputChunk { start_offset: self.end_offset, read_time, earliest_arrival });
        self.end_offset += byte_count as u64;
    }

    /// An exchange that began at `start_time` has read the socket itself, and left `byte_count` bytes.
    pub fn record_exchange(&mut self, start_time: Instant, byte_count: usize) {
        let earliest_arrival = self.chunks.front().map_or(start_time, |chunk| chunk.earliest_arrival);
        let create_chunk = || InputChunk {
            start_offset: 0,
            read_time: Instant::now() - read_queue_delay(),
            earliest_arrival,
        };
        self.chunks = VecDeque::from_iter((byte_count > 0).then(create_chunk));
        self.end_offset = byte_count as u64;
    }

    /// `take_read_time` for each complete request in `input`, which is all unconsumed input.
    pub fn take_read_times(&mut self, mut input: &[u8]) -> VecDeque<Option<Instant>> {
        let mut times = VecDeque::new();
        while let Some(byte_count) = count_later_bytes(input) {
            times.push_back(self.take_read_time(byte_count));
            input = &input[input.len() - byte_count..];
        }
        times.extend(times.is_empty().then_some(None));
        times
    }

    /// The value of `REQUEST_READ_TIME` for the request that precedes the last `later_byte_count` bytes.
    pub fn take_read_time(&mut self, later_byte_count: usize) -> Option<Instant> {
        let request_end = self.end_offset.saturating_sub(later_byte_count as u64);
        let index = self.chunks.iter().rposition(|chunk| chunk.start_offset < request_end)?;
        let InputChunk { read_time, earliest_arrival, .. } = self.chunks[index];
        if later_byte_count == 0 {
            self.chunks = VecDeque::new();
            return Some(read_time);
        }
        self.chunks.drain(..index);
        Some(earliest_arrival)
    }
}

/// The bytes in `input` after its first request; `None` unless that is complete.
fn count_later_bytes(input: &[u8]) -> Option<usize> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut head = httparse::Request::new(&mut headers);
    let httparse::Status::Complete(head_bytes) = head.parse(input).ok()? else { return None };
    let mut rest = &input[head_bytes..];
    let find_header = |name| head.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    if find_header("transfer-encoding").is_none() {
        let Some(length) = find_header("content-length") else { return Some(rest.len()) };
        return rest.len().checked_sub(str::from_utf8(length.value).ok()?.parse().ok()?);
    }
    loop {
        let httparse::Status::Complete((start, size)) = httparse::parse_chunk_size(rest).ok()? else {
            return None;
        };
        rest = rest[start..].get(usize::try_from(size).ok()?..)?.strip_prefix(b"\r\n")?;
        if size == 0 {
            return Some(rest.len());
        }
    }
}

/// For a pipelined request that an exchange has read from the socket itself.
pub(crate) fn estimate_read_time() -> Instant {
    find_earliest_arrival(Instant::now() - read_queue_delay())
}

pub(crate) fn set_read_time(time: Option<Instant>) {
    let _ = REQUEST_READ_TIME.try_with(|cell| cell.set(time));
}

/// The time since the calling handler's request was read. With `includes_socket_wait`, it is the longest possible time
/// since its arrival.
pub fn measure_request_age(includes_socket_wait: bool) -> Duration {
    let (read_time, now) = (REQUEST_READ_TIME.try_with(Cell::get).ok().flatten(), Instant::now());
    let last_byte_time = if includes_socket_wait { now - read_queue_delay() } else { now };
    now - read_time.unwrap_or_else(|| find_earliest_arrival(last_byte_time)).min(last_byte_time)
}
