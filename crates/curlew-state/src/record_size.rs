//! The bound that lets a link carry every record. A leader could never replicate a larger one, nor any after it.

use curlew_types::limits::MAX_RECORD_BYTES;
use curlew_types::{CallError, CallResult, SystemCode};

use crate::Overlay;

impl Overlay {
    /// Fails if the open record is too large with `result`. The caller then discards its effects.
    pub(crate) fn check_record_size(&self, result: &CallResult) -> Result<(), CallError> {
        let result_bytes = result.as_ref().map_or_else(CallError::size_bytes, |value| value.0.len());
        let size_bytes = self.effects.size_bytes() + result_bytes;
        if size_bytes > MAX_RECORD_BYTES {
            let message =
                format!("the record would have {size_bytes} bytes, expected at most {MAX_RECORD_BYTES}");
            return Err(CallError::system(SystemCode::LimitExceeded, message));
        }
        Ok(())
    }
}
