//! Bounds the time at which a request arrived. The kernel has only that of a connection's last byte, which may belong
//! to a later, pipelined request.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use rustix::io::ioctl_fionread;
use wildgate_node::tracer::record_event;
use wildgate_trace::{Event, GapCause};
use wildgate_transport::{read_connection_age, read_receive_idle_time};

use crate::connection::MAX_CONNECTION_BUFFER_BYTES;
use crate::listener::{MAX_TICK_DURATION, read_queue_delay, read_socket_wait};

/// Of one connection. Further reads extend the last chunk.
const MAX_CHUNK_COUNT: usize = 64;
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(10);
const MIN_SUSPENSION_DURATION: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
/// After a suspension, a thread reads what has arrived meanwhile within a running time of the suspension's duration,
/// and of this. A client sends what flow control has held within this too.
const MAX_RECOVERY_DURATION: Duration = Duration::from_millis(500);
/// A socket that holds fewer bytes has not closed its receive window.
const MIN_RECEIVE_WINDOW_BYTES: usize = MAX_CONNECTION_BUFFER_BYTES;

struct Suspension {
    start_time: Instant,
    /// Input that is read before `Heartbeat::running_time` reaches this may have arrived at any time since `start_time`.
    recovery_end: Duration,
}

struct Heartbeat {
    last_time: Instant,
    /// A suspension adds only `HEARTBEAT_INTERVAL`.
    running_time: Duration,
    /// In ascending order of both fields.
    suspensions: VecDeque<Suspension>,
}

thread_local! {
    static HEARTBEAT: RefCell<Option<Heartbeat>> = const { RefCell::new(None) };
}

tokio::task_local! {
    /// The earliest arrival, and the read, of the last byte of the request that the task handles.
    pub(crate) static REQUEST_READ_TIME: Cell<Option<(Instant, Instant)>>;
    /// No later than the kernel's reception of that request's first byte.
    pub(crate) static REQUEST_START_TIME: Cell<Option<Instant>>;
}

impl Heartbeat {
    fn new(last_time: Instant) -> Self {
        Self { last_time, running_time: Duration::ZERO, suspensions: VecDeque::new() }
    }

    /// Returns the start of the earliest suspension whose input may still be unread.
    fn record_time(&mut self, now: Instant) -> Option<Instant> {
        let start_time = std::mem::replace(&mut self.last_time, now);
        let interval = now - start_time;
        let is_suspension = interval > MIN_SUSPENSION_DURATION;
        self.running_time += if is_suspension { HEARTBEAT_INTERVAL } else { interval };
        let recovery_end = self.running_time + interval.min(MAX_RECOVERY_DURATION);
        if is_suspension && self.suspensions.back().is_none_or(|last| last.recovery_end < recovery_end) {
            self.suspensions.push_back(Suspension { start_time, recovery_end });
        }
        self.suspensions.retain(|suspension| self.running_time < suspension.recovery_end);
        self.suspensions.front().map(|suspension| suspension.start_time)
    }
}

/// Detects the times in which the calling thread is paused or busy. Its runtime must have no other thread.
pub async fn detect_suspensions() {
    HEARTBEAT.set(Some(Heartbeat::new(Instant::now())));
    loop {
        tokio::time::sleep(HEARTBEAT_INTERVAL).await;
        update_heartbeat();
    }
}

fn update_heartbeat() -> Option<Instant> {
    HEARTBEAT.with_borrow_mut(|heartbeat| heartbeat.as_mut()?.record_time(Instant::now()))
}

/// The earliest arrival of input that this thread had not read before `time`.
fn find_earliest_arrival(time: Instant) -> Instant {
    update_heartbeat().map_or(time, |suspension_start| suspension_start.min(time))
}

/// The socket's last byte has waited at least this long.
fn read_min_queue_delay() -> Duration {
    read_queue_delay().saturating_sub(MAX_TICK_DURATION)
}

/// Of the last byte that was read from `socket`; `None` if the socket has received later ones, as during a suspension
/// just after that read, or if the platform hides the time.
fn read_last_byte_arrival(socket: impl AsFd, read_time: Instant) -> Option<Instant> {
    let time = read_time - read_receive_idle_time(&socket.as_fd())?;
    (ioctl_fionread(socket) == Ok(0)).then_some(time)
}

/// The bytes of one read.
struct InputChunk {
    end_offset: u64,
    /// It includes a wait in the client's socket, under flow control.
    earliest_arrival: Instant,
    /// It does not include that wait.
    earliest_reception: Instant,
    /// Only the last byte's arrival can be known to be later than `earliest_arrival`.
    last_byte_arrival: Instant,
    read_time: Instant,
}

/// A period in which a connection leaves input in its socket, or TCP's flow control may hold it in the client's.
struct Backlog {
    start_time: Instant,
    /// Read since the socket was last empty.
    byte_count: usize,
    /// Whether the connection has emptied its socket, and goes on reading.
    is_drained: bool,
    /// Until then, the client may send bytes that a closed receive window has held.
    flow_control_end: Option<Instant>,
    /// The kernel has received the unread input after this time.
    reception_time: Instant,
    /// The next `reception_time`, and the number of bytes that the socket still has from before it.
    next_reception: Option<(Instant, usize)>,
}

impl Backlog {
    fn new(start_time: Instant) -> Self {
        Self {
            start_time,
            byte_count: 0,
            is_drained: false,
            flow_control_end: None,
            reception_time: start_time,
            next_reception: None,
        }
    }

    fn may_hold_input(&self, time: Instant) -> bool {
        !self.is_drained || self.flow_control_end.is_some_and(|end_time| time < end_time)
    }

    /// After a read of `byte_count` bytes, all input but the socket's `queued_count` bytes is received after `time`.
    fn advance_reception(&mut self, byte_count: usize, queued_count: usize, time: Instant) {
        self.next_reception = match self.next_reception {
            Some((next_time, count)) if count > byte_count => Some((next_time, count - byte_count)),
            next => {
                self.reception_time = next.map_or(self.reception_time, |(next_time, _)| next_time);
                Some((time, queued_count))
            }
        };
    }

    fn record_read(&mut self, byte_count: usize, is_drained: bool, read_time: Instant) {
        self.byte_count += byte_count;
        self.is_drained = is_drained;
        if is_drained && std::mem::take(&mut self.byte_count) >= MIN_RECEIVE_WINDOW_BYTES {
            self.flow_control_end = Some(read_time + MAX_RECOVERY_DURATION);
        }
    }
}

/// When a connection's unconsumed input arrived.
#[derive(Default)]
pub(crate) struct InputTimes {
    chunks: VecDeque<InputChunk>,
    /// Of the first of `chunks`.
    start_offset: u64,
    end_offset: u64,
    /// The end of the requests that `report_waiting_writes` has read.
    reported_offset: u64,
    backlog: Option<Backlog>,
    /// From `prepare_read`: a time at which the socket's receive window may already have been closed.
    closed_window_time: Option<Instant>,
    unread_gap: Option<UnreadGap>,
    /// `None` while there is an `unread_gap`.
    ended_gap: Option<EndedGap>,
}

/// While it exists, a connection may have requests that the trace lacks.
struct UnreadGap {
    start_time: Instant,
}

/// An `UnreadGap` whose requests the connection may not have served yet. It stays a gap if the connection ends first.
struct EndedGap {
    start_time: Instant,
    /// A time between its `GapStart` and its `GapEnd`, which identifies it in the trace.
    open_time: Instant,
    /// Until then, the client may send bytes that a closed receive window has held.
    flow_control_end: Instant,
    /// The end of the input that the client may have sent during the gap; `None` until all of that is read.
    end_offset: Option<u64>,
}

impl EndedGap {
    fn record_revocation(self) {
        record_event(Event::GapRevocation { age_us: self.open_time.elapsed().as_micros() as u64 });
    }
}

impl UnreadGap {
    fn start_gap(start_time: Instant) -> Self {
        let age_us = start_time.elapsed().as_micros() as u64;
        record_event(Event::GapStart { cause: GapCause::UnreadBytes, age_us });
        Self { start_time }
    }

    fn end_gap(self) -> EndedGap {
        let open_time = Instant::now();
        let flow_control_end = open_time + MAX_RECOVERY_DURATION;
        EndedGap { start_time: self.start_time, open_time, flow_control_end, end_offset: None }
    }
}

/// Records that the trace lacks the calling handler's request.
pub(crate) fn record_unread_request() {
    drop(UnreadGap::start_gap(*measure_arrival(true).start()));
}

impl Drop for UnreadGap {
    fn drop(&mut self) {
        record_event(Event::GapEnd { cause: GapCause::UnreadBytes });
    }
}

impl InputTimes {
    /// The earliest arrival of input that the connection had not read before `time`.
    fn update_backlog(&mut self, time: Instant) -> Instant {
        let earliest_arrival = find_earliest_arrival(time);
        self.backlog.take_if(|backlog| !backlog.may_hold_input(earliest_arrival));
        self.backlog.as_ref().map_or(earliest_arrival, |backlog| backlog.start_time)
    }

    /// Call it after the first read of `socket`. Its bytes may have waited in the listen queue since the handshake.
    pub fn record_handshake(&mut self, socket: impl AsFd) {
        if let Some(chunk) = self.chunks.front_mut()
            && let Some(age) = read_connection_age(&socket.as_fd())
        {
            chunk.earliest_reception = chunk.earliest_reception.min(chunk.read_time - age);
        }
    }

    /// Call it in the connection's task, before a read. That can open the receive window, and the bytes that then
    /// arrive reset the kernel's time.
    pub fn prepare_read(&mut self, socket: impl AsFd) {
        let may_be_closed = self.backlog.is_none()
            && ioctl_fionread(socket).is_ok_and(|count| count >= MIN_RECEIVE_WINDOW_BYTES as u64);
        let delay = may_be_closed.then(read_min_queue_delay).filter(|delay| !delay.is_zero());
        self.closed_window_time = delay.map(|delay| Instant::now() - delay);
    }

    /// Call it in the connection's task, after a read of `byte_count` bytes into a buffer of `capacity` bytes.
    pub fn record_read(&mut self, socket: impl AsFd, byte_count: usize, capacity: usize) {
        self.record_read_at(socket, byte_count, capacity, Instant::now());
    }

    fn record_read_at(&mut self, socket: impl AsFd, byte_count: usize, capacity: usize, read_time: Instant) {
        let mut earliest_arrival = self.update_backlog(read_time);
        if earliest_arrival < read_time
            && let Some(age) = read_connection_age(&socket.as_fd())
        {
            earliest_arrival = earliest_arrival.max(read_time - age - MAX_TICK_DURATION);
        }
        if byte_count == capacity && self.backlog.is_none() {
            // A thread without `detect_suspensions` learns of a suspension only from the socket.
            let queued_time = self.closed_window_time.unwrap_or_else(|| read_time - read_min_queue_delay());
            earliest_arrival = earliest_arrival.min(queued_time);
            self.backlog = (earliest_arrival < read_time).then(|| Backlog::new(earliest_arrival));
        }
        let mut earliest_reception = earliest_arrival;
        if let Some(backlog) = &mut self.backlog {
            let queued_count = match byte_count < capacity {
                true => 0,
                false => ioctl_fionread(&socket).map_or(usize::MAX, |count| count as usize),
            };
            earliest_reception = earliest_reception.max(backlog.reception_time);
            backlog.advance_reception(byte_count, queued_count, find_earliest_arrival(read_time));
            let is_drained = queued_count == 0;
            backlog.record_read(byte_count, is_drained, read_time);
            if is_drained {
                self.end_unread_gap();
            }
        }
        if let Some(gap) = self.ended_gap.as_mut().filter(|_| byte_count == capacity) {
            gap.flow_control_end = gap.flow_control_end.max(read_time + MAX_RECOVERY_DURATION);
        }
        let may_be_held =
            self.backlog.as_ref().is_some_and(|backlog| backlog.may_hold_input(earliest_arrival));
        let last_byte_arrival = match may_be_held || earliest_arrival == read_time {
            true => earliest_arrival,
            false => read_last_byte_arrival(socket, read_time).unwrap_or(earliest_arrival),
        };
        self.end_offset += byte_count as u64;
        let merged = (self.chunks.len() == MAX_CHUNK_COUNT).then(|| self.chunks.pop_back()).flatten();
        let (earliest_arrival, earliest_reception) = merged
            .map_or((earliest_arrival, earliest_reception), |chunk| {
                (chunk.earliest_arrival, chunk.earliest_reception)
            });
        self.chunks.push_back(InputChunk {
            end_offset: self.end_offset,
            earliest_arrival,
            earliest_reception,
            last_byte_arrival,
            read_time,
        });
    }

    /// The connection has put `byte_count` bytes of its own before its unconsumed input.
    pub fn record_prefix(&mut self, byte_count: usize) {
        let chunk_offsets = self.chunks.iter_mut().map(|chunk| &mut chunk.end_offset);
        let gap_offset = self.ended_gap.as_mut().and_then(|gap| gap.end_offset.as_mut());
        for offset in chunk_offsets.chain([&mut self.end_offset, &mut self.reported_offset]).chain(gap_offset)
        {
            *offset += byte_count as u64;
        }
    }

    /// The connection reads no more until it has served a request.
    pub fn record_full_buffer(&mut self) {
        let start_time = self.update_backlog(Instant::now());
        self.backlog.get_or_insert_with(|| Backlog::new(start_time)).is_drained = false;
        // The new gap takes over the requests of the previous one.
        let start_time = self.ended_gap.as_ref().map_or(start_time, |gap| gap.start_time.min(start_time));
        self.unread_gap.get_or_insert_with(|| UnreadGap::start_gap(start_time));
        self.revoke_ended_gap();
    }

    fn end_unread_gap(&mut self) {
        if let Some(gap) = self.unread_gap.take() {
            self.ended_gap = Some(gap.end_gap());
        }
    }

    /// The connection has served every request, and has read a FIN. Unlike a reset, that follows all the client's bytes.
    pub fn record_end_of_input(&mut self) {
        self.end_unread_gap();
        self.revoke_ended_gap();
    }

    fn revoke_ended_gap(&mut self) {
        self.ended_gap.take().into_iter().for_each(EndedGap::record_revocation);
    }

    /// Call it between two requests. Revokes the last gap if the connection has served all that the client may have
    /// sent during it. Returns the time at which a connection without further input must call it again.
    pub fn revoke_served_gap(&mut self, socket: impl AsFd, unconsumed_count: usize) -> Option<Instant> {
        let gap = self.ended_gap.as_mut()?;
        if gap.end_offset.is_none() {
            if Instant::now() < gap.flow_control_end {
                return Some(gap.flow_control_end);
            }
            gap.end_offset = (ioctl_fionread(socket) == Ok(0)).then_some(self.end_offset);
        }
        if gap.end_offset? <= self.end_offset - unconsumed_count as u64 {
            self.revoke_ended_gap();
        }
        None
    }

    /// The connection has consumed all its input, and its socket is empty.
    pub fn clear_input(&mut self) {
        self.end_unread_gap();
        let ended_gap =
            self.ended_gap.take().map(|gap| EndedGap { end_offset: gap.end_offset.map(|_| 0), ..gap });
        *self = Self { ended_gap, ..Self::default() };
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
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.end_offset < offset) {
            self.start_offset = chunk.end_offset;
        }
        let _ = REQUEST_READ_TIME.try_with(|cell| cell.set(self.find_read_time(offset)));
    }

    /// Sets `REQUEST_START_TIME` for a request that starts with the last `unconsumed_count` bytes. If hyper has already
    /// consumed their chunk, the time from `end_request` stays.
    pub fn start_request(&self, unconsumed_count: usize) {
        let offset = self.end_offset - unconsumed_count as u64;
        if offset >= self.start_offset {
            set_start_time(self.chunks.iter().find(|chunk| chunk.end_offset > offset));
        }
    }

    /// hyper may start the next request by itself, in the chunk that it has consumed last.
    pub fn end_request(&self) {
        set_start_time(self.chunks.front());
    }

    /// Runs `action` with the `REQUEST_READ_TIME` of such a request, which stays unconsumed.
    pub fn run_with_arrival<Output>(
        &self,
        unconsumed_count: usize,
        action: impl FnOnce() -> Output,
    ) -> Output {
        let time = self.find_read_time(self.end_offset - unconsumed_count as u64);
        REQUEST_READ_TIME.sync_scope(time.into(), action)
    }

    fn find_read_time(&self, offset: u64) -> Option<(Instant, Instant)> {
        let chunk = self.chunks.iter().find(|chunk| chunk.end_offset >= offset)?;
        let arrival =
            if chunk.end_offset == offset { chunk.last_byte_arrival } else { chunk.earliest_arrival };
        Some((arrival, chunk.read_time))
    }

    /// `input` must end with the last byte that was read.
    pub fn skip_reported_input<'a>(&self, input: &'a [u8]) -> &'a [u8] {
        &input[input.len().saturating_sub((self.end_offset - self.reported_offset) as usize)..]
    }

    pub fn mark_input_reported(&mut self, unreported_count: usize) {
        self.reported_offset = self.end_offset - unreported_count as u64;
    }
}

fn set_start_time(chunk: Option<&InputChunk>) {
    let _ = REQUEST_START_TIME.try_with(|cell| cell.set(chunk.map(|chunk| chunk.earliest_reception)));
}

/// The longest time since the kernel can have received the first byte of the calling handler's request. It costs a
/// system call, which finds a wait that this thread has not seen, as in the listen queue of an earlier process.
pub fn measure_request_age() -> Duration {
    let start_time = REQUEST_START_TIME.try_with(Cell::get).ok().flatten();
    let age = start_time.map_or(Duration::ZERO, |time| time.elapsed());
    age.max(read_socket_wait().unwrap_or_default()) + MIN_SUSPENSION_DURATION
}

/// Bounds the arrival of the calling handler's request. Call it after reading the body. `reads_socket` costs a system
/// call, narrows the bounds, and covers the wait for a thread that is overloaded without being suspended.
pub fn measure_arrival(reads_socket: bool) -> RangeInclusive<Instant> {
    let (start_time, socket_wait) = (Instant::now(), reads_socket.then(read_socket_wait).flatten());
    let times = REQUEST_READ_TIME.try_with(Cell::get).ok().flatten();
    let (earliest_arrival, read_time) = times.unwrap_or((start_time, start_time));
    let Some(wait) = socket_wait else { return earliest_arrival - MIN_SUSPENSION_DURATION..=read_time };
    earliest_arrival.min(start_time - wait) - MAX_TICK_DURATION
        ..=read_time.min(Instant::now() - wait + MAX_TICK_DURATION)
}

/// The longest time since the calling handler's request can have arrived, without the tick of the kernel's timer.
pub(crate) fn measure_max_age() -> Duration {
    let times = REQUEST_READ_TIME.try_with(Cell::get).ok().flatten();
    times
        .map_or(Duration::ZERO, |(earliest_arrival, _)| earliest_arrival.elapsed())
        .max(read_min_queue_delay())
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};
    use std::os::unix::net::UnixStream;

    use super::*;

    #[test]
    fn bytes_that_arrive_after_a_read_do_not_change_its_time() {
        for later_bytes in [&b""[..], b"GET"] {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let mut client = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            let (socket, _) = listener.accept().unwrap();
            HEARTBEAT.set(Some(Heartbeat::new(Instant::now() - Duration::from_secs(10))));
            client.write_all(later_bytes).unwrap();
            if !later_bytes.is_empty() {
                socket.peek(&mut [0]).unwrap();
            }
            let mut times = InputTimes::default();
            times.record_read(&socket, 1, 2);
            let chunk = &times.chunks[0];
            assert_eq!(chunk.last_byte_arrival == chunk.earliest_arrival, !later_bytes.is_empty());
        }
    }

    #[test]
    fn input_of_a_socket_without_times_may_be_as_old_as_the_suspension() {
        let (last_time, mut times) = (Instant::now() - Duration::from_secs(10), InputTimes::default());
        HEARTBEAT.set(Some(Heartbeat::new(last_time)));
        times.record_read(UnixStream::pair().unwrap().0, 1, 2);
        assert_eq!(times.chunks[0].last_byte_arrival, last_time);
    }

    #[test]
    fn large_input_without_a_suspension_is_as_old_as_the_full_buffer() {
        let (mut times, (socket, _client)) = (InputTimes::default(), UnixStream::pair().unwrap());
        let start_time = Instant::now();
        times.record_read(&socket, MIN_RECEIVE_WINDOW_BYTES, MIN_RECEIVE_WINDOW_BYTES);
        times.record_full_buffer();
        let full_time = Instant::now();
        times.record_read_at(
            &socket,
            MIN_RECEIVE_WINDOW_BYTES,
            usize::MAX,
            full_time + Duration::from_secs(1),
        );
        assert_eq!(times.chunks.len(), 2);
        assert!(times.chunks.iter().all(|chunk| (start_time..=full_time).contains(&chunk.earliest_arrival)));
    }

    #[test]
    fn repeated_suspensions_do_not_extend_a_recovery() {
        let mut now = Instant::now();
        let mut heartbeat = Heartbeat::new(now);
        for interval_ms in [60, 10, 10, 10, 10].repeat(100) {
            now += Duration::from_millis(interval_ms);
            let age = now - heartbeat.record_time(now).unwrap();
            assert!((60..=200).contains(&age.as_millis()), "age={age:?}");
        }
    }

    #[test]
    fn backlog_outlasts_an_empty_socket_only_after_a_closed_receive_window() {
        for (byte_count, delay_ms, is_held) in [
            (MIN_RECEIVE_WINDOW_BYTES - 1, 1, false),
            (MIN_RECEIVE_WINDOW_BYTES, 499, true),
            (MIN_RECEIVE_WINDOW_BYTES, 500, false),
        ] {
            let (mut times, (socket, _client)) = (InputTimes::default(), UnixStream::pair().unwrap());
            times.record_full_buffer();
            let drain_time = Instant::now();
            times.record_read_at(&socket, byte_count, usize::MAX, drain_time);
            times.record_read_at(&socket, 1, usize::MAX, drain_time + Duration::from_millis(delay_ms));
            let is_early = times.chunks[1].earliest_arrival <= drain_time;
            assert_eq!(is_early, is_held, "byte_count={byte_count}, delay_ms={delay_ms}");
        }
    }

    #[test]
    fn gap_is_revoked_only_after_flow_control_has_ended_and_its_input_is_served() {
        let (mut times, (mut socket, mut client)) = (InputTimes::default(), UnixStream::pair().unwrap());
        times.record_full_buffer();
        times.record_read(&socket, 10, usize::MAX);
        let end_time = Instant::now() + Duration::from_secs(3_600);
        times.ended_gap.as_mut().unwrap().flow_control_end = end_time;
        times.clear_input();
        assert_eq!(times.revoke_served_gap(&socket, 0), Some(end_time));

        times.ended_gap.as_mut().unwrap().flow_control_end = Instant::now();
        client.write_all(b"held").unwrap();
        times.revoke_served_gap(&socket, 0);
        assert!(times.ended_gap.is_some(), "the socket has unread bytes");

        socket.read_exact(&mut [0; 4]).unwrap();
        times.record_read(&socket, 4, usize::MAX);
        times.revoke_served_gap(&socket, 1);
        assert!(times.ended_gap.is_some(), "a request of the gap is not served");

        times.record_read(&socket, 7, usize::MAX);
        times.revoke_served_gap(&socket, 7);
        assert!(times.ended_gap.is_none(), "later input has kept the gap");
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
