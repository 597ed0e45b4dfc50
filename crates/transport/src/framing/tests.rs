use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;
use wildgate_types::Height;

use super::*;
use crate::cipher::CipherPair;
use crate::cipher::tests::run_handshake;

const FRAME_LIMIT: usize = 1 << 20;

fn create_codec() -> (Cipher, Decoder) {
    let [sender, receiver] = run_handshake().map(CipherPair::from_handshake);
    (sender.sending, Decoder::new(receiver.receiving, FRAME_LIMIT))
}

/// Encrypts `plaintext` as an authenticated peer could, with chunks that ignore frame boundaries.
fn encrypt_stream(cipher: &mut Cipher, plaintext: &[u8], chunk_size: usize) -> Vec<u8> {
    let mut stream = Vec::new();
    plaintext.chunks(chunk_size).for_each(|chunk| encrypt_chunk(cipher, chunk, &mut stream));
    stream
}

fn decode_stream(
    decoder: &mut Decoder,
    stream: &[u8],
    read_size: usize,
) -> Result<Vec<Message>, ConnectionError> {
    let mut messages = Vec::new();
    for bytes in stream.chunks(read_size) {
        let mut first_message = None;
        decoder.push_bytes(&mut bytes.to_vec(), &mut first_message)?;
        messages.extend(first_message);
        while let Some(message) = decoder.pop_message()? {
            messages.push(message);
        }
    }
    Ok(messages)
}

fn generate_messages() -> impl Strategy<Value = Vec<Message>> {
    let message = (any::<u64>(), 0..300_u64).prop_map(|(request_id, height_count)| Message::ShardRequest {
        request_id,
        heights: (0..height_count).map(Height).collect(),
    });
    vec(message, 1..8)
}

fn encode_frames(messages: &[Message]) -> Vec<u8> {
    messages.iter().flat_map(encode_frame).collect()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn any_chunking_gives_the_messages_and_leaves_no_buffer(
        messages in generate_messages(), chunk_size in 1..5_000_usize, read_size in 1..5_000_usize,
    ) {
        let (mut cipher, mut decoder) = create_codec();
        let stream = encrypt_stream(&mut cipher, &encode_frames(&messages), chunk_size);
        prop_assert_eq!(decode_stream(&mut decoder, &stream, read_size).unwrap(), messages);
        prop_assert_eq!(decoder.plaintext.capacity() + decoder.partial_chunk.capacity(), 0);
    }

    #[test]
    fn whole_and_split_frames_keep_their_order(
        messages in generate_messages(), chunk_size in 1..3_000_usize, read_size in 1..20_000_usize,
    ) {
        let (mut cipher, mut decoder) = create_codec();
        let encrypt_message = |message| encrypt_stream(&mut cipher, &encode_frame(message), chunk_size);
        let stream: Vec<_> = messages.iter().flat_map(encrypt_message).collect();
        prop_assert_eq!(decode_stream(&mut decoder, &stream, read_size).unwrap(), messages);
    }

    #[test]
    fn an_altered_stream_never_gives_all_messages(
        messages in generate_messages(), index in any::<Index>(), mask in 1..=u8::MAX,
    ) {
        let (mut cipher, mut decoder) = create_codec();
        let mut stream = encrypt_stream(&mut cipher, &encode_frames(&messages), 1_000);
        *index.get_mut(&mut stream) ^= mask;
        if let Ok(decoded) = decode_stream(&mut decoder, &stream, 700) {
            prop_assert!(decoded.len() < messages.len() && messages.starts_with(&decoded));
        }
    }

    /// Mostly zero bytes, because they pass as the tags and lengths of nested fields.
    #[test]
    fn an_arbitrary_frame_is_refused_or_is_canonical(
        kind in 0..24_u8, body in vec(prop_oneof![6 => Just(0), 1 => Just(1), 1 => any::<u8>()], 0..400),
    ) {
        let (mut cipher, mut decoder) = create_codec();
        let frame = borsh::to_vec(&[vec![kind], body].concat()).unwrap();
        match decode_stream(&mut decoder, &encrypt_stream(&mut cipher, &frame, 100), 100) {
            Ok(messages) => prop_assert_eq!(encode_frames(&messages), frame),
            Err(error) => prop_assert!(matches!(error, ConnectionError::Malformed(_))),
        }
    }
}

#[test]
fn a_declared_length_allocates_nothing_and_is_limited() {
    for (byte_count, is_accepted) in
        [(FRAME_LIMIT as u32, true), (FRAME_LIMIT as u32 + 1, false), (u32::MAX, false)]
    {
        let (mut cipher, mut decoder) = create_codec();
        let stream = encrypt_stream(&mut cipher, &byte_count.to_le_bytes(), 4);
        assert_eq!(decode_stream(&mut decoder, &stream, 100).is_ok(), is_accepted);
        assert!(decoder.plaintext.capacity() < 100);
    }
}
