//! Reads the network's round trip time from the kernel, whose samples exclude this process's delays, and a socket's unsent bytes.

use std::os::fd::AsRawFd;
use std::time::Duration;

use crate::Transport;

const MIN_SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);
/// A random factor of each interval. A sample costs a system call per connection, and nodes that start together would
/// otherwise all take theirs during the same block.
const SAMPLE_INTERVAL_SPREAD: std::ops::Range<f64> = 0.5..1.0;

/// Measures at growing intervals, since the round trip time rarely changes.
#[derive(Default)]
pub struct RoundTripSampler {
    next_sample_time: Duration,
}

impl RoundTripSampler {
    /// `now` is the time since the node's start. Returns `None` if no sample is due.
    pub fn poll_sample(&mut self, now: Duration, transport: &Transport) -> Option<Duration> {
        self.poll_timer(now).then(|| transport.measure_round_trip())
    }

    fn poll_timer(&mut self, now: Duration) -> bool {
        let is_due = now >= self.next_sample_time;
        if is_due {
            let interval = (2 * now).clamp(MIN_SAMPLE_INTERVAL, MAX_SAMPLE_INTERVAL);
            self.next_sample_time = now + interval.mul_f64(rand::random_range(SAMPLE_INTERVAL_SPREAD));
        }
        is_due
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no safe wrapper offers TCP_INFO")]
fn read_tcp_info(stream: &impl AsRawFd) -> Option<libc::tcp_info> {
    // SAFETY: `tcp_info` has only integer fields, for which zero is valid.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let mut length = size_of_val(&info) as libc::socklen_t;
    // SAFETY: the descriptor is open, and the kernel writes at most `length` bytes to `info`.
    let status = unsafe {
        libc::getsockopt(
            stream.as_raw_fd(),
            libc::IPPROTO_TCP,
            libc::TCP_INFO,
            (&raw mut info).cast(),
            &mut length,
        )
    };
    (status == 0).then_some(info)
}

/// `None` under gVisor, which reports 0 for all times and segment counts. A connection has received its handshake.
#[cfg(target_os = "linux")]
fn read_tcp_times(stream: &impl AsRawFd) -> Option<libc::tcp_info> {
    read_tcp_info(stream).filter(|info| info.tcpi_segs_in > 0)
}

/// The smallest round trip time of the connection's last few minutes; `None` before the first sample.
#[cfg(target_os = "linux")]
pub(crate) fn read_round_trip(stream: &impl AsRawFd) -> Option<Duration> {
    let time_us = read_tcp_info(stream)?.tcpi_min_rtt;
    (time_us != u32::MAX).then(|| Duration::from_micros(time_us.into()))
}

/// Whether the connection has sent several messages after its handshake, each of which has measured its round trip.
#[cfg(target_os = "linux")]
pub(crate) fn has_several_samples(stream: &impl AsRawFd) -> bool {
    const MIN_DATA_SEGMENT_COUNT: u32 = 4;
    read_tcp_info(stream).is_some_and(|info| info.tcpi_data_segs_out >= MIN_DATA_SEGMENT_COUNT)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn has_several_samples(_stream: &impl AsRawFd) -> bool {
    false
}

#[cfg(target_os = "linux")]
pub fn read_unsent_bytes(stream: &impl AsRawFd) -> Option<usize> {
    Some(read_tcp_info(stream)?.tcpi_notsent_bytes as usize)
}

/// The time since the connection last sent data, or else since its handshake.
#[cfg(target_os = "linux")]
pub fn read_send_idle_time(stream: &impl AsRawFd) -> Option<Duration> {
    Some(Duration::from_millis(read_tcp_info(stream)?.tcpi_last_data_sent.into()))
}

/// The time since the handshake; `None` once the connection has sent data.
#[cfg(target_os = "linux")]
pub fn read_connection_age(stream: &impl AsRawFd) -> Option<Duration> {
    let info = read_tcp_times(stream)?;
    (info.tcpi_data_segs_out == 0).then(|| Duration::from_millis(info.tcpi_last_data_sent.into()))
}

#[cfg(not(target_os = "linux"))]
pub fn read_connection_age(_stream: &impl AsRawFd) -> Option<Duration> {
    None
}

/// The time since the connection last received data, in whole ticks of the kernel's timer.
#[cfg(target_os = "linux")]
pub fn read_receive_idle_time(stream: &impl AsRawFd) -> Option<Duration> {
    Some(Duration::from_millis(read_tcp_times(stream)?.tcpi_last_data_recv.into()))
}

#[cfg(not(target_os = "linux"))]
pub fn read_receive_idle_time(_stream: &impl AsRawFd) -> Option<Duration> {
    None
}

/// Whether the connection has received a FIN or a reset, even behind unread data.
#[cfg(target_os = "linux")]
pub fn is_peer_closed(stream: &impl AsRawFd) -> bool {
    const TCP_CLOSE: u8 = 7;
    const TCP_CLOSE_WAIT: u8 = 8;
    read_tcp_info(stream).is_some_and(|info| matches!(info.tcpi_state, TCP_CLOSE | TCP_CLOSE_WAIT))
}

#[cfg(not(target_os = "linux"))]
pub fn is_peer_closed(_stream: &impl AsRawFd) -> bool {
    false
}

/// The time from the last received data to the last received segment, which is the FIN if the peer has just closed.
#[cfg(target_os = "linux")]
pub fn read_close_delay(stream: &impl AsRawFd) -> Option<Duration> {
    let info = read_tcp_times(stream)?;
    Some(Duration::from_millis(info.tcpi_last_data_recv.saturating_sub(info.tcpi_last_ack_recv).into()))
}

#[cfg(not(target_os = "linux"))]
pub fn read_close_delay(_stream: &impl AsRawFd) -> Option<Duration> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn read_send_idle_time(_stream: &impl AsRawFd) -> Option<Duration> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn read_unsent_bytes(_stream: &impl AsRawFd) -> Option<usize> {
    None
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_round_trip(_stream: &impl AsRawFd) -> Option<Duration> {
    None
}

/// Limits the samples of idle connections to the round trip of two thirds of `used_samples`. With relays, most connections
/// have only the sample of their handshake, which has queued behind all others at the launch.
pub(crate) fn limit_idle_samples(samples: &mut [Duration], mut used_samples: Vec<Duration>) {
    const MIN_USED_COUNT: usize = 8;
    if used_samples.len() >= MIN_USED_COUNT {
        let index = used_samples.len() * 2 / 3;
        let limit = *used_samples.select_nth_unstable(index).1;
        samples.iter_mut().for_each(|sample| *sample = limit.min(*sample));
    }
}

/// The round trip to the farthest producer, or within which a quorum answers. `validator_samples` has
/// zero for unconnected validators, so hostile ones cannot raise the result above an honest one's.
pub(crate) fn combine_round_trips(
    mut validator_samples: Vec<Duration>,
    quorum: usize,
    producer_samples: impl Iterator<Item = Duration>,
) -> Duration {
    validator_samples.sort_unstable();
    producer_samples.chain(validator_samples.get(quorum - 1).copied()).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_start_together_sample_at_different_times() {
        let mut samplers = Vec::from_iter((0..100).map(|_| RoundTripSampler::default()));
        let count_samples = |time_ms| {
            samplers
                .iter_mut()
                .map(|sampler| usize::from(sampler.poll_timer(Duration::from_millis(time_ms))))
                .sum()
        };
        let counts: Vec<usize> = (0..60_000).step_by(20).map(count_samples).collect();
        assert_eq!(counts[0], 100);
        assert!(counts[1..].iter().all(|&count| count < 30), "counts is {counts:?}");
        assert!((400..=1_000).contains(&counts.iter().sum::<usize>()));
    }

    #[test]
    fn distant_minority_does_not_set_the_round_trip() {
        let combine_ms = |validators: [u64; 4], producers: &[u64]| {
            let producers = producers.iter().copied().map(Duration::from_millis);
            combine_round_trips(validators.map(Duration::from_millis).into(), 3, producers).as_millis()
        };
        assert_eq!(combine_ms([0, 900, 2, 1], &[]), 2);
        assert_eq!(combine_ms([0, 80, 81, 1], &[1]), 80);
        assert_eq!(combine_ms([0, 1, 1, 1], &[1, 80]), 80);
    }

    #[test]
    fn used_connections_lower_the_round_trip_and_never_raise_it() {
        let combine_ms = |idle_ms: u64, used_ms: &[u64]| {
            let used_samples = Vec::from_iter(used_ms.iter().copied().map(Duration::from_millis));
            let mut samples =
                [&vec![Duration::from_millis(idle_ms); 100 - used_ms.len()], &used_samples[..]].concat();
            limit_idle_samples(&mut samples, used_samples);
            combine_round_trips(samples, 67, std::iter::empty()).as_millis()
        };
        assert_eq!(combine_ms(30, &[2, 2, 2, 2, 2, 2, 3, 900, 900]), 3);
        assert_eq!(combine_ms(80, &[1, 1, 1, 80, 80, 80, 80, 80, 80]), 80);
        assert_eq!([combine_ms(2, &[900; 33]), combine_ms(80, &[1; 7])], [2, 80]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn a_handshake_alone_is_not_several_samples() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        stream.set_nodelay(true).unwrap();
        let mut receiver = listener.accept().unwrap().0;
        let results = [0; 4].map(|byte| {
            std::io::Write::write_all(&mut stream, &[byte]).unwrap();
            std::io::Read::read_exact(&mut receiver, &mut [0]).unwrap();
            has_several_samples(&stream)
        });
        assert_eq!(results, [false, false, false, true]);
    }

    #[cfg(target_os = "linux")]
    #[test]
    fn reads_the_handshake_sample_of_a_new_connection() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        assert!(read_round_trip(&stream).is_some_and(|time| time < Duration::from_secs(60)));
    }
}
