//! Encodes and decodes a link's requests. A call is positional, and every other request is tagged.

use std::borrow::Cow;
use std::sync::Arc;

use bytes::BytesMut;
use curlew_types::{Arguments, Auth, CallError, Dialect, Payload};
use serde::{Deserialize, Serialize};

use super::NameCache;
use super::envelope::{Layout, append_message, decode_tagged, subtract_values, take_body};
use super::identities::{MAX_RESTRICTED_TABLE_BYTES, MAX_TABLE_BYTES, ReceivedIdentities, SentIdentities};
use crate::CodecError;
use crate::link::{Call, CallMode, LinkRequest};
use crate::request_id::RequestId;

/// Small arguments and claims are slices of buffers of this size. A call that waits retains its whole buffer, so the
/// buffer of a batch would let 100 bytes retain megabytes.
const SHARED_BUFFER_BYTES: usize = 2048;
const MAX_SHARED_PAYLOAD_BYTES: usize = SHARED_BUFFER_BYTES / 4;
/// About the size of a small call, by which the list of a batch's requests is reserved.
const TYPICAL_CALL_BYTES: usize = 100;
const MAX_RESERVED_REQUEST_COUNT: usize = 512;

/// The fields of a call that follow its arguments.
#[derive(Serialize, Deserialize)]
struct CallFields<'a> {
    id: RequestId,
    name: &'a str,
    dialect: Dialect,
    mode: CallMode,
    refusal: Option<Box<CallError>>,
    #[serde(borrow)]
    identity: WireIdentity<'a>,
}

#[derive(Serialize, Deserialize)]
enum WireIdentity<'a> {
    /// That of the link's previous call.
    Previous,
    Inline(#[serde(borrow)] AuthFields<'a>),
    NewSlot(usize, AuthFields<'a>),
    KnownSlot(usize),
}

#[derive(Serialize, Deserialize)]
struct AuthFields<'a> {
    subject: Option<&'a str>,
    roles: Cow<'a, [String]>,
    #[serde(with = "serde_bytes")]
    claims: &'a [u8],
    address_group: Option<&'a str>,
}

impl<'a> AuthFields<'a> {
    fn new(Auth { subject, roles, claims, address_group }: &'a Auth) -> Self {
        Self {
            subject: subject.as_deref(),
            roles: roles.into(),
            claims: &claims.0,
            address_group: address_group.as_deref(),
        }
    }

    fn into_auth(self, copy_claims: impl FnOnce(&[u8]) -> Payload) -> Arc<Auth> {
        let [subject, address_group] = [self.subject, self.address_group].map(|text| text.map(Arc::from));
        Arc::new(Auth { subject, roles: self.roles.into(), claims: copy_claims(self.claims), address_group })
    }
}

/// The sending end of one link's requests.
pub struct RequestEncoder {
    identities: SentIdentities,
    previous_auth: Option<Arc<Auth>>,
}

impl Default for RequestEncoder {
    fn default() -> Self {
        Self { identities: SentIdentities::new(MAX_TABLE_BYTES), previous_auth: None }
    }
}

impl RequestEncoder {
    /// Creates the encoder of a link of the gateway credential.
    pub fn new_restricted() -> Self {
        Self { identities: SentIdentities::new(MAX_RESTRICTED_TABLE_BYTES), previous_auth: None }
    }

    /// Appends `request` to `output`.
    pub fn append_request(&mut self, request: LinkRequest, output: &mut Vec<u8>) {
        let LinkRequest::Call { id, call: Call { auth, name, arguments, mode, refusal } } = request else {
            return append_message(Layout::Tagged, &request, output);
        };
        let is_previous = self.previous_auth.as_ref().is_some_and(|previous| Arc::ptr_eq(previous, &auth));
        let auth = self.previous_auth.insert(auth);
        let identity = match (!is_previous).then(|| self.identities.find_slot(auth)) {
            None => WireIdentity::Previous,
            Some(None) => WireIdentity::Inline(AuthFields::new(auth)),
            Some(Some((index, false))) => WireIdentity::NewSlot(index, AuthFields::new(auth)),
            Some(Some((index, true))) => WireIdentity::KnownSlot(index),
        };
        let fields = CallFields { id, name: &name, dialect: arguments.dialect, mode, refusal, identity };
        append_message(Layout::Positional, &(&arguments.payload, &fields), output);
    }

    /// Returns the bytes of `requests`.
    pub fn encode_requests(&mut self, requests: impl IntoIterator<Item = LinkRequest>) -> Vec<u8> {
        let mut output = Vec::new();
        requests.into_iter().for_each(|request| self.append_request(request, &mut output));
        output
    }
}

/// The receiving end of one link's requests.
pub struct RequestDecoder {
    identities: ReceivedIdentities,
    max_value_count: usize,
    previous_auth: Option<Arc<Auth>>,
    names: NameCache,
    /// The unused end of the current shared buffer.
    buffer: BytesMut,
}

impl Default for RequestDecoder {
    fn default() -> Self {
        Self {
            identities: ReceivedIdentities::new(MAX_TABLE_BYTES),
            max_value_count: usize::MAX,
            previous_auth: None,
            names: NameCache::default(),
            buffer: BytesMut::new(),
        }
    }
}

impl RequestDecoder {
    /// Creates the decoder of a link of the gateway credential. It refuses an input that may hold more than
    /// `max_value_count` strings, numbers and lists.
    pub fn new_restricted(max_value_count: usize) -> Self {
        Self {
            identities: ReceivedIdentities::new(MAX_RESTRICTED_TABLE_BYTES),
            max_value_count,
            ..Self::default()
        }
    }

    /// Decodes the next bytes that the link's [`RequestEncoder`] produced.
    pub fn decode_requests(&mut self, mut input: &[u8]) -> Result<Vec<LinkRequest>, CodecError> {
        let mut requests =
            Vec::with_capacity((input.len() / TYPICAL_CALL_BYTES).min(MAX_RESERVED_REQUEST_COUNT));
        let mut allowed_value_count = self.max_value_count;
        while !input.is_empty() {
            requests.push(match take_body(&mut input)? {
                (Layout::Tagged, body) => decode_tagged(body, &mut allowed_value_count)?,
                (Layout::Positional, body) => self.decode_call(body, &mut allowed_value_count)?,
            });
        }
        Ok(requests)
    }

    fn decode_call(
        &mut self,
        body: &[u8],
        allowed_value_count: &mut usize,
    ) -> Result<LinkRequest, CodecError> {
        let (argument_bytes, rest) =
            postcard::take_from_bytes::<&[u8]>(body).map_err(CodecError::from_cause)?;
        subtract_values(allowed_value_count, rest.len())?;
        let CallFields { id, name, dialect, mode, refusal, identity } =
            postcard::from_bytes(rest).map_err(CodecError::from_cause)?;
        let auth = match identity {
            WireIdentity::Previous => self
                .previous_auth
                .take()
                .ok_or_else(|| CodecError::from_cause("the first call has no identity"))?,
            WireIdentity::Inline(auth) => auth.into_auth(|claims| self.copy_payload(claims)),
            WireIdentity::NewSlot(index, auth) => {
                self.identities.store_identity(index, auth.into_auth(Payload::copy_from_slice))?;
                self.identities.get_identity(index)?
            }
            WireIdentity::KnownSlot(index) => self.identities.get_identity(index)?,
        };
        self.previous_auth = Some(Arc::clone(&auth));
        let name = self.names.intern_name(name);
        let arguments = Arguments { payload: self.copy_payload(argument_bytes), dialect };
        Ok(LinkRequest::Call { id, call: Call { auth, name, arguments, mode, refusal } })
    }

    fn copy_payload(&mut self, bytes: &[u8]) -> Payload {
        if bytes.len() > MAX_SHARED_PAYLOAD_BYTES {
            return Payload::copy_from_slice(bytes);
        }
        if self.buffer.capacity() < bytes.len() {
            self.buffer = BytesMut::with_capacity(SHARED_BUFFER_BYTES);
        }
        self.buffer.extend_from_slice(bytes);
        Payload(self.buffer.split().freeze())
    }
}
