//! How much of a backlog a new leader receives.

use super::*;

const BATCH_BYTES: usize = 300 << 10;

/// The sequence number of each batch in `output`, and `None` for the sync info.
fn list_handover(output: ProducerOutput<()>) -> Vec<Option<u64>> {
    let get_entry = |envelope: Envelope| match envelope.message {
        Message::Batch(batch) => Some(Some(batch.signed_header.header.number.sequence)),
        Message::SyncInfo(_) => Some(None),
        _ => None,
    };
    output.messages.into_iter().filter_map(get_entry).collect()
}

/// Returns the headers of 12 uncommitted batches, and what the successor of a deposed leader receives.
fn fail_view_with_backlog(fixture: &mut Fixture) -> (Vec<SignedBatchHeader>, Vec<Option<u64>>) {
    (0..12).for_each(|_| fixture.send_payload(BATCH_BYTES));
    let headers = list_sent_batches(fixture.poll_output()).into_iter().map(|(_, header)| header).collect();
    let (mut progress, view) = (fixture.build_progress(1), View::default());
    let aggregate = fixture.sign_with_quorum(&TimeoutCertificate::hash_message(&fixture.committee, view));
    progress.sync_info.timeout_certificate = Some(TimeoutCertificate { view, aggregate });
    (headers, list_handover(fixture.deliver_progress(1, progress)))
}

#[test]
fn successor_of_a_deposed_leader_gets_two_small_blocks_and_twice_as_much_with_each_commit() {
    let mut fixture = Fixture::start_active();
    let (headers, handover) = fail_view_with_backlog(&mut fixture);
    assert_eq!(headers.len(), 12);
    assert_eq!(handover, [Some(1), Some(2), None, Some(3), Some(4)]);
    assert_eq!(list_handover(fixture.commit_batches(headers[..2].to_vec())), [5, 6, 7, 8].map(Some));
    assert_eq!(list_handover(fixture.commit_batches(headers[2..4].to_vec())), [9, 10, 11, 12].map(Some));
}

#[test]
fn batches_outside_the_window_are_not_repeated_and_no_further_one_is_sealed() {
    let mut fixture = Fixture::start_active();
    fail_view_with_backlog(&mut fixture);
    let records = vec![Record::parse_json(br#"{"kind":"bet","data":1}"#).unwrap()];
    fixture.queue.push_request(Request { idempotency_key: None, records }, (), 0).unwrap();
    fixture.now.elapsed += Duration::from_secs(5);
    fixture.producer.handle_timer(fixture.now);
    let output = fixture.poll_output();
    assert!(output.seal_jobs.is_empty());
    assert_eq!(list_handover(output), [Some(1), Some(2), Some(3), Some(4), None]);
}
