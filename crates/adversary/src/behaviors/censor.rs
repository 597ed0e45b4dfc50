//! `censor`: drops batches but keeps proposing, and never times out on a leader that does the same.

use wildgate_consensus::{Envelope, Input};
use wildgate_payload::{DecodedBatch, RecordFields};
use wildgate_types::{Batch, Message};

use crate::attack::{Attack, AttackContext};

pub(super) struct Censor;

fn contains_key(batch: &Batch, key: &str) -> bool {
    let header = &batch.signed_header.header;
    let bytes = batch.shards.iter().flat_map(|shard| shard.iter().copied());
    let payload: Vec<u8> = bytes.take(header.payload_size as usize).collect();
    let has_key =
        |record| RecordFields::parse_json(record).is_ok_and(|fields| fields.key.as_deref() == Some(key));
    DecodedBatch::from_verified_payload(header, &payload).list_records().any(has_key)
}

impl Attack for Censor {
    fn intercept_input(&mut self, context: &mut AttackContext<'_>, input: Input) -> Option<Input> {
        let censored_key = context.hostility.censored_key.as_deref();
        match &input {
            Input::Message(_, Message::Batch(batch) | Message::ForwardedBatch(batch))
                if censored_key.is_none_or(|key| contains_key(batch, key)) =>
            {
                // Makes the replica propose empty blocks, so that it looks busy.
                context.inject_message(Message::Recovering { view: context.replica.get_view() });
            }
            Input::Message(_, Message::Probe(_)) if context.has_colluding_leader() => {}
            _ => return Some(input),
        }
        context.record_action();
        None
    }

    fn intercept_envelope(&mut self, context: &mut AttackContext<'_>, envelope: Envelope) {
        if !context.is_resignation(&envelope) {
            context.send_envelope(envelope);
        }
    }
}

#[cfg(test)]
mod tests {
    use wildgate_payload::{Record, Request, seal_batch};
    use wildgate_types::{Committee, Parameters, ProducerId, SignedBatchHeader, generate_genesis};

    use super::*;

    #[test]
    fn matches_whole_record_keys_and_not_data() {
        // 4 validators replicate the payload, and 12 split it into 3 data shards.
        for validator_count in [4, 12] {
            let parameters = Parameters::new(validator_count.into(), 0);
            let committee =
                Committee::new(generate_genesis(1, Default::default(), parameters, validator_count, 1))
                    .unwrap();
            let texts =
                [r#"{"kind":"bet","data":{"key":"table/1"}}"#, r#"{"kind":"bet","key":"table/77","data":0}"#];
            let records = texts.map(|text| Record::parse_json(text.as_bytes()).unwrap()).into();
            let sealed = seal_batch(&committee, &[Request { idempotency_key: None, records }]).unwrap();
            let header = sealed.build_header(ProducerId(0), Default::default(), Default::default());
            let signed_header = SignedBatchHeader { header, signature: Default::default() };
            let batch = Batch { signed_header, shards: sealed.shards, writer_macs: Vec::new() };
            assert_eq!(
                ["table/77", "table/7", "table/1"].map(|key| contains_key(&batch, key)),
                [true, false, false]
            );
        }
    }
}
