//! Restores the gateway's chain from its log, or from the validators' checkpoint if that log is empty or too old.

use std::net::TcpListener;
use std::sync::Arc;

use tokio::sync::watch;
use wildgate_checkpoint::{
    HistoryFetcher, JoinState, RestoredChain, compute_floors, fetch_checkpoint, measure_extent,
};
use wildgate_directives::NodeFaults;
use wildgate_node::NodeConfig;
use wildgate_server::refuse_requests_during;
use wildgate_storage::LogReader;
use wildgate_transport::{Transport, TransportEvent};
use wildgate_types::{Committee, Message, Retention};

use crate::local_log::LocalLog;

pub(crate) async fn restore_log(
    config: &NodeConfig,
    committee: &Arc<Committee>,
    retention: Retention,
    listener: &TcpListener,
) -> anyhow::Result<(LocalLog, RestoredChain)> {
    let open_log = || LocalLog::open(&config.data_dir, committee, config.is_launch_complete);
    let (mut log, mut chain) = open_log()?;
    if !config.is_first_start
        && let Some(reader) =
            log.get_reader().filter(|reader| measure_extent(reader, retention).needs_checkpoint())
        && let join = join_network(config, committee, &reader, retention)
        && let Some(state) = refuse_requests_during(join, listener, &config.http_access).await??
    {
        state.install_in(
            log.into_writer().expect("a log that has a reader has had no failed write"),
            config.identity,
        );
        (log, chain) = open_log()?;
    }
    if let Some(reader) = log.get_reader() {
        reader.apply_floors(compute_floors(retention))?;
    }
    Ok((log, chain))
}

/// The client starts from a chain, so this has connections of its own.
async fn join_network(
    config: &NodeConfig,
    committee: &Arc<Committee>,
    log: &LogReader,
    retention: Retention,
) -> anyhow::Result<Option<JoinState>> {
    let (addresses, faults) = (config.addresses.clone(), watch::channel(NodeFaults::default()).1);
    let (transport, mut events) =
        Transport::start(committee.clone(), config.identity, &config.keys, addresses, None, faults)?;
    let fetcher = HistoryFetcher::new(committee.clone(), config.identity, transport.clone());
    let mut state = std::pin::pin!(fetch_checkpoint(&fetcher, log, retention));
    loop {
        tokio::select! {
            state = &mut state => {
                transport.shut_down();
                return Ok(state);
            }
            Some(event) = events.recv() => {
                if let TransportEvent::Message(sender, Message::HistoryResponse { request_id, reply }) = event {
                    fetcher.handle_response(sender, request_id, reply);
                }
            }
        }
    }
}
