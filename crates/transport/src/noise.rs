//! The primitives of the Noise protocol: X25519 from AWS-LC, and the rest from `ring`.
//!
//! X25519 is the largest cost of a handshake, and `snow`'s own takes over twice as long. See
//! `journal/launch-time.md`.

use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use snow::{Builder, Error};

pub(crate) const KEY_BYTES: usize = 32;

pub(crate) struct ExchangeKey(PrivateKey);

impl ExchangeKey {
    pub fn new(secret_key: &[u8; KEY_BYTES]) -> Self {
        Self(PrivateKey::from_private_key(&X25519, secret_key).expect("any 32 bytes are an X25519 key"))
    }

    /// Fails for a `public_key` of low order, whose shared secret anyone can compute.
    pub fn compute_shared_secret(&self, public_key: &[u8]) -> Result<[u8; KEY_BYTES], Error> {
        let convert_secret = |secret: &[u8]| secret.try_into().map_err(|_| Error::Dh);
        agree(&self.0, UnparsedPublicKey::new(&X25519, public_key), Error::Dh, convert_secret)
    }
}

/// `snow` creates its keys empty, and sets those that the pattern uses.
#[derive(Default)]
struct NoiseKey {
    key: Option<ExchangeKey>,
    secret_bytes: [u8; KEY_BYTES],
    public_bytes: [u8; KEY_BYTES],
}

impl Dh for NoiseKey {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret_key: &[u8]) {
        self.secret_bytes.copy_from_slice(secret_key);
        let ExchangeKey(key) = self.key.insert(ExchangeKey::new(&self.secret_bytes));
        let public_key = key.compute_public_key().expect("an X25519 key has a public key");
        self.public_bytes.copy_from_slice(public_key.as_ref());
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        let mut secret_key = [0; KEY_BYTES];
        random.try_fill_bytes(&mut secret_key)?;
        self.set(&secret_key);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_bytes
    }

    fn privkey(&self) -> &[u8] {
        &self.secret_bytes
    }

    /// `snow` passes buffers that are sized for the largest curve.
    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        let key = self.key.as_ref().ok_or(Error::Dh)?;
        output[..KEY_BYTES].copy_from_slice(&key.compute_shared_secret(&public_key[..KEY_BYTES])?);
        Ok(())
    }
}

/// Replaces the key exchange where the pre-shared key is itself ephemeral. A `psk` pattern mixes both public keys into
/// the session's, so random ones make it unique.
#[derive(Default)]
struct NonceKey([u8; KEY_BYTES]);

impl Dh for NonceKey {
    fn name(&self) -> &'static str {
        "Nonce"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, nonce: &[u8]) {
        self.0.copy_from_slice(nonce);
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), Error> {
        random.try_fill_bytes(&mut self.0)
    }

    fn pubkey(&self) -> &[u8] {
        &self.0
    }

    fn privkey(&self) -> &[u8] {
        &self.0
    }

    fn dh(&self, _public_key: &[u8], output: &mut [u8]) -> Result<(), Error> {
        output[..KEY_BYTES].fill(0);
        Ok(())
    }
}

struct Resolver {
    create_key: fn() -> Box<dyn Dh>,
}

impl CryptoResolver for Resolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        RingResolver.resolve_rng()
    }

    fn resolve_dh(&self, choice: &DHChoice) -> Option<Box<dyn Dh>> {
        (*choice == DHChoice::Curve25519).then(self.create_key)
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

pub fn create_builder<'a>(protocol: &str) -> Result<Builder<'a>, Error> {
    let resolver = Resolver { create_key: || Box::new(NoiseKey::default()) };
    Ok(Builder::with_resolver(protocol.parse()?, Box::new(resolver)))
}

/// `protocol` must have a pre-shared key, which is then the session's only secret. See [`NonceKey`].
pub(crate) fn create_nonce_builder<'a>(protocol: &str) -> Result<Builder<'a>, Error> {
    let resolver = Resolver { create_key: || Box::new(NonceKey::default()) };
    Ok(Builder::with_resolver(protocol.parse()?, Box::new(resolver)))
}

#[cfg(test)]
mod tests {
    use wildgate_types::{NodeKeys, Peer, ValidatorIndex};

    use super::*;

    #[test]
    fn both_sides_derive_one_secret_from_the_genesis_keys() {
        let [first, second] =
            [0, 1].map(|index| NodeKeys::derive_from_seed(7, Peer::Validator(ValidatorIndex(index))));
        let mut noise_key = NoiseKey::default();
        noise_key.set(&first.transport.0);
        assert_eq!(noise_key.pubkey(), first.derive_transport_key().0);
        let mut secret = [0; KEY_BYTES];
        noise_key.dh(&second.derive_transport_key().0, &mut secret).unwrap();
        assert_eq!(
            ExchangeKey::new(&second.transport.0).compute_shared_secret(noise_key.pubkey()),
            Ok(secret)
        );
    }

    #[test]
    fn handshakes_with_one_pair_key_have_distinct_session_keys() {
        let encrypt_message = |()| {
            let create = || {
                create_nonce_builder("Noise_NNpsk0_25519_AESGCM_SHA256").unwrap().psk(0, &[1; 32]).unwrap()
            };
            let (mut dialer, mut listener) =
                (create().build_initiator().unwrap(), create().build_responder().unwrap());
            let mut message = [0; KEY_BYTES + 16];
            dialer.write_message(&[], &mut message).unwrap();
            listener.read_message(&message, &mut []).unwrap();
            listener.write_message(&[], &mut message).unwrap();
            listener.into_transport_mode().unwrap().write_message(&[0; KEY_BYTES], &mut message).unwrap();
            message
        };
        let [first, second] = [(); 2].map(encrypt_message);
        assert_ne!(first, second);
    }

    #[test]
    fn low_order_public_key_is_refused() {
        assert_eq!(ExchangeKey::new(&[7; KEY_BYTES]).compute_shared_secret(&[0; KEY_BYTES]), Err(Error::Dh));
    }
}
