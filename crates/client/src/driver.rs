//! The task that connects a `Session` to the transport, the clock and the sealing threads.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinHandle;
use tokio::time::MissedTickBehavior;
use wildgate_node::get_unix_time_ms;
use wildgate_payload::{Record, SealError, seal_batch};
use wildgate_transport::{Event, EventReceiver, Transport};
use wildgate_types::{Committee, Message, Peer, Round};

use crate::queue::{QueuedWrite, SharedQueue, sum_write_bytes};
use crate::rounds::ROUND_POLL_INTERVAL;
use crate::session::{Output, SealedWrites, Session};
use crate::shards::{ShardFetcher, ShardRequest};
use crate::{ChainEvent, ChainObserver, ClientStatus, ProducerPhase, WriteError};

/// The batches that are being sealed, each on its own thread, or that wait for the window to open.
const MAX_SEALING_BATCH_COUNT: usize = 6;

pub(crate) type ShardServer = Box<dyn Fn(ShardRequest) + Send + Sync>;

pub(crate) struct SealResult {
    writes: SealedWrites,
    writes_bytes: usize,
    duration: Duration,
}

pub(crate) struct Driver {
    pub committee: Arc<Committee>,
    pub session: Session,
    pub transport: Transport,
    pub fetcher: ShardFetcher,
    pub shard_server: Arc<OnceLock<ShardServer>>,
    pub queue: Arc<SharedQueue>,
    pub observer: ChainObserver,
    pub status: watch::Sender<ClientStatus>,
    /// In stream order, whichever thread finishes first.
    pub sealing: FuturesOrdered<JoinHandle<Result<SealResult, SealError>>>,
}

impl Driver {
    /// Returns when superseded, or when every `Client`, each of which holds a sender of `rounds`, is dropped.
    pub async fn run_until_stopped(mut self, mut events: EventReceiver, mut rounds: mpsc::Receiver<Round>) {
        let mut beacon_poll = tokio::time::interval(ROUND_POLL_INTERVAL);
        beacon_poll.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let queue = self.queue.clone();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        loop {
            let now = Instant::now();
            self.session.handle_timer(now);
            self.apply_output();
            if matches!(self.status.borrow().phase, ProducerPhase::Superseded { .. }) {
                // A validator keeps one connection per writer, so each redial would displace the successor's.
                return self.transport.shut_down();
            }
            let deadline = self.session.get_next_deadline();
            let deadline = self.start_sealing(now).map_or(deadline, |seal_time| seal_time.min(deadline));
            timer.as_mut().reset(deadline.into());
            tokio::select! {
                Some(event) = events.recv() => self.handle_event(event),
                Some(result) = self.sealing.next(), if self.session.is_window_open() => match result {
                    Ok(Ok(sealed)) => self.send_sealed_batch(sealed),
                    Ok(Err(error)) => return self.stop_writes(error),
                    Err(error) => return self.stop_writes(error),
                },
                round = rounds.recv() => match round {
                    Some(round) => self.session.request_round(round),
                    None => return,
                },
                _ = beacon_poll.tick() => self.session.poll_beacon(get_unix_time_ms()),
                () = queue.wakeup.notified() => {}
                () = &mut timer => {}
            }
        }
    }

    fn stop_writes(&self, cause: impl ToString) {
        self.queue.writes.lock().close_queue(WriteError::Stopped { cause: cause.to_string() });
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Message(sender, Message::ShardResponse { request_id, blocks }) => {
                self.fetcher.handle_response(sender, request_id, blocks);
            }
            Event::Message(peer, Message::ShardRequest { request_id, heights }) => {
                let request = ShardRequest { peer, request_id, heights };
                match self.shard_server.get() {
                    Some(queue_request) => queue_request(request),
                    // The validator then asks its peers without waiting for a timeout.
                    None => self.transport.send(peer, &request.build_response(Vec::new())),
                }
            }
            Event::Message(sender, message) => self.session.handle_message(Instant::now(), sender, message),
            Event::Connected(Peer::Validator(index)) => self.session.handle_connected(Instant::now(), index),
            Event::Disconnected(Peer::Validator(index)) => self.session.handle_disconnected(index),
            Event::Connected(_) | Event::Disconnected(_) => {}
        }
    }

    fn apply_output(&mut self) {
        let Output { events, receipts, messages, former_leaders } = self.session.take_output();
        former_leaders
            .into_iter()
            .for_each(|index| self.transport.discard_large_messages(Peer::Validator(index)));
        for event in events {
            if let ChainEvent::Committed(commit) = &event {
                for entry in commit.segment.blocks.iter().flat_map(|block| block.list_beacon_entries()) {
                    self.queue.writes.lock().record_committed_round(entry.round, get_unix_time_ms());
                }
            }
            (self.observer)(event);
        }
        for (reply, receipt) in receipts {
            // The writer may have stopped waiting.
            let _ = reply.send(receipt);
        }
        for (recipients, message) in messages {
            self.transport.multicast(recipients, &message);
        }
        let status = self.session.get_status();
        if let ProducerPhase::Superseded { generation } = status.phase {
            self.queue.writes.lock().close_queue(WriteError::Superseded { generation });
        }
        self.status.send_if_modified(|published| std::mem::replace(published, status) != status);
    }

    /// Starts to seal every batch that is due. Returns when the next one is, unless that takes an input.
    fn start_sealing(&mut self, now: Instant) -> Option<Instant> {
        while self.session.is_window_open() && self.sealing.len() < MAX_SEALING_BATCH_COUNT {
            let mut queue = self.queue.writes.lock();
            if queue.is_empty() && !(self.session.has_waiting_entry() && self.sealing.is_empty()) {
                break;
            }
            if self.session.is_leader_stalled() && !queue.has_full_batch() {
                break;
            }
            let is_busy = self.session.has_uncommitted_batch() || !self.sealing.is_empty();
            let seal_time = self.session.pacer.compute_seal_time(now, is_busy);
            if seal_time > now && !queue.has_full_batch() {
                return Some(seal_time);
            }
            let writes = queue.take_batch();
            drop(queue);
            self.session.pacer.record_seal(now);
            let committee = self.committee.clone();
            self.sealing.push_back(tokio::task::spawn_blocking(move || seal_writes(&committee, writes, now)));
        }
        None
    }

    fn send_sealed_batch(&mut self, SealResult { writes, writes_bytes, duration }: SealResult) {
        self.queue.writes.lock().record_compression(writes_bytes, writes.sealed.payload.len());
        self.session.pacer.record_seal_duration(duration);
        self.session.send_batch(Instant::now(), writes);
    }
}

fn seal_writes(
    committee: &Committee,
    writes: Vec<QueuedWrite>,
    start: Instant,
) -> Result<SealResult, SealError> {
    let writes_bytes = sum_write_bytes(&writes);
    let split_write = |QueuedWrite { request, reply, .. }| {
        let record_count = request.records.len() as u32;
        (request, (record_count, reply))
    };
    let (requests, replies): (Vec<_>, _) = writes.into_iter().map(split_write).unzip();
    let records = requests.iter().flat_map(|request| &request.records);
    let draw_rounds = records.filter_map(Record::get_draw_round).collect();
    let writes = SealedWrites { sealed: seal_batch(committee, &requests)?, replies, draw_rounds };
    Ok(SealResult { writes, writes_bytes, duration: start.elapsed() })
}
