//! The handshake: a cleartext preamble, then Noise `NNpsk0`, then one record that confirms the keys.
//!
//! The dialer's preamble names the version and the purpose, and is Noise's prologue, so it cannot be
//! altered. The first Noise message could be a replay, so the acceptor trusts nothing before the
//! confirming record, which needs the dialer's ephemeral key. Names that must differ stop a reflection.

use std::io::{self, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Instant;

use curlew_gateway::DescriptorRange;
use curlew_protocol::wire::{Layout, append_message, take_message};
use curlew_types::{ClusterVersion, NodeName, Release, VersionRange};
use serde::{Deserialize, Serialize};
use snow::HandshakeState;

use super::TransportError;
use super::config::TransportConfig;
use super::purpose::Purpose;
use super::record::{Decoder, Encoder, append_record, read_record};

const MAGIC: [u8; 8] = *b"CURLEWPP";
const VERSION: u16 = 1;
const NOISE_PROTOCOL: &str = "Noise_NNpsk0_25519_AESGCM_SHA256";
/// An ephemeral key and a tag.
pub(super) const NOISE_OVERHEAD_BYTES: usize = 32 + 16;

/// The last byte of the acceptor's preamble.
const STATUS_ACCEPTED: u8 = 0;
const STATUS_REFUSED: u8 = 1;

/// The payload of both Noise messages. Its positional fields never change, so that a node can name a member that runs
/// any other release: a recovery must not take that member for lost.
#[derive(Serialize, Deserialize)]
pub(super) struct Hello {
    pub name: NodeName,
    pub advertised_address: Option<String>,
    /// The name that a dialing node expects the acceptor to have.
    expected_name: Option<NodeName>,
    /// Follows the positional fields as a tagged message. An unversioned release sends none.
    #[serde(skip)]
    extension: Option<HelloExtension>,
}

#[derive(Serialize, Deserialize)]
struct HelloExtension {
    versions: VersionRange,
    #[serde(default)]
    release_number: String,
}

impl Hello {
    fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a hello is serializable");
        append_message(Layout::Tagged, &self.extension, &mut bytes);
        bytes
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (hello, mut rest) = postcard::take_from_bytes(bytes).ok()?;
        let extension = if rest.is_empty() { None } else { take_message(&mut rest).ok()? };
        Some(Self { extension, ..hello })
    }

    /// Returns the sender's release.
    pub fn get_release(&self) -> Release {
        match &self.extension {
            Some(extension) => {
                Release { number: format!("{:.32}", extension.release_number), versions: extension.versions }
            }
            None => Release {
                number: String::new(),
                versions: VersionRange::from_version(ClusterVersion::UNVERSIONED),
            },
        }
    }

    /// Returns the newest version that both the hello's sender and `config` support.
    pub fn negotiate_version(&self, config: &TransportConfig) -> Result<ClusterVersion, TransportError> {
        let (remote, local) = (self.get_release().versions, config.versions);
        local.negotiate_version(remote).ok_or(TransportError::NoCommonVersion { remote, local })
    }
}

/// A socket whose handshake is complete.
pub(super) struct Session {
    pub socket: Arc<TcpStream>,
    pub purpose: Purpose,
    pub remote: Hello,
    pub encoder: Encoder,
    pub decoder: Decoder,
}

/// Opens a connection with the primary key, or else with another accepted one. A peer of release 0.4.0 has only the latter
/// if the secret file has a comment.
pub(super) fn dial(
    config: &TransportConfig,
    address: &str,
    purpose: Purpose,
    expected_name: Option<NodeName>,
) -> Result<Session, TransportError> {
    let keys = purpose.derive_keys(&config.secret);
    let mut results =
        keys.into_iter().map(|key| dial_with_key(config, address, purpose, expected_name.clone(), key));
    let result = results.find(|result| !matches!(result, Err(TransportError::AuthenticationFailed)));
    result.unwrap_or(Err(TransportError::AuthenticationFailed))
}

fn dial_with_key(
    config: &TransportConfig,
    address: &str,
    purpose: Purpose,
    expected_name: Option<NodeName>,
    key: [u8; 32],
) -> Result<Session, TransportError> {
    let mut handshake = Handshake::new(config, Arc::new(connect_socket(config, address)?))?;
    let mut noise = build_noise(purpose, &key, true)?;
    handshake.write_hello(&mut noise, purpose.get_code(), expected_name.clone())?;
    if read_preamble(&mut handshake)? != STATUS_ACCEPTED {
        return Err(TransportError::AuthenticationFailed);
    }
    let mut record = Vec::new();
    read_record(&mut handshake, &mut record)?;
    let remote = decrypt_hello(&record, &mut noise)?;
    check_name(expected_name, &remote.name)?;
    let mut session = handshake.create_session(noise, purpose, remote)?;
    config.open_sessions.register_session(&config.secret, &session.socket, session.purpose, key)?;
    session.encoder.seal_record();
    (&*session.socket).write_all(&std::mem::take(&mut session.encoder.output))?;
    Ok(session)
}

pub(super) fn accept(config: &TransportConfig, socket: Arc<TcpStream>) -> Result<Session, TransportError> {
    let mut handshake = Handshake::new(config, socket)?;
    let (mut noise, purpose, remote, key) = read_request(&mut handshake, config).inspect_err(|error| {
        if matches!(error, TransportError::UnknownVersion { .. } | TransportError::AuthenticationFailed) {
            handshake.write_refusal();
        }
    })?;
    // The reply precedes the check of the name, so that the dialer can report whom it reached.
    handshake.write_hello(&mut noise, STATUS_ACCEPTED, None)?;
    if matches!(purpose, Purpose::Peer(_)) {
        let expected_name = remote.expected_name.clone().ok_or(TransportError::UnknownProtocol)?;
        check_name(Some(expected_name), &config.name)?;
        if remote.name == config.name {
            return Err(TransportError::AuthenticationFailed);
        }
    }
    let mut session = handshake.create_session(noise, purpose, remote)?;
    session.decoder.open_record(&mut handshake)?;
    config.open_sessions.register_session(&config.secret, &session.socket, session.purpose, key)?;
    Ok(session)
}

/// Resolves `address` anew, and connects to the first of its IP addresses that answers.
fn connect_socket(config: &TransportConfig, address: &str) -> io::Result<TcpStream> {
    let mut last_error = io::Error::other(format!("{address} resolves to no IP address"));
    for socket_address in address.to_socket_addrs()? {
        match TcpStream::connect_timeout(&socket_address, config.handshake_timeout) {
            Ok(socket) => return check_descriptor(socket),
            Err(error) => last_error = error,
        }
    }
    Err(last_error)
}

fn check_name(expected: Option<NodeName>, actual: &NodeName) -> Result<(), TransportError> {
    match expected {
        Some(expected) if expected != *actual => {
            Err(TransportError::WrongNode { expected, actual: actual.clone() })
        }
        _ => Ok(()),
    }
}

pub(super) fn build_noise(
    purpose: Purpose,
    key: &[u8; 32],
    is_dialer: bool,
) -> Result<HandshakeState, snow::Error> {
    let prologue = encode_preamble(purpose.get_code());
    let builder = snow::Builder::new(NOISE_PROTOCOL.parse()?).psk(0, key)?.prologue(&prologue)?;
    if is_dialer { builder.build_initiator() } else { builder.build_responder() }
}

pub(super) fn encode_preamble(code: u8) -> Vec<u8> {
    [&MAGIC[..], &VERSION.to_le_bytes(), &[code]].concat()
}

/// Reads a dialer's preamble and its first Noise message, and finds the key that the dialer used.
pub(super) fn read_request(
    input: &mut impl Read,
    config: &TransportConfig,
) -> Result<(HandshakeState, Purpose, Hello, [u8; 32]), TransportError> {
    let code = read_preamble(input)?;
    let purpose = Purpose::list_all().find(|purpose| purpose.get_code() == code);
    let purpose = purpose.ok_or(TransportError::UnknownProtocol)?;
    let mut record = Vec::new();
    read_record(input, &mut record)?;
    for key in purpose.derive_keys(&config.secret) {
        let mut noise = build_noise(purpose, &key, false)?;
        match decrypt_hello(&record, &mut noise) {
            Err(TransportError::AuthenticationFailed) => {}
            result => return Ok((noise, purpose, result?, key)),
        }
    }
    Err(TransportError::AuthenticationFailed)
}

/// Checks the magic and the version, and returns the purpose or the status.
fn read_preamble(input: &mut impl Read) -> Result<u8, TransportError> {
    let mut preamble = [0; MAGIC.len() + 3];
    input.read_exact(&mut preamble)?;
    let [magic @ .., version_low, version_high, code] = preamble;
    match (magic, u16::from_le_bytes([version_low, version_high])) {
        (MAGIC, VERSION) => Ok(code),
        (MAGIC, version) => Err(TransportError::UnknownVersion { version, supported_version: VERSION }),
        _ => Err(TransportError::UnknownProtocol),
    }
}

fn decrypt_hello(record: &[u8], noise: &mut HandshakeState) -> Result<Hello, TransportError> {
    let mut payload = vec![0; record.len()];
    let length = noise.read_message(record, &mut payload)?;
    Hello::decode(&payload[..length]).ok_or(TransportError::UnknownProtocol)
}

/// Lowers the least retransmission timeout of `socket` from 200 ms to 20 ms beyond the round trip, so that one lost
/// packet makes no delivery late. Both ends also acknowledge within half of that. See `journal/leader-placement.md`.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no dependency has a safe wrapper of these options")]
fn shorten_retransmission_timeout(socket: &TcpStream) {
    use std::os::fd::AsRawFd;

    const TCP_RTO_MIN_US: libc::c_int = 45;
    const TCP_DELACK_MAX_US: libc::c_int = 46;
    for (option, duration_us) in [(TCP_DELACK_MAX_US, 8_000), (TCP_RTO_MIN_US, 20_000)] {
        let (value, size_bytes): (*const libc::c_int, _) =
            (&raw const duration_us, size_of::<libc::c_int>() as libc::socklen_t);
        // SAFETY: `socket` keeps the descriptor open, and `value` points to `size_bytes` that outlive the call.
        let status = unsafe {
            libc::setsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, option, value.cast(), size_bytes)
        };
        if status != 0 {
            // A kernel before 6.15, or one with 100 ticks a second, keeps its defaults.
            return;
        }
    }
}

/// A socket during its handshake. Reads share one deadline, so a trickle of bytes cannot prolong it.
struct Handshake<'a> {
    config: &'a TransportConfig,
    socket: Arc<TcpStream>,
    deadline: Instant,
}

impl<'a> Handshake<'a> {
    fn new(config: &'a TransportConfig, socket: Arc<TcpStream>) -> io::Result<Self> {
        // On some systems an accepted socket inherits the listener's non-blocking mode.
        socket.set_nonblocking(false)?;
        socket.set_nodelay(true)?;
        #[cfg(target_os = "linux")]
        shorten_retransmission_timeout(&socket);
        Ok(Self { config, socket, deadline: Instant::now() + config.handshake_timeout })
    }

    fn write_hello(
        &self,
        noise: &mut HandshakeState,
        code: u8,
        expected_name: Option<NodeName>,
    ) -> Result<(), TransportError> {
        let advertised_address = self.config.advertised_address.clone();
        let extension = Some(HelloExtension {
            versions: self.config.versions,
            release_number: Release::get_current().number,
        });
        let hello = Hello { name: self.config.name.clone(), advertised_address, expected_name, extension };
        let payload = hello.encode();
        let mut output = encode_preamble(code);
        append_record(&mut output, payload.len() + NOISE_OVERHEAD_BYTES, |record| {
            noise.write_message(&payload, record)
        })?;
        Ok((&*self.socket).write_all(&output)?)
    }

    /// Tells the dialer this build's version. Closing with unread input would send a reset that can
    /// overtake the refusal, so the input is drained. The connection has failed, so errors are ignored.
    fn write_refusal(&mut self) {
        if (&*self.socket).write_all(&encode_preamble(STATUS_REFUSED)).is_ok() {
            let _ = self.socket.shutdown(std::net::Shutdown::Write);
            let _ = io::copy(&mut self.take(u16::MAX.into()), &mut io::sink());
        }
    }

    fn create_session(
        &self,
        noise: HandshakeState,
        purpose: Purpose,
        remote: Hello,
    ) -> Result<Session, snow::Error> {
        let cipher = Arc::new(noise.into_stateless_transport_mode()?);
        let (encoder, decoder) = (Encoder::new(Arc::clone(&cipher)), Decoder::new(cipher));
        Ok(Session { socket: Arc::clone(&self.socket), purpose, remote, encoder, decoder })
    }
}

impl Read for Handshake<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let timeout = self.deadline.saturating_duration_since(Instant::now());
        if timeout.is_zero() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.socket.set_read_timeout(Some(timeout))?;
        (&*self.socket).read(buffer)
    }
}

/// Fails if `socket` has taken a descriptor that is reserved for files.
pub(super) fn check_descriptor(socket: TcpStream) -> io::Result<TcpStream> {
    if DescriptorRange::for_peers().contains(&socket) {
        Ok(socket)
    } else {
        Err(io::Error::other("only the descriptors for files are left; raise the limit on open files"))
    }
}
