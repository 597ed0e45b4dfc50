//! Reads all of a node's connections, and writes what a sender's own write left over.
//!
//! Each poll starts a pass in which every connection with input has one turn, so a flooding peer cannot starve
//! the others. A peer above its rate limit has no turn. Unread input stays in the kernel, where TCP's flow control
//! bounds it.

use std::collections::VecDeque;
use std::io;
use std::os::fd::{AsRawFd, RawFd};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mio::{Interest, Token};
use tokio::sync::mpsc;
use wildgate_types::{Message, Peer};

use crate::backlog::Backlog;
use crate::cipher::CipherPair;
use crate::connection::{ReadCounts, Reader};
use crate::dialer::{DialPriority, ensure_dialer};
use crate::endpoint::Endpoint;
use crate::error::ConnectionError;
use crate::event::TransportEvent;
use crate::framing::{Decoder, compute_frame_limit};
use crate::idle_links::check_idle_links;
use crate::link::{Connection, Direction, Link, LinkNeed};
use crate::link_faults::ensure_release_timer;
use crate::outbox::Writer;
use crate::oversized_frames::OversizedFrames;
use crate::rate_limit::{PeerBudget, RateLimits, counts_only_as_work};
use crate::read_buffer::ReadBuffer;

pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);
/// Also the most that one pass handles.
pub(crate) const MAX_QUEUED_NOTICE_COUNT: usize = 32;
/// Lets a late validator take several proposals in one turn, and vote for them after one fsync.
const MAX_TURN_MESSAGE_COUNT: usize = 4;
const DIRECTIONS: [Direction; 2] = [Direction::Dialed, Direction::Accepted];

/// What the transport's tasks tell the poller.
pub(crate) enum Notice {
    Authenticated {
        peer: Peer,
        direction: Direction,
        socket: mio::net::TcpStream,
        ciphers: CipherPair,
    },
    DialFailed(Peer, ConnectionError),
    /// A link fault no longer drops the messages for this peer.
    Unblocked(Peer),
    IdleCheck,
}

impl Notice {
    pub fn from_handshake(
        peer: Peer,
        direction: Direction,
        stream: tokio::net::TcpStream,
        ciphers: CipherPair,
    ) -> io::Result<Self> {
        let socket = mio::net::TcpStream::from_std(stream.into_std()?);
        Ok(Self::Authenticated { peer, direction, socket, ciphers })
    }
}

/// One link's connection in one direction.
#[derive(Default)]
struct Slot {
    reader: Option<Box<Reader>>,
    /// Whether the slot is in `Poller::ready` or `Poller::throttled`.
    is_queued: bool,
}

#[derive(Default)]
struct Turn {
    message_count: usize,
    has_read: bool,
    is_throttled: bool,
}

pub struct Poller {
    endpoint: Arc<Endpoint>,
    poll: mio::Poll,
    readiness: mio::Events,
    notices: mpsc::Receiver<Notice>,
    /// The notices that this pass may still take.
    notice_budget: usize,
    /// By token.
    slots: Vec<Slot>,
    /// The slots that may have input. The first one has its turn.
    ready: VecDeque<Token>,
    /// The turns that are left in this pass.
    turn_count: usize,
    turn: Turn,
    buffer: ReadBuffer,
    limits: RateLimits,
    oversized_frames: OversizedFrames,
    /// For validators' frames. Zero until `oversized_frames` has given one.
    raised_frame_limit: usize,
    /// By link.
    budgets: Vec<PeerBudget>,
    /// The slots that wait until `retry_time` for their budget.
    throttled: Vec<Token>,
    retry_time: Duration,
    /// The start of this pass, since `Endpoint::start_time`.
    now: Duration,
}

fn encode_token(link_index: usize, direction: Direction) -> Token {
    Token(link_index * DIRECTIONS.len() + direction as usize)
}

fn decode_token(Token(index): Token) -> (usize, Direction) {
    (index / DIRECTIONS.len(), DIRECTIONS[index % DIRECTIONS.len()])
}

pub(crate) fn serve_link(endpoint: &Arc<Endpoint>, link: &Link, need: LinkNeed) {
    match need {
        LinkNeed::Nothing => {}
        LinkNeed::Dialer => ensure_dialer(endpoint, link, DialPriority::Normal),
        LinkNeed::ReleaseTimer => ensure_release_timer(endpoint, link),
    }
}

impl Poller {
    pub(crate) fn new(endpoint: Arc<Endpoint>, poll: mio::Poll, notices: mpsc::Receiver<Notice>) -> Self {
        let slot_count = endpoint.links.len() * DIRECTIONS.len();
        Self {
            limits: RateLimits::new(&endpoint.credentials.committee, endpoint.credentials.identity),
            budgets: vec![PeerBudget::default(); endpoint.links.len()],
            oversized_frames: OversizedFrames::default(),
            raised_frame_limit: 0,
            throttled: Vec::new(),
            retry_time: Duration::ZERO,
            now: Duration::ZERO,
            endpoint,
            poll,
            // One poll must return every ready source, as `AsyncPoller` is not told of the rest again.
            readiness: mio::Events::with_capacity(slot_count + 1),
            notices,
            notice_budget: 0,
            slots: std::iter::repeat_with(Slot::default).take(slot_count).collect(),
            ready: VecDeque::new(),
            turn_count: 0,
            turn: Turn::default(),
            buffer: ReadBuffer::default(),
        }
    }

    /// Starts a pass. Waits for at most `timeout`, and not at all if the last pass left input.
    pub fn poll_sockets(&mut self, timeout: Duration) -> io::Result<()> {
        let timeout = if self.has_input() {
            Duration::ZERO
        } else {
            self.get_retry_delay().map_or(timeout, |delay| delay.min(timeout))
        };
        match self.poll.poll(&mut self.readiness, Some(timeout)) {
            // The process was paused. What arrived meanwhile must come before the timers that expired.
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {
                return self.poll_sockets(Duration::ZERO);
            }
            result => result?,
        }
        for event in &self.readiness {
            let Some(Slot { reader: Some(reader), is_queued }) = self.slots.get_mut(event.token().0) else {
                if event.token() == WAKER_TOKEN {
                    self.notice_budget = MAX_QUEUED_NOTICE_COUNT;
                }
                continue;
            };
            let is_closing = event.is_read_closed() || event.is_error();
            if event.is_readable() || is_closing {
                reader.mark_readable(is_closing);
                if !std::mem::replace(is_queued, true) {
                    self.ready.push_back(event.token());
                }
            }
            if event.is_writable() {
                let link = &self.endpoint.links[decode_token(event.token()).0];
                serve_link(&self.endpoint, link, link.flush_connections());
            }
        }
        self.now = self.endpoint.start_time.elapsed();
        self.limits.credit_all(self.endpoint.new_block_count.swap(0, Ordering::Relaxed));
        if self.now >= self.retry_time {
            self.ready.extend(self.throttled.drain(..));
        }
        self.turn_count = self.ready.len();
        Ok(())
    }

    /// The time until a pass is due for the peers above their rate limit; `None` if there are none.
    pub(crate) fn get_retry_delay(&self) -> Option<Duration> {
        (!self.throttled.is_empty())
            .then(|| self.retry_time.saturating_sub(self.endpoint.start_time.elapsed()))
    }

    /// Allows the messages that belong to a stored block of `proposer`: its proposals, or else the votes for it.
    pub fn credit_block(&mut self, proposer: Peer) {
        if proposer == self.endpoint.credentials.identity {
            self.limits.credit_all(1);
        } else if let Some(index) = self.endpoint.links.find_index(proposer) {
            self.limits.credit_proposer(&mut self.budgets[index]);
        }
    }

    /// Charges `peer` for the work of answering its request.
    pub fn charge_response(&mut self, peer: Peer, operation_count: usize, byte_count: usize) {
        if let Some(index) = self.endpoint.links.find_index(peer) {
            self.limits.charge_work(&mut self.budgets[index], peer, self.now, operation_count, byte_count);
        }
    }

    /// Whether another pass may have events without any new readiness.
    pub(crate) fn has_input(&self) -> bool {
        !self.ready.is_empty() || self.notice_budget > 0
    }

    /// The next event of this pass.
    pub fn take_event(&mut self) -> Option<TransportEvent> {
        // A notice that is sent during the pass also wakes the next poll.
        while self.notice_budget > 0 {
            let Ok(notice) = self.notices.try_recv() else { break };
            self.notice_budget -= 1;
            if let Some(event) = self.apply_notice(notice) {
                return Some(event);
            }
        }
        self.notice_budget = 0;
        while self.turn_count > 0 {
            let token = self.ready[0];
            match self.continue_turn(token) {
                Ok(Some(message)) => {
                    return Some(TransportEvent::Message(
                        self.endpoint.links[decode_token(token).0].peer,
                        message,
                    ));
                }
                Ok(None) => self.end_turn(token),
                Err(error) => {
                    if let Some(event) = self.remove_connection(token, &error) {
                        return Some(event);
                    }
                }
            }
        }
        None
    }

    fn continue_turn(&mut self, token: Token) -> Result<Option<Message>, ConnectionError> {
        let Some(reader) = &mut self.slots[token.0].reader else { return Ok(None) };
        let link_index = decode_token(token).0;
        let link = &self.endpoint.links[link_index];
        let (peer, budget) = (link.peer, &mut self.budgets[link_index]);
        // The message that a read has decoded from the shared buffer. The budget that allowed the read covers it.
        let mut message = None;
        while self.turn.message_count < MAX_TURN_MESSAGE_COUNT {
            let is_reading_ahead = self.limits.is_message_rate_exceeded(budget, self.now);
            let is_blocked = self.limits.is_work_exceeded(budget, self.now)
                || is_reading_ahead
                    && (reader.backlog.is_full() || !self.limits.allows_read_ahead(budget, self.now));
            self.turn.is_throttled = is_blocked || is_reading_ahead;
            if message.is_none() {
                if is_blocked {
                    break;
                }
                let held = if is_reading_ahead { None } else { reader.backlog.pop_message() };
                message = held.map_or_else(|| reader.pop_message(link), |held| Ok(Some(held)))?;
            }
            if let Some(message) = message.take() {
                if is_reading_ahead && !counts_only_as_work(&message) {
                    self.limits.charge_work(budget, peer, self.now, 1, 0);
                    self.limits.charge_read_ahead(budget, self.now);
                    reader.backlog.push_message(message, self.limits.compute_max_lossless_count());
                    continue;
                }
                self.turn.message_count += 1;
                self.limits.charge_message(budget, peer, self.now, &message);
                return Ok(Some(message));
            }
            if !reader.is_readable() && !is_reading_ahead {
                reader.backlog = Backlog::default();
                // The kernel reports the input that arrived while the socket was not watched.
                reader.set_watched(self.poll.registry(), token, true)?;
            }
            if !reader.is_readable() || std::mem::replace(&mut self.turn.has_read, true) {
                break;
            }
            let ReadCounts { byte_count, chunk_count } =
                reader.read_socket(link, self.buffer.get_bytes(self.now), &mut message)?;
            link.record_traffic();
            self.buffer.record_read(self.now, byte_count);
            self.limits.charge_work(budget, peer, self.now, 1 + chunk_count, byte_count);
        }
        if self.turn.is_throttled {
            reader.set_watched(self.poll.registry(), token, false)?;
        }
        Ok(None)
    }

    fn end_turn(&mut self, token: Token) {
        let (slot, turn) = (&mut self.slots[token.0], std::mem::take(&mut self.turn));
        let has_input =
            |reader: &Reader| reader.is_readable() || turn.message_count == MAX_TURN_MESSAGE_COUNT;
        slot.is_queued = turn.is_throttled || slot.reader.as_deref().is_some_and(has_input);
        self.turn_count -= 1;
        self.ready.pop_front();
        if turn.is_throttled {
            if self.now >= self.retry_time {
                self.retry_time = self.now + RateLimits::RETRY_INTERVAL;
            }
            self.throttled.push(token);
            self.endpoint.throttle_count.fetch_add(1, Ordering::Relaxed);
        } else if slot.is_queued {
            self.ready.push_back(token);
        }
    }

    #[cold]
    fn apply_notice(&mut self, notice: Notice) -> Option<TransportEvent> {
        match notice {
            Notice::Authenticated { peer, direction, socket, ciphers } => {
                self.add_connection(peer, direction, socket, ciphers)
            }
            Notice::DialFailed(peer, error) => self.endpoint.links[peer].record_dial_error(&error),
            Notice::IdleCheck => {
                check_idle_links(&self.endpoint);
                None
            }
            Notice::Unblocked(peer) => {
                self.endpoint.links.get(peer)?.is_connected().then_some(TransportEvent::Connected(peer))
            }
        }
    }

    fn add_connection(
        &mut self,
        peer: Peer,
        direction: Direction,
        mut socket: mio::net::TcpStream,
        ciphers: CipherPair,
    ) -> Option<TransportEvent> {
        let Endpoint { links, credentials, .. } = &*self.endpoint;
        let link_index = links.find_index(peer)?;
        let token = encode_token(link_index, direction);
        // The first poll then reports the socket as writable, which sends the frames that waited for it.
        let registration =
            self.poll.registry().register(&mut socket, token, Interest::READABLE | Interest::WRITABLE);
        let socket = Arc::new(socket);
        let writer = Writer::new(socket.clone(), ciphers.sending);
        for replaced in links[link_index].add_connection(Connection { direction, writer }) {
            self.slots[encode_token(link_index, replaced).0].reader = None;
        }
        let mut decoder = Decoder::new(
            ciphers.receiving,
            compute_frame_limit(&credentials.committee, peer, credentials.identity),
        );
        if matches!(peer, Peer::Validator(_)) {
            decoder.raise_frame_limit(self.raised_frame_limit);
        }
        self.slots[token.0].reader = Some(Box::new(Reader::new(socket, decoder)));
        match registration {
            Ok(()) => Some(TransportEvent::Connected(peer)),
            Err(error) => self.remove_connection(token, &error.into()),
        }
    }

    /// An operator receives no blocks from validators.
    fn record_oversized_frame(&mut self, sender: Peer, byte_count: usize) {
        let Endpoint { links, credentials, .. } = &*self.endpoint;
        if let (Peer::Validator(sender), Peer::Validator(_) | Peer::Producer(_)) =
            (sender, credentials.identity)
            && let Some(limit) =
                self.oversized_frames.record_frame(&credentials.committee, sender, byte_count)
        {
            self.raised_frame_limit = self.raised_frame_limit.max(limit);
            for (link_index, slots) in self.slots.chunks_mut(DIRECTIONS.len()).enumerate() {
                if matches!(links[link_index].peer, Peer::Validator(_)) {
                    slots
                        .iter_mut()
                        .flat_map(|slot| &mut slot.reader)
                        .for_each(|reader| reader.raise_frame_limit(limit));
                }
            }
        }
    }

    #[cold]
    fn remove_connection(&mut self, token: Token, error: &ConnectionError) -> Option<TransportEvent> {
        let (link_index, direction) = decode_token(token);
        if let &ConnectionError::FrameSize { byte_count, .. } = error {
            self.record_oversized_frame(self.endpoint.links[link_index].peer, byte_count);
        }
        let link = &self.endpoint.links[link_index];
        if !error.is_outage() {
            tracing::warn!("dropped the connection to {}: {error}", link.peer);
        }
        self.slots[token.0].reader = None;
        let is_idle_close = !self.endpoint.has_mesh
            && matches!(
                (error, self.endpoint.credentials.identity, link.peer),
                (ConnectionError::Idle, Peer::Validator(_), Peer::Validator(_))
            );
        let event = link.remove_connection(direction, is_idle_close);
        serve_link(&self.endpoint, link, link.flush_connections());
        ensure_dialer(&self.endpoint, link, DialPriority::Normal);
        event
    }
}

/// Is readable while a poll would find new readiness.
impl AsRawFd for Poller {
    fn as_raw_fd(&self) -> RawFd {
        self.poll.as_raw_fd()
    }
}
