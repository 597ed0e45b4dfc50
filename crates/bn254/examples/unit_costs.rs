//! Prints the time of each operation with 100 validators, as the best of 9 batches.

use std::hint::black_box;
use std::time::Instant;

use wildgate_bn254::{
    KeySet, PublicKey, Signature, SigningKey, Statement, build_signing_hint, verify_statements,
};

const DST: &[u8] = b"unit costs";

fn print_cost<T>(name: &str, mut operation: impl FnMut(u8) -> T) {
    let measure_batch = |_| {
        let start_time = Instant::now();
        (0..100).for_each(|index| drop(black_box(operation(index))));
        start_time.elapsed().as_secs_f64() * 1e4
    };
    println!("{name:40} {:7.1} us", (0..9).map(measure_batch).fold(f64::MAX, f64::min));
}

fn main() {
    let create_key = |index| {
        SigningKey::decode_bytes(&std::array::from_fn(|byte| {
            if byte == 0 { 7 } else { index ^ (byte as u8).wrapping_mul(37) }
        }))
    };
    let secret_keys: Vec<_> = (0..100).filter_map(create_key).collect();
    let encodings: Vec<_> = secret_keys.iter().map(|key| key.derive_public_key().encode_bytes()).collect();
    let decode_keys = || KeySet::new(PublicKey::decode_keys(&encodings).expect("the keys are valid"));
    let keys = decode_keys();
    let shares: Vec<_> = secret_keys.iter().map(|key| key.sign_message(b"m", DST).encode_bytes()).collect();
    let aggregates = [67, 68].map(|count| {
        (count, Signature::aggregate_shares(&shares[..count]).expect("the shares are valid").encode_bytes())
    });
    let build_statement = |(count, signature): (usize, _)| Statement {
        key: keys.sum_keys(|index| index < count).expect("there are signers"),
        message: b"m",
        signature: Signature::decode_bytes(&signature).expect("the aggregate is valid"),
    };
    print_cost("sign", |index| secret_keys[0].sign_message(&[index; 32], DST).encode_bytes());
    let hints: Vec<_> = (0..100).map(|index| build_signing_hint(&[index; 32], DST)).collect();
    print_cost("sign with a hint", |index| {
        secret_keys[0].sign_with_hint(&[index; 32], DST, &hints[usize::from(index)]).encode_bytes()
    });
    print_cost("build a hint", |index| build_signing_hint(&[index; 32], DST));
    print_cost("derive a public key", |_| secret_keys[0].derive_public_key());
    print_cost("decode 100 keys", |_| decode_keys());
    print_cost("aggregate 67 shares", |_| Signature::aggregate_shares(&shares[..67]));
    print_cost("sum 67 keys and decode a signature", |_| build_statement(aggregates[0]));
    print_cost("verify one certificate", |_| {
        assert!(verify_statements(&[build_statement(aggregates[0])], DST))
    });
    print_cost("verify two certificates", |_| {
        assert!(verify_statements(&aggregates.map(build_statement), DST))
    });
}
