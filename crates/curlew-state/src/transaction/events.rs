//! Emitting events, and revoking subjects, of which gateways are told along with the events.

use curlew_types::limits::{MAX_EVENT_BYTES, MAX_IDENTIFIER_BYTES};
use curlew_types::{Auth, CallError, Dialect, SystemCode, check_value};

use super::{
    Buffers, Resource, Transaction, convert_type_error, create_invalid_value_error, create_private_error,
};
use crate::Effect;
use crate::revocations::{count_revocation_bytes, write_pending_revocation};

/// How far the issue time of a caller's token can move its revocation past cluster time. The bound keeps an
/// issuer's wrong clock from locking the subject out for longer.
const MAX_REVOCATION_LEAD_MS: u64 = 60_000;

impl Transaction<'_> {
    /// Emits the event `name` with `data` to the room exported as `room`. `key` is null for a room
    /// without a key.
    pub fn emit(&mut self, room: &str, key: &[u8], name: &str, data: &[u8]) -> Result<(), CallError> {
        self.source.get_overlay()?;
        let schema = self
            .catalog
            .get_room(room)
            .ok_or_else(|| create_invalid_value_error(format!("the application exports no room {room:?}")))?;
        let event = schema.get_event(name).ok_or_else(|| {
            let message = format!("the room {room} does not declare the event");
            create_private_error(SystemCode::InvalidValue, message.clone(), format!("{message} {name:?}"))
        })?;
        let Buffers { room: address, value, .. } = &mut *self.buffers;
        address.clear();
        value.clear();
        schema
            .write_address(key, address)
            .map_err(|error| convert_type_error(error.in_field("key").in_field(room)))?;
        check_value(&event.value_type, data, Dialect::Native, value)
            .map_err(|error| convert_type_error(error.in_field(name).in_field(room)))?;
        self.push_event(room, name)
    }

    /// Sets by how much the call's time may be behind the gateways' clocks. A revocation covers that much more.
    pub fn set_clock_lag(&mut self, clock_lag_ms: u64) {
        self.clock_lag_ms = clock_lag_ms;
    }

    /// Refuses the tokens of `subject` that were issued by now, or by the issue time of `caller`'s token if that
    /// is one of them. It counts as one event.
    pub fn revoke_subject(&mut self, subject: &str, caller: &Auth) -> Result<(), CallError> {
        let overlay = self.source.get_overlay()?;
        if !(1..=MAX_IDENTIFIER_BYTES).contains(&subject.len()) {
            return Err(create_invalid_value_error(format!(
                "the subject must have 1 to {MAX_IDENTIFIER_BYTES} bytes"
            )));
        }
        self.usage.charge_output(Resource::Events, subject.len())?;
        overlay.store.track_time_read();
        let issue_time_ms =
            if caller.subject.as_deref() == Some(subject) { caller.get_issue_time_ms() } else { 0 };
        let time_ms =
            issue_time_ms.max(self.time_ms + self.clock_lag_ms).min(self.time_ms + MAX_REVOCATION_LEAD_MS);
        let growth_bytes = count_revocation_bytes(&overlay.store, subject);
        overlay.growth_bytes += growth_bytes;
        self.revocation_bytes += growth_bytes;
        let time_ms = write_pending_revocation(&mut overlay.store, subject, time_ms);
        overlay.effects.push(&if time_ms == self.time_ms {
            Effect::Revoke { subject }
        } else {
            Effect::RevokeThrough { subject, time_ms }
        });
        Ok(())
    }

    /// Emits the address and the data in the buffers. `source` is the room or table that errors name.
    #[inline]
    pub(super) fn push_event(&mut self, source: &str, name: &str) -> Result<(), CallError> {
        let overlay = self.source.get_overlay()?;
        let Buffers { room: address, value, packed, .. } = &mut *self.buffers;
        if value.len() > MAX_EVENT_BYTES {
            let message = format!(
                "the event {source}.{name} has {} bytes, expected at most {MAX_EVENT_BYTES}",
                value.len()
            );
            return Err(self.usage.fail_call(CallError::system(SystemCode::LimitExceeded, message)));
        }
        self.usage.charge_output(Resource::Events, address.len() + name.len() + value.len())?;
        overlay.effects.push(&Effect::Emit {
            room: address,
            name,
            data: self.catalog.shapes().pack_value(value, packed),
        });
        Ok(())
    }
}
