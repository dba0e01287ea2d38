//! A byte stream between a coordinator and a worker host, both of which prove that they hold the secret.
//!
//! Each side sends a version and a nonce. Every chunk after that carries an HMAC of the direction, both
//! nonces, its number and its bytes, so that none can be forged, replayed or reordered. Nothing is
//! encrypted, and neither the secret nor a token is ever sent.

use std::io::{self, Cursor, Read, Write};
use std::net::{Shutdown, TcpStream};

use curlew_types::ClusterSecret;
use ring::hmac;

const VERSION: [u8; 8] = *b"curlewb1";
const NONCE_BYTES: usize = 32;
const TAG_BYTES: usize = 32;

#[derive(Clone, Copy)]
pub enum Side {
    Coordinator,
    Host,
}

/// Authenticates the chunks of one direction.
struct Signer {
    key: hmac::Key,
    chunk_count: u64,
}

impl Signer {
    fn build_input(&mut self, chunk: &[u8]) -> Vec<u8> {
        self.chunk_count += 1;
        [&self.chunk_count.to_le_bytes(), chunk].concat()
    }
}

/// The sending half. Dropping it ends the stream.
pub struct ChannelWriter {
    stream: TcpStream,
    signer: Signer,
}

pub struct ChannelReader {
    pub stream: TcpStream,
    signer: Signer,
    chunk: Cursor<Vec<u8>>,
}

pub fn open_channel(
    mut stream: TcpStream,
    secret: &ClusterSecret,
    side: Side,
) -> io::Result<(ChannelWriter, ChannelReader)> {
    stream.set_nodelay(true)?;
    let own_nonce: [u8; NONCE_BYTES] = rand::random();
    stream.write_all(&[&VERSION[..], &own_nonce].concat())?;
    let (mut version, mut other_nonce) = ([0; VERSION.len()], [0; NONCE_BYTES]);
    stream.read_exact(&mut version)?;
    if version != VERSION {
        let [actual, expected] = [&version, &VERSION].map(|bytes| bytes.escape_ascii());
        return Err(io::Error::other(format!("the other side's version is {actual}, expected {expected}")));
    }
    stream.read_exact(&mut other_nonce)?;
    let key = hmac::Key::new(hmac::HMAC_SHA256, &secret.derive_key("benchmark worker"));
    let create_signer = |sender: Side, sender_nonce: &[u8], receiver_nonce: &[u8]| {
        let tag = hmac::sign(&key, &[&[sender as u8], sender_nonce, receiver_nonce].concat());
        Signer { key: hmac::Key::new(hmac::HMAC_SHA256, tag.as_ref()), chunk_count: 0 }
    };
    let other_side = if matches!(side, Side::Host) { Side::Coordinator } else { Side::Host };
    let writer =
        ChannelWriter { stream: stream.try_clone()?, signer: create_signer(side, &own_nonce, &other_nonce) };
    let signer = create_signer(other_side, &other_nonce, &own_nonce);
    Ok((writer, ChannelReader { stream, signer, chunk: Cursor::default() }))
}

impl Write for ChannelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = u16::try_from(bytes.len()).unwrap_or(u16::MAX);
        let chunk = &bytes[..length.into()];
        let input = self.signer.build_input(chunk);
        let tag = hmac::sign(&self.signer.key, &input);
        self.stream.write_all(&[&length.to_le_bytes(), tag.as_ref(), chunk].concat())?;
        Ok(chunk.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for ChannelWriter {
    fn drop(&mut self) {
        // An error means that the stream has already ended.
        let _ = self.stream.shutdown(Shutdown::Write);
    }
}

impl Read for ChannelReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.chunk.position() == self.chunk.get_ref().len() as u64 {
            let mut header = [0; 2 + TAG_BYTES];
            self.stream.read_exact(&mut header)?;
            let mut chunk = vec![0; u16::from_le_bytes([header[0], header[1]]).into()];
            self.stream.read_exact(&mut chunk)?;
            let input = self.signer.build_input(&chunk);
            hmac::verify(&self.signer.key, &input, &header[2..])
                .map_err(|_| io::Error::other("a message is not signed with this cluster's secret"))?;
            self.chunk = Cursor::new(chunk);
        }
        self.chunk.read(buffer)
    }
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// Returns what the host reads after the coordinator has sent `hello` and `edit` has run.
    fn read_at_host(secret_byte: u8, edit: impl FnOnce(&mut ChannelWriter) + Send) -> io::Result<Vec<u8>> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let stream = TcpStream::connect(listener.local_addr()?)?;
        std::thread::scope(|scope| {
            scope.spawn(move || {
                let secret = ClusterSecret::generate([secret_byte; 32]);
                let (mut writer, _reader) = open_channel(stream, &secret, Side::Coordinator).unwrap();
                writer.write_all(b"hello").unwrap();
                edit(&mut writer);
            });
            let (_writer, mut reader) =
                open_channel(listener.accept()?.0, &ClusterSecret::generate([1; 32]), Side::Host)?;
            let mut bytes = vec![0; 10];
            reader.read_exact(&mut bytes).map(|()| bytes)
        })
    }

    #[test]
    fn only_fresh_chunks_of_a_holder_of_the_secret_are_read() {
        let send_world = |writer: &mut ChannelWriter| drop(writer.write_all(b"world"));
        assert_eq!(read_at_host(1, send_world).unwrap(), b"helloworld");
        assert!(read_at_host(2, send_world).unwrap_err().to_string().contains("not signed"));
        let replay = |writer: &mut ChannelWriter| {
            writer.signer.chunk_count = 0;
            writer.write_all(b"hello").unwrap();
        };
        assert!(read_at_host(1, replay).unwrap_err().to_string().contains("not signed"));
    }

    #[test]
    fn arbitrary_bytes_are_refused() {
        use rand::{Rng, SeedableRng};
        for seed in 0..50 {
            let mut rng = rand::rngs::SmallRng::seed_from_u64(seed);
            let noise: Vec<u8> =
                (0..rng.random_range(0..500)).map(|_| rng.random::<u8>() >> (seed % 8)).collect();
            assert!(
                read_at_host(1, |writer| writer.stream.write_all(&noise).unwrap()).is_err(),
                "seed {seed}"
            );
        }
    }
}
