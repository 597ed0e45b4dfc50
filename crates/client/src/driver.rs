//! The task that connects a `Producer` to the transport, the clock and the sealing threads.

use std::ops::DerefMut;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, watch};
use tokio::task::JoinHandle;
use wildgate_consensus::{Envelope, Now};
use wildgate_node::timing_log::{self, Subject};
use wildgate_node::{get_confirmed_time_ms, get_unix_time_ms};
use wildgate_payload::{Request, SealError, SealedPayload, seal_compact_batch};
use wildgate_producer::{BatchRounds, Producer, ProducerOutput, QueueAccess, SealedWrites, WriteQueue};
use wildgate_relay::{RelayLayer, Topic};
use wildgate_transport::{EventReceiver, RoundTripSampler, Transport, TransportEvent};
use wildgate_types::{Committee, HistoryReply, Message, Peer, Round};

use crate::pending_receipt::send_receipts;
use crate::shards::{CopyRequest, PayloadRequest, ShardFetcher, ShardRequest};
use crate::{ChainEvent, ClientStatus, ClockFile, LeaseState, ProducerPhase, ReceiptSender, WriteError};

/// Called on the client's task before the receipts of a commit are issued, so it must not block.
pub type ChainObserver = Box<dyn FnMut(ChainEvent) + Send>;

pub(crate) type ShardServer = Box<dyn Fn(CopyRequest) + Send + Sync>;

pub(crate) type HistoryHandler = Box<dyn Fn(Peer, u64, HistoryReply) + Send + Sync>;

pub(crate) type SealObserver = Box<dyn Fn(&[Request], &SealedPayload) + Send + Sync>;

type Reply = ReceiptSender;

/// Callers append here directly, so that the client's task wakes per batch and not per request.
pub(crate) struct SharedQueue {
    pub writes: Mutex<WriteQueue<Reply>>,
    pub wakeup: Notify,
}

impl QueueAccess<Reply> for &SharedQueue {
    fn lock_queue(&mut self) -> impl DerefMut<Target = WriteQueue<Reply>> {
        self.writes.lock()
    }
}

pub(crate) struct Clock {
    start: Instant,
}

impl Clock {
    pub fn start_now() -> Self {
        Self { start: Instant::now() }
    }

    pub fn read_time(&self) -> Now {
        Now { elapsed: self.start.elapsed(), unix_ms: get_unix_time_ms() }
    }
}

pub(crate) struct ClientDriver {
    pub committee: Arc<Committee>,
    pub clock: Clock,
    pub producer: Producer<Reply>,
    pub relay_layer: Option<RelayLayer>,
    pub transport: Transport,
    pub fetcher: ShardFetcher,
    pub shard_server: Arc<OnceLock<ShardServer>>,
    pub history_handler: Arc<OnceLock<HistoryHandler>>,
    pub seal_observer: Arc<OnceLock<SealObserver>>,
    pub queue: Arc<SharedQueue>,
    pub observer: ChainObserver,
    pub clock_file: Option<ClockFile>,
    pub status: watch::Sender<ClientStatus>,
    pub lease: watch::Sender<LeaseState>,
    pub batch_rounds: mpsc::Receiver<BatchRounds>,
    /// In stream order, whichever thread finishes first.
    pub sealing: FuturesOrdered<JoinHandle<Result<SealedWrites<Reply>, SealError>>>,
}

impl Drop for ClientDriver {
    fn drop(&mut self) {
        self.stop_writes("its runtime has shut down, or its task has panicked");
    }
}

impl ClientDriver {
    /// Returns when superseded, or when every `Client`, each of which holds a sender of `rounds`, is dropped.
    pub async fn run_until_stopped(mut self, mut events: EventReceiver, mut rounds: mpsc::Receiver<Round>) {
        let queue = self.queue.clone();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        let mut round_trip_sampler = RoundTripSampler::default();
        loop {
            let now = self.sample_clocks();
            if let Some(round_trip) = round_trip_sampler.poll_sample(now.elapsed, &self.transport) {
                self.producer.set_round_trip(round_trip);
                self.relay_layer.iter_mut().for_each(|layer| layer.set_round_trip(round_trip));
            }
            self.producer.sample_upload(now, |leader| self.transport.count_unsent_bytes(leader));
            self.producer.handle_timer(now);
            let output = self.producer.poll_output(now, &mut &*queue);
            let has_batch =
                output.messages.iter().any(|envelope| matches!(envelope.message, Message::Batch(_)));
            self.apply_output(output);
            if has_batch {
                self.producer.sample_upload(now, |leader| self.transport.count_unsent_bytes(leader));
            }
            if matches!(self.status.borrow().phase, ProducerPhase::Superseded { .. }) {
                // A validator keeps one connection per writer, so each redial would displace the successor's.
                return self.transport.shut_down();
            }
            let relay_deadline =
                self.relay_layer.as_ref().map_or(Duration::MAX, RelayLayer::get_next_deadline);
            timer
                .as_mut()
                .reset((self.clock.start + self.producer.get_next_deadline().min(relay_deadline)).into());
            tokio::select! {
                Some(event) = events.recv() => self.handle_event(event),
                Some(result) = self.sealing.next() => match result {
                    Ok(Ok(sealed)) => self.producer.handle_sealed_writes(self.clock.read_time(), sealed),
                    Ok(Err(error)) => return self.stop_writes(error),
                    Err(error) => return self.stop_writes(error),
                },
                round = rounds.recv() => match round {
                    Some(round) => self.producer.request_round(round),
                    None => return,
                },
                Some(rounds) = self.batch_rounds.recv() => self.producer.set_batch_rounds(rounds),
                () = queue.wakeup.notified() => {}
                () = &mut timer => {}
            }
        }
    }

    /// Reads the time, and passes it to the producer with the confirmed time.
    fn sample_clocks(&mut self) -> Now {
        let now = self.clock.read_time();
        self.producer.reopen_rounds(now, get_confirmed_time_ms(), &mut &*self.queue);
        now
    }

    fn stop_writes(&self, cause: impl ToString) {
        self.queue.writes.lock().close_queue(WriteError::Stopped { cause: cause.to_string() });
    }

    fn handle_event(&mut self, event: TransportEvent) {
        let now = self.clock.read_time();
        match event {
            TransportEvent::Message(sender, Message::ShardResponse { request_id, blocks }) => {
                self.fetcher.handle_response(sender, request_id, blocks);
            }
            TransportEvent::Message(peer, Message::ShardRequest { request_id, heights }) => {
                self.queue_copy_request(CopyRequest::Shards(ShardRequest { peer, request_id, heights }));
            }
            TransportEvent::Message(
                peer,
                Message::PayloadRequest { request_id, height, batch_index, excerpt },
            ) => {
                let request = PayloadRequest { peer, request_id, height, batch_index, excerpt };
                self.queue_copy_request(CopyRequest::Payload(request));
            }
            TransportEvent::Message(sender, Message::HistoryResponse { request_id, reply }) => {
                if let Some(handle_response) = self.history_handler.get() {
                    handle_response(sender, request_id, reply);
                }
            }
            TransportEvent::Message(sender, message) => match &mut self.relay_layer {
                Some(layer) => (layer.handle_message(now.elapsed, sender, message).into_iter())
                    .for_each(|(sender, message)| self.producer.handle_message(now, sender, message)),
                None => self.producer.handle_message(now, sender, message),
            },
            TransportEvent::Connected(Peer::Validator(index)) => self.producer.handle_connected(now, index),
            TransportEvent::Disconnected(Peer::Validator(index)) => self.producer.handle_disconnected(index),
            TransportEvent::Connected(Peer::Operator(index)) => {
                self.sample_clocks();
                self.producer.record_operator_connection(index);
                self.producer.send_closure();
            }
            TransportEvent::Connected(_) | TransportEvent::Disconnected(_) => {}
        }
    }

    fn queue_copy_request(&self, request: CopyRequest) {
        match self.shard_server.get() {
            Some(queue_request) => queue_request(request),
            None => {
                let (peer, response) = request.build_empty_response();
                self.transport.send(peer, &response);
            }
        }
    }

    /// Replaces the broadcasts among `envelopes` with bundles for relays, and adds the retries that are due.
    fn route_envelopes(&mut self, envelopes: Vec<Envelope>) -> Vec<Envelope> {
        let Some(layer) = &mut self.relay_layer else { return envelopes };
        let now = self.clock.start.elapsed();
        layer.handle_timer(now, |topic| matches!(topic, Topic::Probe(id) if self.producer.is_probe_open(id)));
        layer.route_envelopes(now, envelopes);
        layer.take_envelopes()
    }

    fn apply_output(&mut self, output: ProducerOutput<Reply>) {
        timing_log::start_steps();
        let ProducerOutput { events, receipts, messages, seal_jobs, former_leaders, commit_times } = output;
        if let Some((file, times)) = self.clock_file.as_ref().zip(commit_times)
            && let Err(error) = file.write_commit_times(&times)
        {
            tracing::warn!(%error, "cannot store the commit times of draws");
        }
        for job in seal_jobs {
            let (committee, observer) = (self.committee.clone(), self.seal_observer.clone());
            let seal_requests = move |requests: &[Request]| {
                timing_log::start_steps();
                let sealed = seal_compact_batch(&committee, requests)?;
                if let Some(observe) = observer.get() {
                    observe(requests, &sealed);
                }
                let count = requests.iter().map(|request| request.records.len()).sum();
                timing_log::write_lines([Subject { kind: "seal", count, ..Subject::default() }]);
                Ok(sealed)
            };
            self.sealing.push_back(tokio::task::spawn_blocking(|| job.seal_writes_with(seal_requests)));
        }
        former_leaders
            .into_iter()
            .for_each(|index| self.transport.discard_large_messages(Peer::Validator(index)));
        self.transport.credit_blocks(events.iter().map(ChainEvent::count_blocks).sum());
        events.into_iter().for_each(&mut self.observer);
        timing_log::write_lines(receipts.chunk_by(|a, b| a.1.height == b.1.height).map(|group| Subject {
            kind: "receipts",
            height: group[0].1.height,
            count: group.iter().map(|(_, receipt)| receipt.record_count as usize).sum(),
            ..Subject::default()
        }));
        send_receipts(receipts);
        let subjects =
            timing_log::start_sending(messages.iter().map(|item| (&item.message, item.recipients.len())));
        for Envelope { recipients, message } in self.route_envelopes(messages) {
            self.transport.multicast(recipients, &message);
        }
        timing_log::write_lines(subjects);
        self.fetcher.set_base_timeout(self.producer.get_base_timeout());
        let status = self.producer.get_status();
        self.status.send_if_modified(|published| std::mem::replace(published, status) != status);
        self.lease.send_if_modified(|published| std::mem::replace(published, status.lease) != status.lease);
    }
}
