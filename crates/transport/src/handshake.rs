//! Authenticates a new connection.
//!
//! 1. The dialer sends its preamble and the first Noise message.
//! 2. The listener sends its preamble and, if it accepts the dialer's, the second Noise message.
//! 3. The dialer sends an empty ciphertext, so that a replay of step 1 cannot replace a connection.
//!
//! Both preambles and the instance id form the Noise prologue. The pre-shared key is the X25519 secret of the two
//! genesis keys. That takes two scalar multiplications per side where `KK` takes four. It gives up
//! only resistance to impersonation towards a node whose own key is stolen, which is faulty anyway.
//!
//! Two validators of one supervisor use their *pair key* instead, and nonces as their ephemeral keys. The pair key is
//! never stored, so recorded traffic is safe once the network has stopped, and no scalar multiplication is needed.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use snow::HandshakeState;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use wildgate_types::{Committee, Digest, NodeKeys, Peer, SecretKey, encode_value, hash_parts};

use crate::cipher::{CipherPair, TAG_BYTES};
use crate::error::ConnectionError;
use crate::noise::{ExchangeKey, KEY_BYTES, create_builder, create_nonce_builder};

const MAGIC: [u8; 8] = *b"wildgate";
pub const WIRE_VERSION: u16 = 8;
const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// The magic, wire version, network id and identity, padded with zeros, and then the instance tag.
const PREAMBLE_BYTES: usize = 48;
/// The start of the instance id's hash. It only names the cause of a refusal, which the prologue enforces.
const INSTANCE_TAG_BYTES: usize = 3;
/// An ephemeral public key and an empty ciphertext.
const NOISE_MESSAGE_BYTES: usize = KEY_BYTES + TAG_BYTES;

pub(crate) struct Credentials {
    pub committee: Arc<Committee>,
    pub identity: Peer,
    instance_hash: Digest,
    secret_key: ExchangeKey,
    /// So that neither a redial nor a forged handshake header costs a scalar multiplication for them.
    shared_keys: Mutex<BTreeMap<Peer, Digest>>,
    pair_keys: BTreeMap<Peer, SecretKey>,
}

impl Credentials {
    pub fn new(committee: Arc<Committee>, identity: Peer, keys: &NodeKeys, instance_id: &str) -> Self {
        Self {
            committee,
            identity,
            instance_hash: hash_parts(&[instance_id.as_bytes()]),
            secret_key: ExchangeKey::new(&keys.transport.0),
            shared_keys: Mutex::default(),
            pair_keys: keys.pair_keys.iter().map(|&(index, key)| (Peer::Validator(index), key)).collect(),
        }
    }

    fn derive_shared_key(&self, peer: Peer) -> Result<Digest, ConnectionError> {
        if let Some(&key) = self.shared_keys.lock().get(&peer) {
            return Ok(key);
        }
        let peer_key = self.committee.get_genesis().get_transport_key(peer).filter(|_| peer != self.identity);
        let peer_key = peer_key.ok_or(ConnectionError::UnknownPeer(peer))?;
        let key =
            hash_parts(&[b"wildgate/v1/transport", &self.secret_key.compute_shared_secret(&peer_key.0)?]);
        self.shared_keys.lock().insert(peer, key);
        Ok(key)
    }

    fn encode_preamble(&self, identity: Peer) -> Vec<u8> {
        let mut preamble = encode_value(&(MAGIC, WIRE_VERSION, self.committee.get_network_id(), identity));
        preamble.resize(PREAMBLE_BYTES - INSTANCE_TAG_BYTES, 0);
        preamble.extend(&self.instance_hash.0[..INSTANCE_TAG_BYTES]);
        preamble
    }

    /// Returns the identity that the peer claims.
    fn check_preamble(&self, mut preamble: &[u8]) -> Result<Peer, ConnectionError> {
        use borsh::BorshDeserialize;
        let (magic, version, remote) = <([u8; 8], u16, Digest)>::deserialize(&mut preamble)?;
        let local = self.committee.get_network_id();
        if magic != MAGIC {
            Err(ConnectionError::Preamble)
        } else if version != WIRE_VERSION {
            Err(ConnectionError::WireVersion { local: WIRE_VERSION, remote: version })
        } else if remote != local {
            Err(ConnectionError::Network { local, remote })
        } else if !preamble.ends_with(&self.instance_hash.0[..INSTANCE_TAG_BYTES]) {
            Err(ConnectionError::Instance)
        } else {
            Peer::deserialize(&mut preamble).map_err(|_| ConnectionError::Preamble)
        }
    }

    fn create_noise_state(
        &self,
        peer: Peer,
        pair_key: Option<&SecretKey>,
        is_dialer: bool,
    ) -> Result<HandshakeState, ConnectionError> {
        let (builder, shared_key) = match pair_key {
            Some(&key) => (create_nonce_builder(NOISE_PROTOCOL)?, key),
            None => (create_builder(NOISE_PROTOCOL)?, self.derive_shared_key(peer)?),
        };
        let identities = if is_dialer { [self.identity, peer] } else { [peer, self.identity] };
        let mut prologue = identities.map(|identity| self.encode_preamble(identity)).concat();
        prologue.extend(self.instance_hash.0);
        let builder = builder.prologue(&prologue)?.psk(0, &shared_key.0)?;
        Ok(if is_dialer { builder.build_initiator() } else { builder.build_responder() }?)
    }

    fn encode_handshake_header(&self, noise: &mut HandshakeState) -> Result<Vec<u8>, ConnectionError> {
        let mut header = self.encode_preamble(self.identity);
        header.resize(PREAMBLE_BYTES + NOISE_MESSAGE_BYTES, 0);
        noise.write_message(&[], &mut header[PREAMBLE_BYTES..])?;
        Ok(header)
    }

    /// The dialer's steps 1 and 2.
    pub async fn initiate_handshake(
        &self,
        stream: &mut TcpStream,
        expected: Peer,
    ) -> Result<CipherPair, ConnectionError> {
        let mut noise = Box::new(self.create_noise_state(expected, self.pair_keys.get(&expected), true)?);
        stream.write_all(&self.encode_handshake_header(&mut noise)?).await?;
        let actual = self.check_preamble(&read_array::<PREAMBLE_BYTES>(stream).await?)?;
        if actual != expected {
            return Err(ConnectionError::Identity { expected, actual });
        }
        noise.read_message(&read_array::<NOISE_MESSAGE_BYTES>(stream).await?, &mut [])?;
        Ok(CipherPair::from_handshake(noise))
    }

    /// All of the listener's steps. `admit_peer` runs once the handshake header proves its sender, before the key exchange.
    pub async fn accept_handshake(
        &self,
        stream: &mut TcpStream,
        admit_peer: impl AsyncFnOnce(Peer) -> Result<(), ConnectionError>,
    ) -> Result<(Peer, CipherPair), ConnectionError> {
        let header = read_array::<{ PREAMBLE_BYTES + NOISE_MESSAGE_BYTES }>(stream).await?;
        let (peer, mut noise) = match self.check_handshake_header(&header) {
            Ok(accepted) => accepted,
            Err(error) => {
                // The preamble lets the dialer name the mismatch too.
                let _ = stream.write_all(&self.encode_preamble(self.identity)).await;
                return Err(error);
            }
        };
        admit_peer(peer).await?;
        stream.write_all(&self.encode_handshake_header(&mut noise)?).await?;
        let mut ciphers = CipherPair::from_handshake(noise);
        ciphers.receiving.decrypt_bytes(&mut read_array::<TAG_BYTES>(stream).await?)?;
        Ok((peer, ciphers))
    }

    fn check_handshake_header(&self, header: &[u8]) -> Result<(Peer, Box<HandshakeState>), ConnectionError> {
        let (preamble, noise_message) = header.split_at(PREAMBLE_BYTES);
        let peer = self.check_preamble(preamble)?;
        let read_message = |pair_key| {
            let mut noise = Box::new(self.create_noise_state(peer, pair_key, false)?);
            noise.read_message(noise_message, &mut [])?;
            Ok((peer, noise))
        };
        // The genesis key remains valid for a process that this node's supervisor has not started.
        match self.pair_keys.get(&peer) {
            Some(key) => read_message(Some(key)).or_else(|_| read_message(None)),
            None => read_message(None),
        }
    }
}

/// The dialer's step 3.
pub(crate) async fn confirm_handshake(
    stream: &mut TcpStream,
    ciphers: &mut CipherPair,
) -> Result<(), ConnectionError> {
    Ok(stream.write_all(&ciphers.sending.encrypt_bytes(&mut [])).await?)
}

async fn read_array<const LENGTH: usize>(stream: &mut TcpStream) -> Result<[u8; LENGTH], ConnectionError> {
    let mut bytes = [0; LENGTH];
    match stream.read_exact(&mut bytes).await {
        Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => Err(ConnectionError::Closed),
        result => Ok(result.map(|_| bytes)?),
    }
}
