//! End-to-end encryption between an origin and a member.

use std::collections::BTreeMap;
use std::sync::Arc;

use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use wildgate_types::{Blob, Committee, Domain, MessageId, NodeKeys, Peer, SecretKey};

/// Gives the secret that this node shares with a peer; `None` if the committee has no such peer.
pub type SecretSource = Box<dyn Fn(Peer) -> Option<SecretKey> + Send>;

/// Each secret takes one X25519 operation on the two transport keys.
pub fn create_secret_source(committee: Arc<Committee>, keys: NodeKeys) -> SecretSource {
    Box::new(move |peer| keys.derive_shared_secret(committee.get_genesis(), peer))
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
    fn derive_key(&mut self, peer: Peer, sender: Peer, session: u64) -> Option<LessSafeKey> {
        let input = (self.load_secret(peer)?, sender, session);
        let bytes = self.committee.hash_message(Domain::RelayKey, &input);
        Some(LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &bytes.0).expect("a digest has 32 bytes")))
    }

    /// `None` if there is no secret for `recipient`.
    pub fn encrypt_bytes(
        &mut self,
        recipient: Peer,
        id: MessageId,
        associated_data: &[u8],
        plaintext: &[u8],
    ) -> Option<Blob> {
        let key = self.derive_key(recipient, self.identity, id.session)?;
        let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
        bytes.extend_from_slice(plaintext);
        key.seal_in_place_append_tag(build_nonce(id), Aad::from(associated_data), &mut bytes).ok()?;
        Some(bytes.into())
    }

    /// `None` unless `sender` has encrypted `ciphertext` for this node, with this `id` and `associated_data`.
    pub fn decrypt_bytes(
        &mut self,
        sender: Peer,
        id: MessageId,
        associated_data: &[u8],
        ciphertext: &[u8],
    ) -> Option<Vec<u8>> {
        let key = self.derive_key(sender, sender, id.session)?;
        let mut bytes = ciphertext.to_vec();
        let byte_count =
            key.open_in_place(build_nonce(id), Aad::from(associated_data), &mut bytes).ok()?.len();
        bytes.truncate(byte_count);
        Some(bytes)
    }
}
