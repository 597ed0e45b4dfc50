//! Reads the chain and the shards from validators on other machines, as the last spare writer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout_at};
use wildgate_consensus::LightClient;
use wildgate_control::audit_lease::AuditLease;
use wildgate_control::{ControlClient, DataDir, KeyFile, NetworkDescriptor};
use wildgate_directives::NodeFaults;
use wildgate_shards::ShardFetcher;
use wildgate_transport::{EventReceiver, Transport, TransportEvent};
use wildgate_types::{
    Blob, Block, CommitProof, Committee, Height, Message, Peer, Progress, SyncInfo, ValidatorIndex,
};

use crate::export_checkpoint::get_auditor;
use crate::network_logs::{Head, NetworkLogs};
use crate::receipt_height::{PROOF_TIMEOUT, fetch_gateway_heights};
use crate::report::AuditError;

/// After this long, a validator that has not reported its height is left out of the comparison.
const HEAD_TIMEOUT: Duration = Duration::from_secs(5);
/// After this long without a new block, the next validator is asked.
const SEGMENT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_QUEUED_REPORT_COUNT: usize = 64;

pub struct RemoteLogs {
    lease: AuditLease,
    fetcher: ShardFetcher,
    /// From height 1.
    blocks: Vec<Block>,
    proof: Option<CommitProof>,
    heads: Vec<Head>,
    receipt_height: Height,
}

/// Asks each validator for its sync info when it connects, and routes the replies.
async fn route_events(
    mut events: EventReceiver,
    transport: Transport,
    fetcher: ShardFetcher,
    reports: mpsc::Sender<(ValidatorIndex, Progress)>,
) {
    while let Some(event) = events.recv().await {
        match event {
            TransportEvent::Connected(peer @ Peer::Validator(_)) => {
                transport.send(peer, &Message::ProgressRequest { first_height: Height(u64::MAX) });
            }
            TransportEvent::Message(peer, Message::ShardResponse { request_id, blocks }) => {
                fetcher.handle_response(peer, request_id, blocks);
            }
            // The receiver is dropped once the chain is complete.
            TransportEvent::Message(Peer::Validator(sender), Message::Progress(progress)) => {
                _ = reports.send((sender, progress)).await;
            }
            _ => {}
        }
    }
}

/// The highest commit that `sync_info` indicates; `None` if its certificate is invalid. That is half of a
/// commit proof, so the block can still be orphaned.
fn verify_head(committee: &Committee, validator: ValidatorIndex, sync_info: &SyncInfo) -> Option<Head> {
    let owner = Peer::Validator(validator);
    let commits = sync_info
        .list_certificates()
        .filter_map(|certificate| Some((certificate.vote.get_committed_height()?, certificate)));
    let Some((height, certificate)) = commits.max_by_key(|(height, _)| *height) else {
        return Some(Head { owner, height: Height(0), hash: committee.get_network_id() });
    };
    certificate.verify_quorum(committee).is_ok().then_some(Head {
        owner,
        height,
        hash: certificate.vote.parent,
    })
}

struct ChainDownload {
    committee: Arc<Committee>,
    transport: Transport,
    reports: mpsc::Receiver<(ValidatorIndex, Progress)>,
    /// The highest that a validator has reported. A receipt needs a quorum that holds its block's certificate.
    certified_height: Height,
}

impl ChainDownload {
    async fn receive_report(&mut self, deadline: Instant) -> Option<(ValidatorIndex, Progress)> {
        timeout_at(deadline, self.reports.recv()).await.ok()?
    }

    /// The heads of the honest validators that answer, in descending height order.
    async fn collect_heads(
        &mut self,
        hostile_validators: &[ValidatorIndex],
        notes: &mut Vec<String>,
    ) -> Vec<Head> {
        let honest =
            self.committee.list_validators().filter(|validator| !hostile_validators.contains(validator));
        let mut heads: BTreeMap<_, Option<Head>> = honest.map(|validator| (validator, None)).collect();
        let deadline = Instant::now() + HEAD_TIMEOUT;
        while heads.values().any(Option::is_none)
            && let Some((sender, progress)) = self.receive_report(deadline).await
        {
            if let Some(head @ None) = heads.get_mut(&sender) {
                *head = verify_head(&self.committee, sender, &progress.sync_info);
                self.certified_height =
                    self.certified_height.max(progress.sync_info.highest_certificate.vote.height);
            }
        }
        let silent = heads.iter().filter(|(_, head)| head.is_none());
        notes.extend(silent.map(|(validator, _)| format!("validator {validator} did not report its height")));
        let mut heads: Vec<_> = heads.into_values().flatten().collect();
        heads.sort_by_key(|head| std::cmp::Reverse(head.height));
        heads
    }

    /// Downloads committed blocks up to at least `receipt_height` and the highest of `heads`, from their owners in turn.
    async fn fetch_blocks(
        &mut self,
        heads: &[Head],
        receipt_height: Height,
    ) -> anyhow::Result<(Vec<Block>, Option<CommitProof>)> {
        let target = heads
            .first()
            .context("no honest validator answers; a network on several machines must be running")?
            .height
            .max(receipt_height);
        let proof_deadline = Instant::now() + PROOF_TIMEOUT;
        let (mut light_client, mut blocks, mut proof) =
            (LightClient::new(self.committee.clone()), Vec::new(), None);
        let (mut servers, mut failure_count) = (heads.iter().cycle(), 0);
        while let height = light_client.get_chain().get_height()
            && height < target
            && let Some(server) = servers.next()
        {
            anyhow::ensure!(
                failure_count <= heads.len() || Instant::now() < proof_deadline,
                "no validator serves the block at height {}",
                height.get_next()
            );
            let is_receiving = heads.iter().any(|head| self.transport.is_receiving(head.owner));
            failure_count = if is_receiving { 0 } else { failure_count + 1 };
            self.transport.send(server.owner, &Message::ProgressRequest { first_height: height.get_next() });
            let deadline = Instant::now() + SEGMENT_TIMEOUT;
            while let Some((_, Progress { committed, .. })) = self.receive_report(deadline).await {
                if let Some(segment) = committed
                    && let Ok(new_blocks @ [_, ..]) = light_client.apply_segment(&segment)
                {
                    blocks.extend_from_slice(new_blocks);
                    (proof, failure_count) = (Some(segment.proof), 0);
                    break;
                }
            }
        }
        Ok((blocks, proof))
    }

    /// Replaces each head that is not among `blocks` with the block that its owner proves at that height.
    async fn confirm_heads(
        &mut self,
        heads: Vec<Head>,
        blocks: &[Block],
        notes: &mut Vec<String>,
    ) -> Vec<Head> {
        let is_on_chain = |head: &Head| {
            head.height
                .to_usize()
                .checked_sub(1)
                .is_none_or(|index| blocks[index].compute_hash() == head.hash)
        };
        let (mut confirmed, unconfirmed): (Vec<_>, Vec<_>) = heads.into_iter().partition(is_on_chain);
        let mut heights: BTreeMap<_, _> = unconfirmed.iter().map(|head| (head.owner, head.height)).collect();
        for (&owner, &first_height) in &heights {
            self.transport.send(owner, &Message::ProgressRequest { first_height });
        }
        let mut deadline = Instant::now() + HEAD_TIMEOUT;
        while !heights.is_empty() {
            let Some((sender, progress)) = self.receive_report(deadline).await else {
                if !heights.keys().any(|&owner| self.transport.is_receiving(owner)) {
                    break;
                }
                deadline = Instant::now() + HEAD_TIMEOUT;
                continue;
            };
            let owner = Peer::Validator(sender);
            if let Some((&height, segment)) = heights.get(&owner).zip(progress.committed)
                && let Some(block) = segment.blocks.iter().find(|block| block.get_height() == height)
                && segment.verify_commit(&self.committee).is_ok()
            {
                heights.remove(&owner);
                confirmed.push(Head { owner, height, hash: block.compute_hash() });
            }
        }
        notes.extend(
            heights
                .iter()
                .map(|(owner, height)| format!("{owner} did not prove a commit at height {height}")),
        );
        confirmed
    }
}

impl RemoteLogs {
    pub fn fetch_chain(
        committee: &Arc<Committee>,
        data_dir: &DataDir,
        descriptor: &NetworkDescriptor,
        hostile_validators: &[ValidatorIndex],
        notes: &mut Vec<String>,
    ) -> Result<Self, AuditError> {
        let gateways = fetch_gateway_heights(data_dir.get_path(), descriptor)?;
        let identity = Peer::Producer(get_auditor(committee));
        let (keys, addresses) =
            (KeyFile::read_from(&data_dir.get_key_path(identity))?.keys, descriptor.build_address_book());
        let lease = AuditLease::new(ControlClient::new(descriptor)?)?;
        let (transport, events) = lease.run_exclusively(async {
            let faults = watch::Sender::new(NodeFaults::default()).subscribe();
            Transport::start(committee.clone(), identity, &keys, addresses, None, faults)
        })?;
        let fetcher = ShardFetcher::new(committee.clone(), transport.clone(), None);
        let (sender, reports) = mpsc::channel(MAX_QUEUED_REPORT_COUNT);
        let router = route_events(events, transport.clone(), fetcher.clone(), sender);
        lease.run_exclusively(async { drop(tokio::spawn(router)) });
        let mut download =
            ChainDownload { committee: committee.clone(), transport, reports, certified_height: Height(0) };
        let heads = lease.run_exclusively(download.collect_heads(hostile_validators, notes));
        let mut receipt_height = gateways.max_height;
        // A gateway's answer does not replace this check: a quorum elsewhere may have adopted that gateway.
        let unreported_count = committee.get_validator_count() - heads.len();
        if !heads.is_empty() && unreported_count >= committee.get_quorum() {
            let cause = format!("{unreported_count} validators are silent, recovering or hostile");
            return Err(anyhow!("cannot find the latest receipt: {cause}").into());
        }
        if !gateways.is_complete {
            receipt_height = receipt_height.max(download.certified_height);
        }
        let (blocks, proof) = lease.run_exclusively(download.fetch_blocks(&heads, receipt_height))?;
        let heads = lease.run_exclusively(download.confirm_heads(heads, &blocks, notes));
        Ok(Self { lease, fetcher, blocks, proof, heads, receipt_height })
    }
}

impl NetworkLogs for RemoteLogs {
    fn get_proof(&self) -> Option<CommitProof> {
        self.proof.clone()
    }

    fn read_block(&self, height: Height) -> Option<Block> {
        self.blocks.get(height.to_usize().checked_sub(1)?).cloned()
    }

    fn get_receipt_height(&self) -> Height {
        self.receipt_height
    }

    fn get_heads(&self) -> &[Head] {
        &self.heads
    }

    /// A shortage is no violation here, because the shards may be on validators that are down.
    fn restore_payloads(&self, blocks: &[Block]) -> Result<Vec<Blob>, AuditError> {
        let payloads = self.lease.run_exclusively(self.fetcher.fetch_payloads(blocks));
        Ok(payloads.map_err(|error| anyhow!("cannot fetch the records: {error}"))?.concat())
    }
}
