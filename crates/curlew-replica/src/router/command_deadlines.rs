//! Refuses an admin's command that has waited, as through a pause of this node, while its caller may have repeated it.
//!
//! A gateway opens a link for each admin request, and sends the request once the node's first status has arrived. So the
//! age of the link bounds that of the request, on this node's own clocks.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::MAX_COMMAND_DELAY_MS;
use curlew_types::{CallError, SystemCode};

use crate::{LinkId, Now};

const MAX_COMMAND_DELAY: Duration = Duration::from_millis(MAX_COMMAND_DELAY_MS);

#[derive(Default)]
pub(super) struct CommandDeadlines {
    open_times: BTreeMap<LinkId, Now>,
}

impl CommandDeadlines {
    pub fn add_link(&mut self, link: LinkId, now: Now) {
        self.open_times.insert(link, now);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.open_times.remove(&link);
    }

    /// Returns the monotonic time by which a command of `link` must start, or `None` if that has passed.
    pub fn get_deadline(&self, link: LinkId, now: Now) -> Option<Duration> {
        let opened_at = self.open_times.get(&link)?;
        let deadline = opened_at.monotonic + MAX_COMMAND_DELAY;
        // The monotonic clock stands still while the machine is suspended.
        (now.monotonic <= deadline && now.wall_ms.saturating_sub(opened_at.wall_ms) <= MAX_COMMAND_DELAY_MS)
            .then_some(deadline)
    }
}

pub(crate) fn create_late_command_error() -> CallError {
    let message = format!("the command took over {MAX_COMMAND_DELAY_MS} ms to start on the node; retry");
    CallError::system(SystemCode::Unavailable, message)
}
