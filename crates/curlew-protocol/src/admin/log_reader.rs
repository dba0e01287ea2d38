//! Reads the log page by page, for `curlew log` and `GET /v1/log`.

use std::time::Duration;

use curlew_types::json::escape_line_separators;
use curlew_types::{CallError, Cursor, Seq, SystemCode};

use super::{AdminRequest, LogPage};

/// How long a reader that has every record waits before it asks again.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(100);

/// A position in the log. The caller sends its requests and waits its delays.
#[derive(Clone, Debug)]
pub struct LogReader {
    next: Option<Seq>,
    follow: bool,
    tables: Vec<String>,
    /// The end of the records that were read so far.
    cursor: Option<Cursor>,
    /// The first page's last applied record.
    initial_applied_seq: Option<Seq>,
    /// Whether the caller has named a position, and so means the tables that had its names there.
    has_start: bool,
    delay: Option<Duration>,
}

impl LogReader {
    /// Starts at `from`, or at the oldest retained record. Without `follow`, it ends with the page that reaches
    /// the log's end at the start, however fast the log grows.
    pub fn new(from: Option<Seq>, follow: bool) -> Self {
        Self {
            next: from,
            follow,
            tables: Vec::new(),
            cursor: None,
            initial_applied_seq: None,
            has_start: from.is_some(),
            delay: Some(Duration::ZERO),
        }
    }

    /// Like [`Self::new`], but continues after the record of `cursor`, and only in that cursor's history.
    pub fn resume_after(cursor: Cursor, follow: bool) -> Self {
        let from = Seq(cursor.position.seq.0.saturating_add(1));
        Self { cursor: Some(cursor), ..Self::new(Some(from), follow) }
    }

    /// Limits the records to the changes of `tables`, unless that is empty.
    #[must_use]
    pub fn with_tables(self, tables: Vec<String>) -> Self {
        Self { tables, ..self }
    }

    /// Returns how long to wait before the next request, or `None` at the end.
    pub fn get_delay(&self) -> Option<Duration> {
        self.delay
    }

    /// Returns the request for the next page.
    pub fn create_request(&self) -> AdminRequest {
        AdminRequest::ReadLog {
            from: self.next,
            epoch: self.cursor.map(|cursor| cursor.epoch),
            tables: self.tables.clone(),
        }
    }

    /// Advances past `page`, and returns its records as JSON Lines.
    ///
    /// # Errors
    /// `failed_precondition` once a restore, a forced recovery or a rollback has reassigned the sequence numbers, or if
    /// the reader starts past the log's end, which a reader of this history never does. It also fails if a
    /// deploy has given a table's name to another table since the reader's start.
    pub fn accept_page(&mut self, page: LogPage) -> Result<String, CallError> {
        let initial_applied_seq = *self.initial_applied_seq.get_or_insert(page.applied_seq);
        let last_seq = Seq(page.next.0.saturating_sub(1));
        let branch = page.ended_branches.find_branch(last_seq).or(page.branch);
        let previous = self.cursor.replace(Cursor { branch, ..Cursor::end_of(page.epoch, last_seq) });
        if previous.is_some_and(|previous| {
            previous.epoch != page.epoch || page.ended_branches.excludes_cursor(page.branch, previous)
        }) {
            let message = "the cluster was restored or recovered, so the records read so far may be lost";
            return Err(CallError::system(SystemCode::FailedPrecondition, message));
        }
        if page.next > page.applied_seq.next() {
            let message = format!(
                "cannot start at record {}, because the log ends at record {}; the cluster may have been restored or recovered",
                page.next, page.applied_seq
            );
            return Err(CallError::system(SystemCode::FailedPrecondition, message));
        }
        if let Some((name, seq)) =
            page.replaced_table.filter(|(_, seq)| self.has_start || *seq > initial_applied_seq)
        {
            let message = format!(
                "the deploy of record {seq} dropped or renamed the table {name:?}, and another table has that name now; \
                 export it again, or read the log without naming a table"
            );
            return Err(CallError::system(SystemCode::FailedPrecondition, message));
        }
        self.next = Some(page.next);
        self.delay = (self.follow || page.next <= initial_applied_seq)
            .then_some(if page.next > page.applied_seq { FOLLOW_INTERVAL } else { Duration::ZERO });
        let mut lines = String::from_iter(page.lines.iter().flat_map(|line| [line, "\n"])).into_bytes();
        escape_line_separators(&mut lines, 0);
        Ok(String::from_utf8(lines).expect("escapes are ASCII"))
    }
}

#[cfg(test)]
mod tests {
    use curlew_types::Epoch;

    use super::*;

    fn create_page(epoch: u64, next: u64, applied_seq: u64) -> LogPage {
        let (next, applied_seq) = (Seq(next), Seq(applied_seq));
        LogPage {
            lines: vec!["{}".into()],
            next,
            applied_seq,
            epoch: Epoch(epoch),
            branch: Some(curlew_types::Branch::FIRST),
            ended_branches: Default::default(),
            replaced_table: None,
        }
    }

    #[test]
    fn a_reader_without_follow_ends_although_the_log_grows() {
        let mut reader = LogReader::new(None, false);
        assert_eq!(reader.accept_page(create_page(1, 5, 9)).unwrap(), "{}\n");
        assert_eq!(reader.get_delay(), Some(Duration::ZERO));
        assert_eq!(
            reader.create_request(),
            AdminRequest::ReadLog { from: Some(Seq(5)), epoch: Some(Epoch(1)), tables: Vec::new() }
        );
        reader.accept_page(create_page(1, 10, 50)).unwrap();
        assert_eq!(reader.get_delay(), None);
    }

    #[test]
    fn a_replaced_table_fails_a_reader_unless_it_began_later_without_a_position() {
        let create_replaced_page =
            |seq| LogPage { replaced_table: Some(("jobs".into(), Seq(seq))), ..create_page(1, 5, seq) };
        assert!(LogReader::new(Some(Seq(2)), true).accept_page(create_replaced_page(9)).is_err());
        let mut reader = LogReader::new(None, true);
        for _ in 0..2 {
            reader.accept_page(create_replaced_page(9)).unwrap();
        }
        let error = reader.accept_page(create_replaced_page(10)).unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::FailedPrecondition));
    }

    #[test]
    fn a_following_reader_waits_at_the_end_and_fails_in_another_epoch() {
        let mut reader = LogReader::new(None, true);
        reader.accept_page(create_page(1, 10, 9)).unwrap();
        assert_eq!(reader.get_delay(), Some(FOLLOW_INTERVAL));
        let error = reader.accept_page(create_page(2, 11, 10)).unwrap_err();
        assert_eq!(error.system_code(), Some(SystemCode::FailedPrecondition));
    }
}
