//! Bounds the time at which a request arrived. The kernel has only that of a connection's last byte, which may belong
//! to a later, pipelined request.

use std::cell::Cell;
use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::io::ioctl_fionread;

use crate::listener::read_queue_delay;

/// Of one connection. Further reads extend the last chunk.
const MAX_CHUNK_COUNT: usize = 64;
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
    /// Of the last byte of the request that the task handles.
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

/// Of the last byte that was read from `socket`; `None` if the socket has received later ones, as during a suspension
/// just after that read.
fn read_last_byte_arrival(socket: impl AsFd, read_time: Instant) -> Option<Instant> {
    let time = read_time - read_queue_delay();
    (ioctl_fionread(socket) == Ok(0)).then_some(time)
}

/// The bytes of one read.
struct InputChunk {
    end_offset: u64,
    earliest_arrival: Instant,
    /// Only the last byte's arrival can be known to be later than `earliest_arrival`.
    last_byte_arrival: Instant,
}

/// When a connection's unconsumed input arrived.
#[derive(Default)]
pub(crate) struct InputTimes {
    chunks: VecDeque<InputChunk>,
    end_offset: u64,
    /// Since when the connection has left input in its socket, or TCP's flow control may have held it in the client's.
    backlog_start: Option<Instant>,
}

impl InputTimes {
    /// Call it in the connection's task, after a read of `byte_count` bytes into a buffer of `capacity` bytes.
    pub fn record_read(&mut self, socket: impl AsFd, byte_count: usize, capacity: usize) {
        let read_time = Instant::now();
        let earliest_arrival = self.backlog_start.unwrap_or_else(|| find_earliest_arrival(read_time));
        if byte_count == capacity && earliest_arrival < read_time {
            self.backlog_start = Some(earliest_arrival);
        }
        let last_byte_arrival = match self.backlog_start.is_some() || earliest_arrival == read_time {
            true => earliest_arrival,
            false => read_last_byte_arrival(socket, read_time).unwrap_or(earliest_arrival),
        };
        self.end_offset += byte_count as u64;
        let merged = (self.chunks.len() == MAX_CHUNK_COUNT).then(|| self.chunks.pop_back()).flatten();
        let earliest_arrival = merged.map_or(earliest_arrival, |chunk| chunk.earliest_arrival);
        self.chunks.push_back(InputChunk {
            end_offset: self.end_offset,
            earliest_arrival,
            last_byte_arrival,
        });
    }

    /// The connection reads no more until it has served a request.
    pub fn record_full_buffer(&mut self) {
        self.backlog_start.get_or_insert_with(|| find_earliest_arrival(Instant::now()));
    }

    /// How many of the last `unconsumed_count` bytes have the arrival time of their first. hyper reads only if it has no
    /// complete request, so if it gets no more than these at once, each request ends in the bytes that it got last.
    pub fn count_simultaneous_bytes(&self, unconsumed_count: usize) -> usize {
        let offset = self.end_offset - unconsumed_count as u64;
        self.chunks.iter().find(|chunk| chunk.end_offset > offset).map_or(unconsumed_count, |chunk| {
            let byte_count = (chunk.end_offset - offset) as usize;
            byte_count - usize::from(byte_count > 1 && chunk.last_byte_arrival != chunk.earliest_arrival)
        })
    }

    /// Sets `REQUEST_READ_TIME` for a request that precedes the last `unconsumed_count` bytes.
    pub fn consume_input(&mut self, unconsumed_count: usize) {
        let offset = self.end_offset - unconsumed_count as u64;
        self.chunks.drain(..self.chunks.partition_point(|chunk| chunk.end_offset < offset));
        let time = self.chunks.front().map(|chunk| match chunk.end_offset == offset {
            true => chunk.last_byte_arrival,
            false => chunk.earliest_arrival,
        });
        let _ = REQUEST_READ_TIME.try_with(|cell| cell.set(time));
    }
}

/// The time since the calling handler's request arrived. Call it after reading the body. `includes_socket_wait` adds a
/// wait in the socket that was too short for `detect_suspensions`.
pub fn measure_request_age(includes_socket_wait: bool) -> Duration {
    let read_time = REQUEST_READ_TIME.try_with(Cell::get).ok().flatten();
    let socket_wait = if includes_socket_wait { read_queue_delay() } else { Duration::ZERO };
    read_time.map_or(Duration::ZERO, |time| time.elapsed()).max(socket_wait)
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn bytes_that_arrive_after_a_read_do_not_change_its_time() {
        for later_bytes in [&b""[..], b"GET"] {
            let (mut client, socket) = UnixStream::pair().unwrap();
            let last_time = Instant::now() - Duration::from_secs(10);
            let recovery_end = Instant::now() + Duration::from_secs(3_600);
            HEARTBEAT.set(Some(Heartbeat { last_time, suspension_start: last_time, recovery_end }));
            client.write_all(later_bytes).unwrap();
            let mut times = InputTimes::default();
            times.record_read(&socket, 1, 2);
            assert_eq!(times.chunks[0].last_byte_arrival == last_time, !later_bytes.is_empty());
        }
    }

    #[test]
    fn segmented_input_has_a_bounded_number_of_chunks() {
        let (mut times, (socket, _)) = (InputTimes::default(), UnixStream::pair().unwrap());
        (0..10_000).for_each(|_| times.record_read(&socket, 1, 2));
        assert_eq!(times.chunks.len(), MAX_CHUNK_COUNT);
        let mut unconsumed_count = 10_000;
        while unconsumed_count > 0 {
            let byte_count = times.count_simultaneous_bytes(unconsumed_count);
            assert!((1..=unconsumed_count).contains(&byte_count), "byte_count={byte_count}");
            unconsumed_count -= byte_count;
            times.consume_input(unconsumed_count);
        }
    }
}
