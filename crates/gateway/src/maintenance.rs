//! The background tasks that keep the local log on disk and complete, and the gateway's state published.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};
use wildgate_client::{ProducerPhase, WriteError};
use wildgate_directives::NodeFaults;
use wildgate_directory::ConfirmedBlock;
use wildgate_node::node_process::StorageDamage;
use wildgate_server::{Readiness, RetainedLog, Store};
use wildgate_types::{CommitProof, Height, History};

use crate::state::Gateway;

/// Each write has an fsync. No record depends on it, but an audit without the leader's log needs the last proofs.
const WRITE_INTERVAL: Duration = Duration::from_millis(250);
/// Each attempt replays the active file.
const REOPEN_INTERVAL: Duration = Duration::from_secs(2);
/// Writes are refused while the disk is this far behind.
const MAX_UNWRITTEN_PAYLOAD_BYTES: usize = 256 << 20;
/// The gateway exits if this many blocks wait for a failed disk: more than a day of an idle network.
const MAX_UNWRITTEN_BLOCK_COUNT: usize = 1 << 17;
const FETCH_INTERVAL: Duration = Duration::from_millis(500);
const TAIL_HEIGHT_COUNT: u64 = 128;
/// The gateways after these fetch payloads only for their readers. Each copy costs a request
/// to a quarter of the validators and a full verification, so 60 of them would take the cores from ordering.
pub(crate) const FULL_COPY_COUNT: u16 = 2;
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

/// `None` unless the disk is so far behind that writes are refused.
fn describe_lag(gateway: &Gateway) -> Option<String> {
    let byte_count = gateway.log.measure_unwritten().payload_bytes;
    (byte_count > MAX_UNWRITTEN_PAYLOAD_BYTES)
        .then(|| format!("{byte_count} committed bytes wait for its disk"))
}

/// Writes verified commits to the disk, and refuses new writes while that fails.
pub(crate) async fn write_log(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    loop {
        let log = gateway.log.clone();
        let mut write = spawn_blocking(move || {
            if let Some(damage) = log.get_reader().and_then(|reader| reader.find_new_damage()) {
                anyhow::bail!(StorageDamage(damage.to_string()));
            }
            log.reopen_failed_writer()?;
            log.write_records(&[])?;
            anyhow::Ok(log.fsync_file()?)
        });
        // Commits continue while a write or an fsync blocks.
        let result = loop {
            if let Ok(result) = timeout(WRITE_INTERVAL, &mut write).await {
                break result?;
            } else if let Some(lag) = describe_lag(&gateway) {
                gateway.set_store_error(Store::Log, Some(lag));
            }
        };
        let Err(error) = result else {
            gateway.set_store_error(Store::Log, describe_lag(&gateway));
            sleep(WRITE_INTERVAL).await;
            continue;
        };
        if error.is::<StorageDamage>()
            || gateway.log.measure_unwritten().block_count > MAX_UNWRITTEN_BLOCK_COUNT
        {
            return Err(error);
        }
        tracing::error!("writes are refused: {error:#}");
        gateway.set_store_error(Store::Log, Some(format!("{error:#}")));
        sleep(REOPEN_INTERVAL).await;
    }
}

/// Returns after SIGTERM, with which the network stops. Without that write, only the leader's log may have the proof
/// behind the last receipts.
pub(crate) async fn write_log_on_sigterm(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    signal(SignalKind::terminate())?.recv().await;
    gateway.log.reopen_failed_writer()?;
    gateway.log.write_records(&[])?;
    Ok(gateway.log.get_reader().map_or(Ok(()), |reader| reader.fsync_sealed_data())?)
}

/// Fetches the batches of other producers, and any that the log has lost: in the last `TAIL_HEIGHT_COUNT` heights if
/// `is_tail`, and otherwise below them.
pub(crate) async fn fetch_missing_payloads(gateway: Arc<Gateway>, is_tail: bool) {
    loop {
        sleep(FETCH_INTERVAL).await;
        let is_needed = gateway.producer.0 < FULL_COPY_COUNT || gateway.payloads.has_recent_reader();
        // Until the gateway is ready, the indexer fetches what it needs first.
        let is_ready = *gateway.chain_index.read_readiness() == Readiness::Ready;
        let tail_start = gateway.chain_index.get_committed_height().0.saturating_sub(TAIL_HEIGHT_COUNT) + 1;
        let shard_height = gateway.chain_index.read_retained().retention.first_shard_height;
        let fetch_payloads = async || match is_tail {
            true => gateway.payloads.fetch_tail(Height(tail_start).max(shard_height)).await,
            false => {
                gateway.payloads.fetch_missing(shard_height, |block| block.get_height().0 < tail_start).await
            }
        };
        if is_needed
            && is_ready
            && let Err(error) = fetch_payloads().await
        {
            tracing::warn!("the local log is incomplete: {error:#}");
        }
    }
}

pub(crate) fn update_retained(gateway: &Gateway, faults: &NodeFaults) {
    let kept_draws = faults.kept_draws.as_slice().into();
    gateway.chain_index.set_retained(RetainedLog { retention: faults.retention, kept_draws });
}

pub(crate) async fn follow_retention(gateway: Arc<Gateway>, mut faults: watch::Receiver<NodeFaults>) {
    while faults.changed().await.is_ok() {
        update_retained(&gateway, &faults.borrow());
    }
}

pub(crate) async fn publish_reports(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    loop {
        gateway.publish_report();
        sleep(REPORT_INTERVAL).await;
    }
}

/// Tells the supervisor of each commit with records, so that an audit notices if the validators lose it.
pub(crate) async fn publish_confirmations(
    gateway: Arc<Gateway>,
    confirmed: watch::Sender<ConfirmedBlock>,
    data_dir: std::path::PathBuf,
) -> anyhow::Result<()> {
    // Until the fence extends the stored log, that may be from a copy of the network.
    gateway.client.watch_status().wait_for(|status| status.phase != ProducerPhase::Fencing).await?;
    if let Err(error) = wildgate_directory::receipt_file::record_boot(&data_dir) {
        tracing::warn!("{error:#}");
    }
    let mut commits = gateway.chain_index.watch_commits();
    loop {
        let has_new_records = gateway.chain_index.get_record_count() > confirmed.borrow().record_count;
        if has_new_records && let Some(CommitProof { child, .. }) = gateway.get_latest_proof() {
            let height = Height(child.get_height().0 - 1);
            confirmed.send_replace(ConfirmedBlock {
                height,
                hash: child.get_parent(),
                record_count: child.first_position.0,
            });
        }
        commits.changed().await?;
    }
}

/// A superseded gateway no longer follows the chain, so it must not answer reads from its copy.
pub(crate) async fn stop_reads_when_superseded(gateway: Arc<Gateway>) -> anyhow::Result<()> {
    let mut status = gateway.client.watch_status();
    loop {
        if let ProducerPhase::Superseded { generation } = status.borrow_and_update().phase {
            let cause = WriteError::Superseded { generation }.to_string();
            tracing::error!("{cause}");
            gateway.chain_index.set_readiness(Readiness::Superseded(cause));
            gateway.publish_report();
            break;
        }
        status.changed().await.context("the client has stopped")?;
    }
    std::future::pending().await
}
