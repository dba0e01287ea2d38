//! Checks of the transport's private decoders. They encrypt their input, so that it reaches the
//! parsers. Each panics on a violation, and returns whether the input was accepted.

use std::sync::{Arc, LazyLock};

use curlew_types::ClusterSecret;
use snow::{HandshakeState, StatelessTransportState};

use super::config::TransportConfig;
use super::error::MAX_MESSAGE_BYTES;
use super::handshake::{Hello, NOISE_OVERHEAD_BYTES, encode_preamble, read_request};
use super::purpose::Purpose;
use super::record::{Decoder, Encoder, append_record};

static CONFIG: LazyLock<TransportConfig> =
    LazyLock::new(|| TransportConfig::new("n1".into(), ClusterSecret::generate([1; 32])));

/// The dialer's and the acceptor's ciphers of one session.
static CIPHERS: LazyLock<[Arc<StatelessTransportState>; 2]> = LazyLock::new(|| {
    let (mut dialer, request) = write_request(Purpose::GatewayLink, &[0; 3]).expect("the hello is short");
    let (mut acceptor, ..) = read_request(&mut &request[..], &CONFIG).expect("the request is valid");
    let mut reply = [0; NOISE_OVERHEAD_BYTES];
    acceptor.write_message(&[], &mut reply).expect("the reply fits");
    dialer.read_message(&reply, &mut []).expect("the reply is valid");
    [dialer, acceptor]
        .map(|noise| Arc::new(noise.into_stateless_transport_mode().expect("the handshake has ended")))
});

fn write_request(purpose: Purpose, hello: &[u8]) -> Option<(HandshakeState, Vec<u8>)> {
    let mut noise =
        super::handshake::build_noise(purpose, &purpose.derive_keys(&CONFIG.secret)[0], true).ok()?;
    let mut request = encode_preamble(purpose.get_code());
    append_record(&mut request, hello.len() + NOISE_OVERHEAD_BYTES, |record| {
        noise.write_message(hello, record)
    })
    .ok()?;
    Some((noise, request))
}

/// Checks that the acceptor refuses `bytes` as a request, since they lack the secret, and that it reads
/// them as an encrypted hello exactly unless a byte of that request changes.
pub fn check_handshake(bytes: &[u8]) -> bool {
    assert!(read_request(&mut &bytes[..], &CONFIG).is_err());
    let purpose = Purpose::list_all().nth(bytes.len() % Purpose::list_all().count()).expect("it is in range");
    let Some((_, mut request)) = write_request(purpose, bytes) else { return false };
    let received =
        read_request(&mut &request[..], &CONFIG).ok().map(|(_, purpose, hello, _)| (purpose, hello.name));
    assert_eq!(received, Hello::decode(bytes).map(|hello| (purpose, hello.name)));
    flip_bit(&mut request, bytes);
    assert!(read_request(&mut &request[..], &CONFIG).is_err());
    received.is_some()
}

/// Checks that `plaintext` gives the messages that its length prefixes delimit, in records of any
/// size, and only a prefix of them once a bit of the ciphertext changes.
pub fn check_records(plaintext: &[u8]) -> bool {
    let (mut expected, mut rest) = (Vec::new(), plaintext);
    while let Some((length, tail)) = rest.split_first_chunk()
        && let Some((message, tail)) = tail.split_at_checked(u32::from_le_bytes(*length) as usize)
        && message.len() <= MAX_MESSAGE_BYTES
    {
        expected.push(message.to_vec());
        rest = tail;
    }
    let mut encoder = Encoder::new(Arc::clone(&CIPHERS[0]));
    for piece in plaintext.split_inclusive(|byte| byte % 4 == 1) {
        // The first record is a keepalive.
        encoder.seal_record();
        encoder.append_bytes(piece);
        encoder.seal_record();
    }
    assert_eq!(read_messages(&encoder.output), expected);
    if !plaintext.is_empty() {
        flip_bit(&mut encoder.output, plaintext);
        let messages = read_messages(&encoder.output);
        assert!(expected.starts_with(&messages) && (messages.len() < expected.len() || !rest.is_empty()));
    }
    rest.is_empty()
}

fn read_messages(mut ciphertext: &[u8]) -> Vec<Vec<u8>> {
    let mut decoder = Decoder::new(Arc::clone(&CIPHERS[1]));
    std::iter::from_fn(|| decoder.read_message(&mut ciphertext).ok()).collect()
}

/// Flips the bit of `output` that `seed` selects.
fn flip_bit(output: &mut [u8], seed: &[u8]) {
    let index = seed.iter().fold(0_usize, |hash, &byte| hash.wrapping_mul(31).wrapping_add(byte.into()));
    output[index / 8 % output.len()] ^= 1 << (index % 8);
}
