//! An encrypted connection between two sides that have the same token.
//!
//! SPAKE2 turns the token into the pre-shared key of a Noise handshake. A recorded or impersonated handshake therefore
//! cannot be used to test tokens offline: each guess takes a connection to a side that has the token.
//! The handshake must stay the same in all releases, so that their versions can be compared inside the channel.

use std::io;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures::{SinkExt, StreamExt};
use snow::{HandshakeState, TransportState};
use socket2::{SockRef, TcpKeepalive};
use spake2::{Ed25519Group, Identity, Password, Spake2};
use tokio::net::TcpStream;
use tokio::sync::Mutex;
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use wildgate_transport::create_noise_builder;

const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
const MACHINE_IDENTITY: &[u8] = b"wildgate/v1/join";
const RENDEZVOUS_IDENTITY: &[u8] = b"wildgate/v1/rendezvous";
const MAX_FRAME_BYTES: usize = u16::MAX as usize;
/// A frame without its authentication tag. A message ends with the first shorter chunk.
const MAX_CHUNK_BYTES: usize = MAX_FRAME_BYTES - 16;
const MAX_MESSAGE_BYTES: usize = 16 << 20;
/// A wrong token delays every other handshake by this, which limits guessing to 50 tokens a second.
const WRONG_TOKEN_DELAY: Duration = Duration::from_millis(20);
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(3);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The kernel closes a connection whose peer has acknowledged nothing for this long.
pub(crate) const SILENCE_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Debug, thiserror::Error)]
pub(crate) enum ChannelError {
    #[error(transparent)]
    Connection(#[from] io::Error),
    #[error("WILDGATE_JOIN_TOKEN differs between the machine and the rendezvous")]
    WrongToken,
    #[error("the other side does not use the protocol of `wildgate join`")]
    InvalidMessage,
}

impl From<snow::Error> for ChannelError {
    fn from(_: snow::Error) -> Self {
        Self::InvalidMessage
    }
}

struct FrameStream(Framed<TcpStream, LengthDelimitedCodec>);

impl FrameStream {
    fn new(stream: TcpStream) -> io::Result<Self> {
        let socket = SockRef::from(&stream);
        socket.set_tcp_nodelay(true)?;
        socket.set_tcp_keepalive(
            &TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL),
        )?;
        socket.set_tcp_user_timeout(Some(SILENCE_TIMEOUT))?;
        Ok(Self(LengthDelimitedCodec::builder().length_field_type::<u16>().new_framed(stream)))
    }

    async fn send_frame(&mut self, frame: &[u8]) -> io::Result<()> {
        self.0.send(frame).await
    }

    async fn receive_frame(&mut self) -> io::Result<Vec<u8>> {
        let closed = || io::Error::new(io::ErrorKind::ConnectionReset, "the connection was closed");
        Ok(self.0.next().await.ok_or_else(closed)??.into())
    }

    async fn send_handshake(&mut self, handshake: &mut HandshakeState) -> Result<(), ChannelError> {
        let mut frame = vec![0; MAX_FRAME_BYTES];
        let length = handshake.write_message(&[], &mut frame)?;
        Ok(self.send_frame(&frame[..length]).await?)
    }

    /// The two sides get the same key only from the same token.
    async fn exchange_key(&mut self, token: &str, is_machine: bool) -> Result<[u8; 32], ChannelError> {
        let start_exchange = if is_machine { Spake2::<Ed25519Group>::start_a } else { Spake2::start_b };
        let (exchange, message) = start_exchange(
            &Password::new(token),
            &Identity::new(MACHINE_IDENTITY),
            &Identity::new(RENDEZVOUS_IDENTITY),
        );
        self.send_frame(&message).await?;
        let key = exchange.finish(&self.receive_frame().await?).map_err(|_| ChannelError::InvalidMessage)?;
        Ok(key.try_into().expect("the key is a SHA-256 digest"))
    }
}

pub(crate) struct Channel {
    frames: FrameStream,
    cipher: TransportState,
    /// The received chunks of an incomplete message.
    partial_message: Vec<u8>,
}

impl Channel {
    fn new(frames: FrameStream, handshake: HandshakeState) -> Result<Self, ChannelError> {
        Ok(Self { frames, cipher: handshake.into_transport_mode()?, partial_message: Vec::new() })
    }

    /// A machine's side of the handshake.
    pub async fn initiate_handshake(stream: TcpStream, token: &str) -> Result<Self, ChannelError> {
        let mut frames = FrameStream::new(stream)?;
        let key = frames.exchange_key(token, true).await?;
        let mut handshake = create_noise_builder(NOISE_PROTOCOL)?.psk(0, &key)?.build_initiator()?;
        frames.send_handshake(&mut handshake).await?;
        handshake
            .read_message(&frames.receive_frame().await?, &mut [])
            .map_err(|_| ChannelError::WrongToken)?;
        Self::new(frames, handshake)
    }

    /// The side of the rendezvous, all of whose connections share `guess_lock`.
    pub async fn accept_handshake(
        stream: TcpStream,
        token: &str,
        guess_lock: &Mutex<()>,
    ) -> Result<Self, ChannelError> {
        let mut frames = FrameStream::new(stream)?;
        let key = frames.exchange_key(token, false).await?;
        let mut handshake = create_noise_builder(NOISE_PROTOCOL)?.psk(0, &key)?.build_responder()?;
        let frame = frames.receive_frame().await?;
        let guard = guess_lock.lock().await;
        if handshake.read_message(&frame, &mut []).is_err() {
            tokio::time::sleep(WRONG_TOKEN_DELAY).await;
            drop(guard);
            // Unlike a closed connection, an invalid response keeps the machine from trying again.
            frames.send_frame(&[]).await?;
            return Err(ChannelError::WrongToken);
        }
        drop(guard);
        frames.send_handshake(&mut handshake).await?;
        Self::new(frames, handshake)
    }

    pub async fn send_message(&mut self, message: &impl BorshSerialize) -> Result<(), ChannelError> {
        let bytes = borsh::to_vec(message)?;
        for start in (0..=bytes.len()).step_by(MAX_CHUNK_BYTES) {
            let chunk = &bytes[start..bytes.len().min(start + MAX_CHUNK_BYTES)];
            let mut frame = vec![0; chunk.len() + MAX_FRAME_BYTES - MAX_CHUNK_BYTES];
            self.cipher.write_message(chunk, &mut frame)?;
            self.frames.send_frame(&frame).await?;
        }
        Ok(())
    }

    /// Cancel-safe.
    pub async fn receive_message<T: BorshDeserialize>(&mut self) -> Result<T, ChannelError> {
        while self.partial_message.len() <= MAX_MESSAGE_BYTES {
            let frame = self.frames.receive_frame().await?;
            let mut chunk = vec![0; frame.len()];
            let length = self.cipher.read_message(&frame, &mut chunk)?;
            self.partial_message.extend(&chunk[..length]);
            if length < MAX_CHUNK_BYTES {
                let bytes = std::mem::take(&mut self.partial_message);
                return borsh::from_slice(&bytes).map_err(|_| ChannelError::InvalidMessage);
            }
        }
        Err(ChannelError::InvalidMessage)
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    async fn connect_channels(
        machine_token: &str,
        guess_lock: &Mutex<()>,
    ) -> [Result<Channel, ChannelError>; 2] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let accepted = Channel::accept_handshake(listener.accept().await.unwrap().0, "token", guess_lock);
        tokio::join!(Channel::initiate_handshake(stream, machine_token), accepted).into()
    }

    #[tokio::test]
    async fn messages_around_the_chunk_size_arrive_whole() {
        let [mut sender, mut receiver] = connect_channels("token", &Mutex::new(())).await.map(Result::unwrap);
        // The encoding adds 4 bytes.
        for length in [0, MAX_CHUNK_BYTES - 5, MAX_CHUNK_BYTES - 4, MAX_CHUNK_BYTES - 3, 3 * MAX_CHUNK_BYTES]
        {
            let message: Vec<u8> = (0..length).map(|index| (index % 251) as u8).collect();
            let (result, received) =
                tokio::join!(sender.send_message(&message), receiver.receive_message::<Vec<u8>>());
            result.unwrap();
            assert!(received.unwrap() == message, "length is {length}");
        }
    }

    #[tokio::test]
    async fn concurrent_wrong_tokens_fail_on_both_sides_and_share_one_rate_limit() {
        const CONNECTION_COUNT: u32 = 20;
        let (guess_lock, start_time) = (Mutex::new(()), std::time::Instant::now());
        let attempts = (0..CONNECTION_COUNT).map(|_| connect_channels("other", &guess_lock));
        for result in futures::future::join_all(attempts).await.into_iter().flatten() {
            assert!(matches!(result, Err(ChannelError::WrongToken)));
        }
        assert!(start_time.elapsed() >= CONNECTION_COUNT * WRONG_TOKEN_DELAY);
    }
}
