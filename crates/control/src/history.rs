//! `history.json`: what one machine must remember across launches.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use serde::{Deserialize, Serialize};
use wildgate_directory::ConfirmedBlock;
use wildgate_directory::data_dir::{DataDir, OWNER_FILE_NAME, read_json_up_to_version, remove_file};
use wildgate_directory::file_copies::write_json_with_copy;
use wildgate_directory::receipt_file::RECEIPT_FILE_NAME;
use wildgate_plan::PersistentFaultState;
use wildgate_scenario::fault::Disk;
use wildgate_types::{Peer, Rank, Round};

use crate::descriptor::NetworkDescriptor;
use crate::directory_marker::DirectoryMarker;
use crate::legacy_liveness::UnfinishedLaunch;
use crate::snapshot::RestoreSummary;

/// A supervisor stores this version before it starts a node. Earlier releases read only lower ones, and so refuse the
/// directory before they can misread or truncate a node's files. Raise it with every change of what nodes store.
const HISTORY_FORMAT_VERSION: u32 = 4;

/// Returns the `confirmed_blocks` of the machine that is asked, and the blocks in its gateways' `receipt.bin`.
pub const CONFIRMATIONS_PATH: &str = "/v1/machine/confirmations";

/// A random number that distinguishes a machine from a replacement with a fresh copy of its directory.
pub type Incarnation = u64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MachineHistory {
    pub format_version: u32,
    pub was_ready: bool,
    /// Whether a ready node of this machine has reported a commit.
    #[serde(default)]
    pub has_committed: bool,
    pub incarnation: Incarnation,
    /// Whether an earlier incarnation of this machine may have run; `None` until that is known.
    pub is_replacement: Option<bool>,
    /// Whether the rendezvous has reported an earlier incarnation. The machines that knew it may be replaced too.
    #[serde(default)]
    pub has_predecessor: bool,
    /// The first incarnation of each machine, as a release up to 0.4.0 has recorded it. The first plan takes them over.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub first_incarnations: BTreeMap<usize, Incarnation>,
    /// Written before a node's process starts.
    pub started_nodes: BTreeSet<Peer>,
    pub lasting: PersistentFaultState,
    /// The last confirmed block of each gateway process that has ended. The chain must contain them all.
    #[serde(default)]
    pub confirmed_blocks: BTreeSet<ConfirmedBlock>,
    /// Whether a validator has fsynced the commit proof behind every receipt. Releases up to 0.3.0 did not wait for
    /// that, so in their networks it holds once a gateway of a later one has been ready.
    #[serde(default)]
    pub has_durable_proofs: bool,
    /// Set from a launch until the clean stop of a network that has become ready.
    #[serde(default)]
    pub lacks_clean_stop: bool,
    /// The validators and gateways that had no log at the stop, until the next launch.
    #[serde(default)]
    pub empty_nodes: BTreeSet<Peer>,
    /// That of the last launch or stop. Releases up to 0.4.0 stored none.
    #[serde(default)]
    pub marker: Option<DirectoryMarker>,
    /// Whether this is a copy of a machine's directory whose logs have yet to be compared with those of the other machines.
    #[serde(default)]
    pub awaits_confirmations: bool,
    /// The validators that count as wiped or rolled back until they have caught up and vote, as after a replacement of this machine.
    #[serde(default)]
    pub unproven_validators: BTreeMap<u16, Disk>,
    /// Random for each launch.
    #[serde(default)]
    pub launch_id: Option<u64>,
    /// The last used `launch_id` before it, unless this machine alone may have been restored since.
    #[serde(default)]
    pub previous_launch_id: Option<u64>,
    /// This is the first launch after `--from` or an upgrade, so no operator's file is older than those of the others.
    #[serde(default)]
    pub has_common_origin: bool,
    /// Set from a launch until the machine is admitted. No operator runs meanwhile.
    #[serde(default)]
    pub is_launch_id_unused: bool,
    /// Set from the first launch of a copy or a replacement until the network is ready.
    #[serde(default)]
    pub needs_round_jump: bool,
    /// Selects the target of that jump instead of the plan's `round_seed`.
    #[serde(default)]
    pub round_jump_seed: Option<u64>,
    /// On one of several machines, each validator's last vote at the stop, until the next launch.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub last_votes: BTreeMap<u16, Rank>,
    /// The future rounds that this machine's draws named at an upgrade from 0.3.0 or earlier, for another machine's operator.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub drawn_rounds: BTreeSet<Round>,
    /// Whether this machine has that operator, and has yet to fetch them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub awaits_drawn_rounds: bool,
    /// The result of `--from`, until a launch has reported it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unreported_restore: Option<RestoreSummary>,
}

impl MachineHistory {
    pub fn new() -> Self {
        Self {
            format_version: HISTORY_FORMAT_VERSION,
            incarnation: rand::random(),
            has_durable_proofs: true,
            ..Self::default()
        }
    }

    /// A launch that ended before any commit may have started nodes that stored nothing. They start as new
    /// ones; a validator that finds a voting state keeps it.
    pub fn forget_interrupted_launch(&mut self) {
        if !self.was_ready && !self.has_committed {
            self.started_nodes.clear();
        }
    }

    /// Whether a backup of the stopped network has no log of `node`, because it was wiped or has never run.
    pub fn was_node_empty(&self, node: Peer) -> bool {
        let has_run = (self.was_ready || self.has_committed) && !self.started_nodes.is_empty();
        self.empty_nodes.contains(&node) || (has_run && !self.started_nodes.contains(&node))
    }

    /// Whether `data_dir`, from which this was read, is known to be a copy or a restored backup.
    pub fn is_copy(&self, data_dir: &DataDir) -> Result<bool> {
        Ok(self.marker.is_some() && self.may_be_copy(data_dir)?)
    }

    pub fn may_be_copy(&self, data_dir: &DataDir) -> Result<bool> {
        self.marker.as_ref().map_or(Ok(true), |marker| Ok(!marker.is_original(data_dir)?))
    }

    /// Whether `data_dir` is a copy of a network that was running or killed.
    pub fn is_unclean_copy(&self, data_dir: &DataDir) -> Result<bool> {
        if self.marker.is_none() {
            return Ok(UnfinishedLaunch::read_from(data_dir).is_some_and(|launch| launch.is_copy(data_dir))
                && NetworkDescriptor::read_from(data_dir.get_path())
                    .is_ok_and(|file| file.has_local_supervisor()));
        }
        Ok(self.lacks_clean_stop && self.is_copy(data_dir)?)
    }

    /// The names in `confirmed-blocks/` of the launch that wrote this history.
    pub fn list_launch_confirmations(&self, data_dir: &DataDir) -> Result<Vec<ConfirmedBlock>> {
        self.marker.as_ref().map_or(Ok(Vec::new()), |marker| marker.list_confirmed_blocks(data_dir))
    }

    /// Stores the history with a new marker, and with the confirmations of the previous one.
    pub fn renew_marker(&mut self, data_dir: &DataDir, gateway_count: u16) -> Result<()> {
        self.list_launch_confirmations(data_dir)?
            .into_iter()
            .for_each(|block| self.record_confirmation(block));
        let marker = self.marker.insert(DirectoryMarker::create_marker(data_dir, gateway_count)?).clone();
        self.write_to(data_dir)?;
        marker.remove_other_markers(data_dir)
    }

    pub fn record_confirmation(&mut self, block: ConfirmedBlock) {
        const MAX_CONFIRMED_BLOCK_COUNT: usize = 256;
        self.confirmed_blocks.insert(block);
        if self.confirmed_blocks.len() > MAX_CONFIRMED_BLOCK_COUNT {
            self.confirmed_blocks.pop_first();
        }
    }

    pub fn read_from(data_dir: &DataDir) -> Result<Self> {
        let mut history: Self =
            read_json_up_to_version(&data_dir.get_history_path(), HISTORY_FORMAT_VERSION)?;
        history.lasting.import_reservations();
        // Releases up to 0.3.0 show a clean stop only in the descriptor, and that of 0.1.0 stored no confirmations.
        if history.format_version == 1 && history.was_ready {
            let is_stopped = NetworkDescriptor::read_from(data_dir.get_path())
                .is_ok_and(|descriptor| descriptor.supervisor_pid.is_none());
            history.lacks_clean_stop = !is_stopped || history.confirmed_blocks.is_empty();
        }
        Ok(Self { format_version: HISTORY_FORMAT_VERSION, ..history })
    }

    /// Releases up to 0.3.0 wrote no file that describes a log. So if one of them wrote the history in `data_dir`, such
    /// files remain from before a backup was restored over the directory, and describe other logs.
    pub fn has_stale_files(data_dir: &DataDir) -> Result<bool> {
        let history: Self = read_json_up_to_version(&data_dir.get_history_path(), HISTORY_FORMAT_VERSION)?;
        Ok(history.format_version == 1)
    }

    pub fn remove_stale_files(data_dir: &DataDir) -> Result<()> {
        if Self::has_stale_files(data_dir)? {
            for node in Self::read_from(data_dir)?.started_nodes {
                for name in [OWNER_FILE_NAME, RECEIPT_FILE_NAME] {
                    remove_file(&data_dir.get_node_dir(node).join(name))?;
                }
            }
        }
        Ok(())
    }

    pub fn write_to(&self, data_dir: &DataDir) -> Result<()> {
        write_json_with_copy(data_dir, &data_dir.get_history_path(), self)
    }
}
