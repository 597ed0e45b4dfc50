//! One behavior per module.

mod censor;
mod discard_parent;
mod equivocate;
mod faulty_relay;
mod flood_certificates;
mod forge_beacon;
mod forge_checkpoints;
mod forge_records;
mod grind_schedule;
mod hide_block;
mod invalid_signatures;
mod lie_to_clients;
mod omit_beacon;
mod raise_deadlines;
mod silent;
mod slow_leader;
mod split_views;
mod stall_leader;
mod timeout_flood;
mod withhold_certificate;
mod withhold_data;

pub use forge_checkpoints::HistoryForger;
pub use lie_to_clients::ResponseForger;
use wildgate_types::Behavior;
pub(crate) use withhold_data::withhold_shards;

use crate::attack::Attack;

pub(crate) fn create_attack(behavior: Behavior) -> Box<dyn Attack> {
    match behavior {
        Behavior::Silent => Box::new(silent::Silent),
        Behavior::StallLeader => Box::new(stall_leader::StallLeader),
        Behavior::SlowLeader => Box::<slow_leader::SlowLeader>::default(),
        Behavior::Censor => Box::new(censor::Censor),
        Behavior::Equivocate => Box::<equivocate::Equivocate>::default(),
        Behavior::DiscardParent => Box::<discard_parent::DiscardParent>::default(),
        Behavior::WithholdData => Box::<withhold_data::WithholdData>::default(),
        Behavior::WithholdCertificate => Box::<withhold_certificate::WithholdCertificate>::default(),
        Behavior::InvalidSignatures => Box::<invalid_signatures::InvalidSignatures>::default(),
        Behavior::TimeoutFlood => Box::<timeout_flood::TimeoutFlood>::default(),
        Behavior::OmitBeacon => Box::new(omit_beacon::OmitBeacon),
        Behavior::ForgeBeacon => Box::<forge_beacon::ForgeBeacon>::default(),
        Behavior::ForgeCheckpoints => Box::new(forge_checkpoints::ForgeCheckpoints),
        Behavior::ForgeRecords => Box::<forge_records::ForgeRecords>::default(),
        Behavior::LieToClients => Box::new(lie_to_clients::LieToClients),
        Behavior::HideBlock => Box::<hide_block::HideBlock>::default(),
        Behavior::SplitViews => Box::<split_views::SplitViews>::default(),
        Behavior::RaiseDeadlines => Box::<raise_deadlines::RaiseDeadlines>::default(),
        Behavior::FaultyRelay => Box::<faulty_relay::FaultyRelay>::default(),
        Behavior::GrindSchedule => Box::<grind_schedule::GrindSchedule>::default(),
        Behavior::FloodCertificates => Box::<flood_certificates::FloodCertificates>::default(),
    }
}
