//! What the pages say about hostile behaviors.

use std::collections::BTreeMap;

use wildgate_control::NodeState;
use wildgate_types::Behavior;

/// How often the validator acted on each behavior that it has had.
pub(crate) fn count_actions(validator: &NodeState) -> BTreeMap<Behavior, u64> {
    let get_count = |behavior: &Behavior| {
        (*behavior, validator.report.counters.get(&format!("behavior.{behavior}")).copied().unwrap_or(0))
    };
    validator.past_behaviors.iter().map(get_count).collect()
}

/// The variants of `Behavior` have the details.
pub(crate) fn describe_behavior(behavior: Behavior) -> &'static str {
    match behavior {
        Behavior::Silent => "Sends nothing, but keeps its connections open.",
        Behavior::StallLeader => "Votes, but proposes no block as the leader.",
        Behavior::SlowLeader => "Holds each block until just before it would be deposed.",
        Behavior::Censor => "Leaves the app's records out of its blocks.",
        Behavior::Equivocate => "Sends conflicting blocks and votes to different validators.",
        Behavior::DiscardParent => "Tries to orphan the latest certified block.",
        Behavior::WithholdData => "Sends shards to a bare quorum, and refuses or corrupts reads of its own.",
        Behavior::WithholdCertificate => "Hides the certificate that would commit its blocks.",
        Behavior::InvalidSignatures => "Signs its votes wrongly, and forges certificates.",
        Behavior::TimeoutFlood => "Keeps asking for every leader to be deposed.",
        Behavior::OmitBeacon => "Leaves beacon values out of its blocks.",
        Behavior::ForgeBeacon => "Proposes false beacon values.",
        Behavior::ForgeRecords => "Proposes invented, altered and replayed records.",
        Behavior::ForgeCheckpoints => "Gives wiped nodes an altered checkpoint and altered old blocks.",
        Behavior::FaultyRelay => "Drops, corrupts and replays what it relays, and withholds some votes.",
        Behavior::LieToClients => "Reports false commits, and lies to clients that ask it directly.",
        Behavior::HideBlock => "Certifies a block that honest leaders lack, and reveals it to depose them.",
        Behavior::SplitViews => "Hides the end of its turn from half of the validators.",
        Behavior::RaiseDeadlines => "Keeps the validators busy to get later deadlines, and uses them up.",
        Behavior::GrindSchedule => {
            "Chooses beacon values and paces its blocks so that a colluder leads next."
        }
        Behavior::FloodCertificates => "Sends valid but redundant messages that are costly to check.",
    }
}
