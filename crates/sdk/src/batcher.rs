//! Packs single records into requests.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use wildgate_api::Receipt;
use wildgate_types::Position;
use wildgate_types::limits::MAX_REQUEST_BYTES;

use crate::{Client, Error, KeyHistory, Record, generate_idempotency_key};

/// The records that are queued or in flight. Half a request, so that any subset fits in one.
const MAX_PENDING_BYTES: usize = MAX_REQUEST_BYTES / 2;

struct QueuedRecord {
    record: wildgate_payload::Record,
    reply: oneshot::Sender<Result<Receipt, Error>>,
    _permit: OwnedSemaphorePermit,
}

/// Saves records in the order in which they are queued.
///
/// One request is in flight at a time, and the records that are queued meanwhile form the next one. If a request
/// is still unresolved at the client's retry timeout, the batcher stops, since later records could overtake it: see
/// [`Error::get_unresolved_records`].
#[derive(Clone)]
pub struct Batcher {
    /// Bounded by `capacity`.
    queue: mpsc::UnboundedSender<QueuedRecord>,
    capacity: Arc<Semaphore>,
}

/// A queued record. It is submitted even if this is dropped, as long as the runtime is running.
pub struct PendingReceipt(oneshot::Receiver<Result<Receipt, Error>>);

impl PendingReceipt {
    pub async fn wait_until_saved(self) -> Result<Receipt, Error> {
        self.0.await.map_err(|_| Error::BatcherClosed)?
    }
}

impl Batcher {
    /// Must be called inside a Tokio runtime.
    pub fn new(client: Client) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        tokio::spawn(run_batcher(client, receiver));
        Self { queue, capacity: Arc::new(Semaphore::new(MAX_PENDING_BYTES)) }
    }

    /// Validates and queues `record`; waits only while the queue is full.
    pub async fn queue_record(&self, record: &Record) -> Result<PendingReceipt, Error> {
        let record = wildgate_payload::Record::parse_json(&serde_json::to_vec(record)?)?;
        let permit = self.capacity.clone().acquire_many_owned(record.as_bytes().len() as u32).await;
        let (reply, receiver) = oneshot::channel();
        let entry = QueuedRecord { record, reply, _permit: permit.map_err(|_| Error::BatcherClosed)? };
        self.queue.send(entry).map_err(|_| Error::BatcherClosed)?;
        Ok(PendingReceipt(receiver))
    }

    pub async fn submit_record(&self, record: &Record) -> Result<Receipt, Error> {
        self.queue_record(record).await?.wait_until_saved().await
    }
}

async fn run_batcher(client: Client, mut queue: mpsc::UnboundedReceiver<QueuedRecord>) {
    let mut entries = Vec::new();
    while queue.recv_many(&mut entries, usize::MAX).await > 0 {
        let mut requests = vec![std::mem::take(&mut entries)];
        while let Some(mut entries) = requests.pop() {
            match submit_entries(&client, &entries).await {
                // A draw whose round is due refuses its whole request; bisection lets the others pass.
                Err(error) if error.get_status() == Some(422) && entries.len() > 1 => {
                    let second_half = entries.split_off(entries.len() / 2);
                    requests.extend([second_half, entries]);
                }
                Err(error) if error.get_unresolved_write().is_some() => {
                    let parse_record = |entry: &QueuedRecord| {
                        serde_json::from_slice(entry.record.as_bytes())
                            .expect("it is the encoding of a `Record`")
                    };
                    let error = Error::UnresolvedBatch {
                        records: entries.iter().map(parse_record).collect(),
                        source: error.into(),
                    };
                    return send_replies(entries, Err(error.into()));
                }
                result => send_replies(entries, result.map_err(Arc::new)),
            }
        }
    }
}

async fn submit_entries(client: &Client, entries: &[QueuedRecord]) -> Result<Receipt, Error> {
    let (key, records) =
        (generate_idempotency_key(), Vec::from_iter(entries.iter().map(|entry| &entry.record)));
    let mut result = client.submit_encoded_records(&key, KeyHistory::Unused, &records).await;
    if let Err(Error::RetryTimeout { write, source, .. }) = &mut result
        && !source.is_final()
        && !client.unresolved_rounds.lock().contains_key(&key)
    {
        // No attempt was admitted.
        *write = None;
    }
    result
}

fn send_replies(entries: Vec<QueuedRecord>, result: Result<Receipt, Arc<Error>>) {
    for (index, entry) in (0..).zip(entries) {
        let select_record = |receipt: Receipt| Receipt {
            first_position: Position(receipt.first_position.0 + index),
            record_count: 1,
            ..receipt
        };
        // The caller may have dropped its `PendingReceipt`.
        let _ = entry.reply.send(result.clone().map(select_record).map_err(Error::Batch));
    }
}
