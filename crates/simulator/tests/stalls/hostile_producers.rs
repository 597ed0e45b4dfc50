//! A producer ends each view as soon as a quorum has answered its probe. These runs have no CPU model.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use wildgate_types::*;

use crate::load::MILLISECOND;
use crate::messages::*;
use crate::restarted_producers::start_two_producers;
use crate::support::*;

const HOSTILE_INDEX: usize = 1;

/// The hostile producer forms a timeout certificate from each probe, and sends it if `sends_certificates`.
/// Requires a receipt for the other producer.
fn check_hostile_producer(sends_certificates: bool) {
    let mut cluster = start_two_producers(1, 4);
    let (committee, endpoint) =
        (cluster.get_committee().clone(), cluster.get_producer_endpoint(HOSTILE_INDEX));
    let recipients: Vec<Peer> = committee.list_validators().map(Peer::from).collect();
    (0..recipients.len()).for_each(|validator| {
        (0..recipients.len()).for_each(|peer| cluster.set_link_delay(validator, peer, 50 * MILLISECOND))
    });
    let shares_by_view = Rc::new(RefCell::new(BTreeMap::<View, Shares>::new()));
    let received_shares = shares_by_view.clone();
    cluster.set_filter(move |sender, _, message| match (sender, message) {
        (
            Peer::Validator(signer),
            &Message::ProbeReply { probe_id: INJECTED_PROBE_ID, view, signature, .. },
        ) => {
            received_shares.borrow_mut().entry(view).or_default().insert(signer, signature);
            false
        }
        _ => true,
    });
    let probe = Message::Probe(Probe {
        probe_id: INJECTED_PROBE_ID,
        base_timeout_us: cluster.get_config().tuning.block_interval.as_micros() as u32,
        view: View::default(),
        sync_info: SyncInfo::create_genesis(&committee),
    });
    let mut certificate_count = 0;
    let [first_height, last_height] = [SECOND, 30 * SECOND].map(|duration| {
        let end_time = cluster.get_time() + duration;
        while cluster.get_time() < end_time {
            cluster.send_message(endpoint, &recipients, probe.clone());
            cluster.run_for(50 * MILLISECOND);
            for (view, shares) in shares_by_view.take() {
                if shares.len() >= committee.get_quorum() {
                    certificate_count += 1;
                    let sync_info =
                        build_sync_info(&committee, aggregate_timeouts(&committee, view, &shares, &[]));
                    if sends_certificates {
                        cluster.send_message(endpoint, &recipients, Message::SyncInfo(sync_info));
                    }
                }
            }
        }
        cluster.get_saved_height(0)
    });
    assert!(cluster.get_failures().is_empty(), "{:?}", cluster.get_failures());
    assert!(certificate_count > 0, "no quorum answered a probe");
    assert!(last_height > first_height, "no receipt in 30 s with {certificate_count} timeout certificates");
}

#[test]
fn producer_that_only_probes_does_not_stop_commits() {
    check_hostile_producer(false);
}

/// A known issue: validators sign a timeout for every probe.
#[test]
#[should_panic(expected = "no receipt in 30 s")]
fn writer_that_ends_every_view_does_not_stop_commits() {
    check_hostile_producer(true);
}
