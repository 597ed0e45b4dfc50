//! The transport phase of the Noise protocol, which encrypts and decrypts in place.
//!
//! A validator has 200 keys and uses each with cold caches. Expanding one takes no longer than reading its expansion
//! from memory, so only the 32 bytes are stored. See `journal/cost-of-a-vote.md`.

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use snow::HandshakeState;

use crate::noise::KEY_BYTES;

pub(crate) const TAG_BYTES: usize = 16;

/// One direction of a connection.
pub(crate) struct Cipher {
    key: [u8; KEY_BYTES],
    nonce: u64,
}

pub(crate) struct CipherPair {
    pub sending: Cipher,
    pub receiving: Cipher,
}

impl CipherPair {
    /// The handshake of `noise` must be finished.
    pub fn from_handshake(mut noise: Box<HandshakeState>) -> Self {
        assert!(noise.is_handshake_finished(), "the Noise handshake has further messages");
        let (initiator_key, responder_key) = noise.dangerously_get_raw_split();
        let keys = if noise.is_initiator() {
            [initiator_key, responder_key]
        } else {
            [responder_key, initiator_key]
        };
        let [sending, receiving] = keys.map(|key| Cipher { key, nonce: 0 });
        Self { sending, receiving }
    }
}

impl Cipher {
    fn expand_key(&self) -> LessSafeKey {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &self.key).expect("an AES-256 key has 32 bytes"))
    }

    fn take_nonce(&mut self) -> Nonce {
        let mut bytes = [0; NONCE_LEN];
        bytes[NONCE_LEN - size_of::<u64>()..].copy_from_slice(&self.nonce.to_be_bytes());
        self.nonce += 1;
        Nonce::assume_unique_for_key(bytes)
    }

    /// Returns the tag, which follows `bytes` in the ciphertext.
    pub fn encrypt_bytes(&mut self, bytes: &mut [u8]) -> [u8; TAG_BYTES] {
        let tag = self.expand_key().seal_in_place_separate_tag(self.take_nonce(), Aad::empty(), bytes);
        *tag.expect("a chunk is within the size limit of AES-GCM")
            .as_ref()
            .first_chunk()
            .expect("a tag has 16 bytes")
    }

    /// Returns the part of `ciphertext` that then holds the plaintext.
    pub fn decrypt_bytes<'a>(&mut self, ciphertext: &'a mut [u8]) -> Result<&'a [u8], snow::Error> {
        let plaintext = self.expand_key().open_in_place(self.take_nonce(), Aad::empty(), ciphertext);
        Ok(plaintext.map_err(|_| snow::Error::Decrypt)?)
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// The initiator and the responder.
    pub fn run_handshake() -> [Box<HandshakeState>; 2] {
        let create_builder = || crate::noise::create_builder("Noise_NN_25519_AESGCM_SHA256").unwrap();
        let mut sides = [create_builder().build_initiator(), create_builder().build_responder()]
            .map(|side| Box::new(side.unwrap()));
        for sender in 0..2 {
            let mut message = [0; 64];
            let byte_count = sides[sender].write_message(&[], &mut message).unwrap();
            sides[1 - sender].read_message(&message[..byte_count], &mut []).unwrap();
        }
        sides
    }

    #[test]
    fn either_side_exchanges_messages_with_snow() {
        for own_index in 0..2 {
            let mut sides = run_handshake();
            sides.swap(0, own_index);
            let [own, other] = sides;
            let (mut own, mut other) =
                (CipherPair::from_handshake(own), other.into_transport_mode().unwrap());
            for plaintext in [&b""[..], b"second", &[7; 300]] {
                let (mut ciphertext, mut output) = (plaintext.to_vec(), [0; 400]);
                let tag = own.sending.encrypt_bytes(&mut ciphertext);
                let byte_count = other.read_message(&[&ciphertext[..], &tag].concat(), &mut output).unwrap();
                assert_eq!(&output[..byte_count], plaintext);
                let byte_count = other.write_message(plaintext, &mut output).unwrap();
                assert_eq!(own.receiving.decrypt_bytes(&mut output[..byte_count]), Ok(plaintext));
            }
        }
    }
}
