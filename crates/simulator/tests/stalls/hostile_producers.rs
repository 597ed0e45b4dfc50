//! A producer ends each view as soon as a quorum has answered its probe. These runs have no CPU model.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use wildgate_simulator::{Cluster, DiskFault};
use wildgate_types::*;

use crate::load::MILLISECOND;
use crate::measurement::check_seeds;
use crate::messages::*;
use crate::restarted_producers::start_two_producers;
use crate::support::*;

const HOSTILE_INDEX: usize = 1;

#[derive(Clone, Copy, Debug)]
struct Attack {
    probe_interval: Duration,
    /// Between validators.
    link_delay: Duration,
    min_view_duration_ms: u32,
    /// `None` stands for the block interval.
    base_timeout_us: Option<u32>,
    sends_certificates: bool,
}

const DEFAULT_ATTACK: Attack = Attack {
    probe_interval: Duration::from_millis(50),
    link_delay: Duration::from_millis(50),
    min_view_duration_ms: 0,
    base_timeout_us: None,
    sends_certificates: true,
};

/// The hostile producer forms a timeout certificate from each probe that a quorum signs.
/// Requires a receipt for the other producer in each of three periods of 30 s.
fn check_hostile_producer(mut cluster: Cluster, attack: Attack) {
    let (committee, endpoint) =
        (cluster.get_committee().clone(), cluster.get_producer_endpoint(HOSTILE_INDEX));
    let recipients: Vec<Peer> = committee.list_validators().map(Peer::from).collect();
    (0..recipients.len()).for_each(|validator| {
        (0..recipients.len()).for_each(|peer| cluster.set_link_delay(validator, peer, attack.link_delay))
    });
    let shares_by_view = Rc::new(RefCell::new(BTreeMap::<View, Shares>::new()));
    let received_shares = shares_by_view.clone();
    cluster.set_filter(move |sender, _, message| match (sender, message) {
        (
            Peer::Validator(signer),
            &Message::ProbeReply { probe_id: INJECTED_PROBE_ID, view, signature, .. },
        ) => {
            received_shares
                .borrow_mut()
                .entry(view)
                .or_default()
                .extend(signature.map(|share| (signer, share)));
            false
        }
        // The hostile producer's own code would cooperate, and get receipts.
        (Peer::Producer(producer), Message::Probe(probe)) if producer.to_usize() == HOSTILE_INDEX => {
            probe.probe_id == INJECTED_PROBE_ID
        }
        (Peer::Producer(producer), Message::Batch(_) | Message::ForwardedBatch(_)) => {
            producer.to_usize() != HOSTILE_INDEX
        }
        _ => true,
    });
    let probe = Message::Probe(Probe {
        probe_id: INJECTED_PROBE_ID,
        base_timeout_us: attack
            .base_timeout_us
            .unwrap_or(cluster.get_config().tuning.block_interval.as_micros() as u32),
        min_view_duration_ms: attack.min_view_duration_ms,
        view: View::default(),
        sync_info: SyncInfo::create_genesis(&committee),
    });
    let mut certificate_count = 0;
    let receipt_counts = [SECOND, 30 * SECOND, 30 * SECOND, 30 * SECOND].map(|duration| {
        let end_time = cluster.get_time() + duration;
        while cluster.get_time() < end_time {
            cluster.send_message(endpoint, &recipients, probe.clone());
            cluster.run_for(attack.probe_interval);
            for (view, shares) in shares_by_view.take() {
                if shares.len() >= committee.get_quorum() {
                    certificate_count += 1;
                    let sync_info =
                        build_sync_info(&committee, aggregate_timeouts(&committee, view, &shares, &[]));
                    if attack.sends_certificates {
                        cluster.send_message(endpoint, &recipients, Message::SyncInfo(sync_info));
                    }
                }
            }
        }
        cluster.get_receipts().len()
    });
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
    assert!(certificate_count > 0, "no quorum answered a probe");
    assert!(
        receipt_counts.is_sorted_by(|first, second| first < second),
        "no receipt in 30 s with {certificate_count} timeout certificates: {attack:?}, {receipt_counts:?}"
    );
}

#[test]
fn producer_that_only_probes_does_not_stop_commits() {
    check_hostile_producer(start_two_producers(1, 4), Attack { sends_certificates: false, ..DEFAULT_ATTACK });
}

#[test]
fn writer_that_ends_every_view_does_not_stop_commits() {
    for (interval_ms, delay_ms) in [(5, 5), (5, 50), (50, 50), (20, 200), (150, 200), (400, 400), (50, 600)] {
        let (probe_interval, link_delay) = (interval_ms * MILLISECOND, delay_ms * MILLISECOND);
        check_seeds(4, |seed| {
            let cluster = start_two_producers(seed, 4 + 3 * (seed as usize % 2));
            check_hostile_producer(cluster, Attack { probe_interval, link_delay, ..DEFAULT_ATTACK });
        });
    }
}

/// Neither producer gets a timeout then, so the validators replace the crashed leader by themselves.
#[test]
fn writer_that_requires_endless_views_does_not_stop_commits() {
    check_seeds(4, |seed| {
        let mut cluster = start_two_producers(seed, 7);
        cluster.crash_validator(get_leader(&cluster).to_usize(), DiskFault::Keep);
        check_hostile_producer(cluster, Attack { min_view_duration_ms: u32::MAX, ..DEFAULT_ATTACK });
    });
}

/// The base timeout of 71 minutes also postpones the validators' own timeouts.
#[test]
fn writer_that_requires_endless_views_and_timeouts_does_not_stop_commits() {
    check_seeds(4, |seed| {
        let mut cluster = start_two_producers(seed, 7);
        cluster.crash_validator(get_leader(&cluster).to_usize(), DiskFault::Keep);
        let (min_view_duration_ms, base_timeout_us) = (u32::MAX, Some(u32::MAX));
        let attack =
            Attack { min_view_duration_ms, base_timeout_us, sends_certificates: false, ..DEFAULT_ATTACK };
        check_hostile_producer(cluster, attack);
    });
}

/// The other producer's receipts in each period of 30 s, from 5 s after the first notice of 49 days on.
fn count_receipts_beside_endless_transfer(period_count: usize) -> Vec<usize> {
    let mut cluster = start_two_producers(1, 4);
    let recipients: Vec<Peer> = cluster.get_committee().list_validators().map(Peer::from).collect();
    let endpoint = cluster.get_producer_endpoint(HOSTILE_INDEX);
    cluster.set_filter(|sender, _, message| {
        sender != ProducerId(HOSTILE_INDEX as _).into()
            || matches!(message, Message::TransferNotice { timeout_ms: u32::MAX })
    });
    let mut count_receipts = |duration_s| {
        let first_count = cluster.get_receipts().len();
        for _ in 0..duration_s {
            cluster.send_message(endpoint, &recipients, Message::TransferNotice { timeout_ms: u32::MAX });
            cluster.run_for(SECOND);
        }
        cluster.get_receipts().len() - first_count
    };
    count_receipts(5);
    (0..period_count).map(|_| count_receipts(30)).collect()
}

#[test]
fn writer_that_announces_an_endless_transfer_does_not_stop_commits() {
    let receipt_counts = count_receipts_beside_endless_transfer(10);
    assert!(!receipt_counts.contains(&0), "no receipt in 30 s: {receipt_counts:?}");
}

/// A known issue: the limit of a `TransferNotice` grows for as long as its producer repeats it.
#[test]
#[should_panic(expected = "no receipt in 30 s")]
fn writer_that_announces_an_endless_transfer_for_hours_does_not_slow_commits_further() {
    let receipt_counts = count_receipts_beside_endless_transfer(240);
    assert!(!receipt_counts.contains(&0), "no receipt in 30 s: {receipt_counts:?}");
}
