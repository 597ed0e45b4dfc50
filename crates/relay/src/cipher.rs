//! End-to-end encryption between an origin and a member.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use wildgate_types::{Blob, Committee, Domain, MessageId, NodeKeys, Peer, SecretKey, encode_value};

/// Gives the secret that this node shares with a peer; `None` if the committee has no such peer.
pub type SecretSource = Box<dyn Fn(Peer) -> Option<SecretKey> + Send>;

/// Each secret takes one X25519 operation on the two transport keys.
pub fn create_secret_source(committee: Arc<Committee>, keys: NodeKeys) -> SecretSource {
    Box::new(move |peer| keys.derive_shared_secret(committee.get_genesis(), peer))
}

/// What a tag covers besides the plaintext. Each kind has its own keys, so a reply is never valid as an entry.
#[derive(Clone, Copy)]
pub(crate) enum Binding<'a> {
    Entry { prefix: &'a [u8] },
    Reply { entry_id: MessageId },
}

impl<'a> Binding<'a> {
    fn build_associated_data(self) -> Aad<Cow<'a, [u8]>> {
        Aad::from(match self {
            Self::Entry { prefix } => Cow::Borrowed(prefix),
            Self::Reply { entry_id } => Cow::Owned(encode_value(&entry_id)),
        })
    }
}

pub(crate) struct Cipher {
    committee: Arc<Committee>,
    identity: Peer,
    source: SecretSource,
    secrets: BTreeMap<Peer, SecretKey>,
    last_id: MessageId,
}

fn build_nonce(id: MessageId) -> Nonce {
    let mut bytes = [0; NONCE_LEN];
    bytes[..size_of::<u64>()].copy_from_slice(&id.sequence.to_le_bytes());
    Nonce::assume_unique_for_key(bytes)
}

impl Cipher {
    pub fn new(committee: Arc<Committee>, identity: Peer, source: SecretSource, session: u64) -> Self {
        let last_id = MessageId { session, sequence: 0 };
        Self { committee, identity, source, secrets: BTreeMap::new(), last_id }
    }

    /// The result may encrypt one plaintext per recipient.
    pub fn allocate_id(&mut self) -> MessageId {
        self.last_id.sequence += 1;
        self.last_id
    }

    pub fn load_secret(&mut self, peer: Peer) -> Option<SecretKey> {
        if let Some(&secret) = self.secrets.get(&peer) {
            return Some(secret);
        }
        let secret = (self.source)(peer)?;
        self.secrets.insert(peer, secret);
        Some(secret)
    }

    /// The key of `sender`'s process with `session`, on the link between this node and `peer`.
    fn derive_key(
        &mut self,
        peer: Peer,
        sender: Peer,
        session: u64,
        binding: Binding<'_>,
    ) -> Option<LessSafeKey> {
        let input = (self.load_secret(peer)?, sender, session, matches!(binding, Binding::Reply { .. }));
        let bytes = self.committee.hash_message(Domain::RelayKey, &input);
        Some(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &bytes.0).expect("a digest has 32 bytes")))
    }

    /// `None` if there is no secret for `recipient`.
    pub fn encrypt_bytes(
        &mut self,
        recipient: Peer,
        id: MessageId,
        binding: Binding<'_>,
        plaintext: &[u8],
    ) -> Option<Blob> {
        let key = self.derive_key(recipient, self.identity, id.session, binding)?;
        let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
        bytes.extend_from_slice(plaintext);
        key.seal_in_place_append_tag(build_nonce(id), binding.build_associated_data(), &mut bytes).ok()?;
        Some(bytes.into())
    }

    /// `None` unless `sender` has encrypted `ciphertext` for this node, with this `id` and `binding`.
    pub fn decrypt_bytes(
        &mut self,
        sender: Peer,
        id: MessageId,
        binding: Binding<'_>,
        ciphertext: &[u8],
    ) -> Option<Vec<u8>> {
        let key = self.derive_key(sender, sender, id.session, binding)?;
        let mut bytes = ciphertext.to_vec();
        let byte_count =
            key.open_in_place(build_nonce(id), binding.build_associated_data(), &mut bytes).ok()?.len();
        bytes.truncate(byte_count);
        Some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use wildgate_types::{Digest, Parameters, ValidatorIndex, generate_genesis};

    use super::*;

    #[test]
    fn a_reply_decrypts_neither_as_an_entry_nor_at_its_sender() {
        let genesis = generate_genesis(1, Digest::default(), Parameters::new(4, 0), 4, 1);
        let (committee, peers) =
            (Arc::new(Committee::new(genesis).unwrap()), [0, 1].map(ValidatorIndex).map(Peer::from));
        let [mut origin, mut member] = peers.map(|peer| {
            let secrets = create_secret_source(committee.clone(), NodeKeys::derive_from_seed(1, peer));
            Cipher::new(committee.clone(), peer, secrets, 7)
        });
        let (entry_id, id) = (origin.allocate_id(), member.allocate_id());
        let (binding, prefix) = (Binding::Reply { entry_id }, &encode_value(&entry_id));
        let ciphertext = member.encrypt_bytes(peers[0], id, binding, b"vote").unwrap();
        assert_eq!(origin.decrypt_bytes(peers[1], id, binding, &ciphertext).unwrap(), b"vote");
        assert_eq!(origin.decrypt_bytes(peers[1], id, Binding::Entry { prefix }, &ciphertext), None);
        assert_eq!(member.decrypt_bytes(peers[0], id, binding, &ciphertext), None);
    }
}
