//! Stores the writers' clock readings, so that a writer's loss does not let a leader choose whether a draw is late.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;
use wildgate_beacon::StoredReadings;
use wildgate_node::data_dir::write_json_durably;
use wildgate_transport::Transport;
use wildgate_types::limits::MAX_READING_COUNT;
use wildgate_types::{
    Digest, EarlyRound, Height, Message, Peer, ProducerId, PublishedRound, ReadingList, Round, SignedReading,
};

use crate::state_file::read_state_file;

const FORMAT_VERSION: u32 = 2;
/// Bounds the fsyncs under a stream of draws, each of which has 2 s until its round.
const WRITE_INTERVAL: Duration = Duration::from_millis(500);
/// A further list is dropped, and its writer sends it again.
pub(crate) const MAX_QUEUED_LIST_COUNT: usize = 1_024;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadingFile {
    format_version: u32,
    network_id: Digest,
    /// By the writer of the draws.
    readings: BTreeMap<u16, Vec<SignedReading>>,
}

pub(crate) struct ReadingStore {
    path: PathBuf,
    network_id: Digest,
    sets: BTreeMap<ProducerId, StoredReadings>,
    has_unsaved_reading: bool,
}

impl ReadingStore {
    /// Starts empty if the file is absent, damaged or of another network: the other operators have the readings too.
    pub fn open(path: PathBuf, network_id: Digest) -> anyhow::Result<Self> {
        let file = read_state_file::<ReadingFile>(&path, FORMAT_VERSION)?
            .filter(|file| file.network_id == network_id);
        let mut sets = BTreeMap::<_, StoredReadings>::new();
        for (producer, readings) in file.into_iter().flat_map(|file| file.readings) {
            let set = sets.entry(ProducerId(producer)).or_default();
            readings.into_iter().for_each(|reading| _ = set.insert_reading(reading));
        }
        Ok(Self { path, network_id, sets, has_unsaved_reading: false })
    }

    /// `list` must be from a writer's connection. Writers are trusted, so its signatures are not checked.
    fn insert_list(&mut self, list: ReadingList) {
        let set = self.sets.entry(list.producer).or_default();
        set.remove_covered(list.covered_height);
        for reading in list.readings {
            self.has_unsaved_reading |= set.insert_reading(reading);
        }
    }

    async fn write_file(&mut self) -> anyhow::Result<()> {
        let readings = self.sets.iter().map(|(producer, set)| (producer.0, set.list_readings())).collect();
        let file = ReadingFile { format_version: FORMAT_VERSION, network_id: self.network_id, readings };
        let path = self.path.clone();
        tokio::task::spawn_blocking(move || write_json_durably(&path, &file)).await??;
        self.has_unsaved_reading = false;
        Ok(())
    }

    /// Answers each list with all readings on that writer's draws, once they are durable.
    pub async fn serve_writers(
        mut self,
        mut lists: mpsc::Receiver<(Peer, ReadingList)>,
        transport: Transport,
        get_published_round: impl Fn() -> Option<PublishedRound>,
        list_drift_rounds: impl Fn() -> Vec<EarlyRound>,
        list_early_rounds: impl Fn(Round) -> Vec<EarlyRound>,
    ) {
        let mut requests = Vec::new();
        while lists.recv_many(&mut requests, MAX_QUEUED_LIST_COUNT).await > 0 {
            let mut recipients = BTreeMap::new();
            for (sender, list) in requests.drain(..) {
                let request_id = recipients.entry((sender, list.producer)).or_default();
                *request_id = list.request_id.or(*request_id);
                self.insert_list(list);
            }
            let needs_write = self.has_unsaved_reading;
            if needs_write && let Err(error) = self.write_file().await {
                tracing::warn!("cannot store the writers' readings: {error:#}");
                recipients.clear();
            }
            let (published_round, drift_rounds) = (get_published_round(), list_drift_rounds());
            for ((recipient, producer), request_id) in recipients {
                let mut readings = self.sets[&producer].list_readings();
                readings.truncate(MAX_READING_COUNT);
                let min_round = readings.iter().map(|reading| reading.clock.round).min();
                let early_rounds = min_round.map(&list_early_rounds).unwrap_or_default();
                let list = ReadingList {
                    producer,
                    covered_height: Height(0),
                    readings,
                    published_round,
                    early_rounds,
                    drift_rounds: drift_rounds.clone(),
                    request_id,
                };
                transport.send(recipient, &Message::Readings(list));
            }
            if needs_write {
                tokio::time::sleep(WRITE_INTERVAL).await;
            }
        }
    }
}
