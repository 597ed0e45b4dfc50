//! Asks validators for parts of their history. Every reply is verified by itself, so any validator can be asked.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};
use wildgate_transport::Transport;
use wildgate_types::{
    Block, Committee, Digest, Height, HistoryQuery, HistoryReply, Message, Peer, ValidatorIndex,
};

/// Without a valid reply, one further validator is asked after this long, and after each invalid reply.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// After the last source was asked.
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

/// It has one request open at a time.
#[derive(Clone)]
pub struct HistoryFetcher(Arc<FetcherState>);

struct FetcherState {
    committee: Arc<Committee>,
    owner: Peer,
    transport: Transport,
    open_request: Mutex<Option<OpenRequest>>,
    next_request_id: AtomicU64,
    /// Rotates over the sources.
    cursor: AtomicUsize,
}

struct OpenRequest {
    id: u64,
    /// One element for each reply that is still accepted, which bounds `replies`.
    awaited: Vec<ValidatorIndex>,
    replies: mpsc::UnboundedSender<(ValidatorIndex, HistoryReply)>,
}

pub(crate) struct Request<'a> {
    fetcher: &'a HistoryFetcher,
    id: u64,
    query: HistoryQuery,
    replies: mpsc::UnboundedReceiver<(ValidatorIndex, HistoryReply)>,
}

impl Request<'_> {
    pub fn send_to(&self, validator: ValidatorIndex) {
        if let Some(request) = &mut *self.fetcher.0.open_request.lock() {
            request.awaited.push(validator);
        }
        let message = Message::HistoryRequest { request_id: self.id, query: self.query };
        self.fetcher.0.transport.send(Peer::Validator(validator), &message);
    }

    pub async fn receive_reply(&mut self, deadline: Instant) -> Option<(ValidatorIndex, HistoryReply)> {
        timeout_at(deadline, self.replies.recv()).await.ok()?
    }
}

impl HistoryFetcher {
    pub fn new(committee: Arc<Committee>, owner: Peer, transport: Transport) -> Self {
        Self(Arc::new(FetcherState {
            committee,
            owner,
            transport,
            open_request: Mutex::default(),
            // Replies to an earlier process may still arrive.
            next_request_id: rand::random::<u64>().into(),
            cursor: usize::from(rand::random::<u16>()).into(),
        }))
    }

    pub(crate) fn get_committee(&self) -> &Arc<Committee> {
        &self.0.committee
    }

    /// All validators but the owner.
    pub(crate) fn list_peers(&self) -> Vec<ValidatorIndex> {
        self.0.committee.list_validators().filter(|&index| Peer::Validator(index) != self.0.owner).collect()
    }

    /// Takes each `Message::HistoryResponse`.
    pub fn handle_response(&self, sender: Peer, request_id: u64, reply: HistoryReply) {
        if let Peer::Validator(sender) = sender
            && let Some(request) =
                self.0.open_request.lock().as_mut().filter(|request| request.id == request_id)
            && let Some(index) = request.awaited.iter().position(|&awaited| awaited == sender)
        {
            request.awaited.swap_remove(index);
            _ = request.replies.send((sender, reply));
        }
    }

    pub(crate) fn open_request(&self, query: HistoryQuery) -> Request<'_> {
        let (id, (sender, replies)) =
            (self.0.next_request_id.fetch_add(1, Ordering::Relaxed), mpsc::unbounded_channel());
        *self.0.open_request.lock() = Some(OpenRequest { id, awaited: Vec::new(), replies: sender });
        Request { fetcher: self, id, query, replies }
    }

    /// The first reply of `sources` that passes `verify_reply`. `None` once all have failed or timed out.
    pub(crate) async fn fetch_reply<T>(
        &self,
        query: HistoryQuery,
        sources: &[ValidatorIndex],
        verify_reply: impl Fn(HistoryReply) -> Option<T>,
    ) -> Option<T> {
        let (mut request, mut deadline) = (self.open_request(query), Instant::now());
        let (mut asked_count, mut failed_count) = (0, 0);
        while failed_count < sources.len() && (asked_count < sources.len() || Instant::now() < deadline) {
            if asked_count < sources.len() {
                request.send_to(sources[self.0.cursor.fetch_add(1, Ordering::Relaxed) % sources.len()]);
                (asked_count, deadline) = (asked_count + 1, Instant::now() + REPLY_TIMEOUT);
            }
            if let Some((_, reply)) = request.receive_reply(Instant::now() + HEDGE_DELAY).await {
                match verify_reply(reply) {
                    None => failed_count += 1,
                    result => return result,
                }
            }
        }
        None
    }

    /// The blocks from `first_height` to the one at `last_height` that has `last_hash`, ascending.
    pub(crate) async fn fetch_blocks(
        &self,
        first_height: Height,
        (mut last_height, mut last_hash): (Height, Digest),
    ) -> Option<Vec<Block>> {
        let (sources, mut blocks) = (self.list_peers(), Vec::<Block>::new());
        while last_height >= first_height {
            let verify_reply = |reply| {
                let HistoryReply::Blocks(blocks) = reply else { return None };
                let expected_hashes = [last_hash].into_iter().chain(blocks.iter().map(Block::get_parent));
                let is_linked =
                    blocks.iter().zip(expected_hashes).all(|(block, hash)| block.compute_hash() == hash);
                (is_linked && blocks.last()?.get_height() >= first_height).then_some(blocks)
            };
            let query = HistoryQuery::Blocks { first_height, last_height };
            blocks.extend(self.fetch_reply(query, &sources, verify_reply).await?);
            let parent = blocks.last()?.parent_certificate.vote;
            (last_height, last_hash) = (parent.height, parent.block);
        }
        blocks.reverse();
        Some(blocks)
    }
}
