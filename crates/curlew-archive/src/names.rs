//! The paths of an archive's files. A name says what its file covers, so a listing is enough to plan a restore.

use std::fmt;

use curlew_types::{Branch, Cursor, Epoch, Seq};

pub(crate) const TIMELINES_DIRECTORY: &str = "timelines";
pub(crate) const RANGES_DIRECTORY: &str = "ranges";
/// Follows a base's name in that of an empty file, which says that the base does not lead to its timeline's end.
pub(crate) const BROKEN_SUFFIX: &str = ".broken";

/// Returns the path of the range file with this hash. All bases share those files.
pub fn format_range_path(file_hash: u128) -> String {
    format!("{RANGES_DIRECTORY}/checkpoint-{file_hash:032x}")
}

/// Returns the hash of a range file, or of a copy of one, whose name continues with a dot and a lease id.
pub(crate) fn parse_range_name(name: &str) -> Option<u128> {
    u128::from_str_radix(name.strip_prefix("checkpoint-")?.split('.').next()?, 16).ok()
}

/// Splits `name` into numbers of the given radixes.
fn parse_fields<const COUNT: usize>(name: &str, radixes: [u32; COUNT]) -> Option<[u64; COUNT]> {
    let fields: [&str; COUNT] = Vec::from_iter(name.split('-')).try_into().ok()?;
    let numbers =
        fields.into_iter().zip(radixes).map(|(field, radix)| u64::from_str_radix(field, radix).ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}

/// The directory of a timeline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimelineName {
    /// 1 for an archive's first timeline, and then consecutive.
    pub number: u32,
    /// The cluster that it was copied from.
    pub cluster_id: u64,
    /// The epoch of all its states.
    pub epoch: Epoch,
    /// The branch in which it starts.
    pub branch: Branch,
}

impl fmt::Display for TimelineName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { number, cluster_id, epoch: Epoch(epoch), branch: Branch(branch) } = self;
        write!(formatter, "{number:06}-{cluster_id:016x}-{epoch:016x}-{branch:08x}")
    }
}

impl TimelineName {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [number, cluster_id, epoch, branch] = parse_fields(text, [10, 16, 16, 16])?;
        Some(Self { number: number as u32, cluster_id, epoch: Epoch(epoch), branch: Branch(branch as u32) })
            .filter(|name| name.to_string() == text)
    }

    /// Returns the end of its record `seq`, which is of `branch`.
    pub fn create_cursor(&self, seq: Seq, branch: Branch) -> Cursor {
        Cursor { branch: Some(branch), ..Cursor::end_of(self.epoch, seq) }
    }

    pub(crate) fn format_bases_directory(&self) -> String {
        format!("{TIMELINES_DIRECTORY}/{self}/bases")
    }

    pub(crate) fn format_log_directory(&self) -> String {
        format!("{TIMELINES_DIRECTORY}/{self}/log")
    }

    pub(crate) fn format_parity_directory(&self) -> String {
        format!("{TIMELINES_DIRECTORY}/{self}/parity")
    }

    pub(crate) fn format_parity_path(&self, name: &LogName) -> String {
        format!("{}/{name}", self.format_parity_directory())
    }

    /// Returns the path of its [`HeadFile`](crate::HeadFile).
    pub fn format_head_path(&self) -> String {
        format!("{TIMELINES_DIRECTORY}/{self}/head")
    }

    /// Returns the path of one of its [`BaseFile`](crate::BaseFile)s.
    pub fn format_base_path(&self, name: &BaseName) -> String {
        format!("{}/{name}", self.format_bases_directory())
    }

    /// Returns the path of the empty file that marks the base `name` as not leading to the timeline's end.
    pub fn format_broken_mark_path(&self, name: &BaseName) -> String {
        self.format_base_path(name) + BROKEN_SUFFIX
    }

    /// Returns the path of one of its [`LogFile`](crate::LogFile)s.
    pub fn format_log_path(&self, name: &LogName) -> String {
        format!("{}/{name}", self.format_log_directory())
    }
}

/// The name of a base.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BaseName {
    /// Its last record.
    pub seq: Seq,
    /// That record's cluster time.
    pub time_ms: u64,
    /// The cluster time at which the copy began. It is later if the cluster was idle.
    pub copied_at_ms: u64,
    /// That record's branch.
    pub branch: Branch,
}

impl fmt::Display for BaseName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seq: Seq(seq), time_ms, copied_at_ms, branch: Branch(branch) } = self;
        write!(formatter, "{seq:020}-{time_ms}-{copied_at_ms}-{branch:08x}")
    }
}

impl BaseName {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [seq, time_ms, copied_at_ms, branch] = parse_fields(text, [10, 10, 10, 16])?;
        Some(Self { seq: Seq(seq), time_ms, copied_at_ms, branch: Branch(branch as u32) })
            .filter(|name| name.to_string() == text)
    }
}

/// The name of a log file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogName {
    /// Its last record. It comes first, so that a listing can start after a base.
    pub last_seq: Seq,
    /// Its first record.
    pub first_seq: Seq,
    /// The last record's cluster time.
    pub last_time_ms: u64,
    /// The last record's branch.
    pub branch: Branch,
}

impl fmt::Display for LogName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { last_seq: Seq(last_seq), first_seq: Seq(first_seq), last_time_ms, branch: Branch(branch) } =
            self;
        write!(formatter, "{last_seq:020}-{first_seq}-{last_time_ms}-{branch:08x}")
    }
}

impl LogName {
    pub(crate) fn parse(text: &str) -> Option<Self> {
        let [last_seq, first_seq, last_time_ms, branch] = parse_fields(text, [10, 10, 10, 16])?;
        Some(Self {
            last_seq: Seq(last_seq),
            first_seq: Seq(first_seq),
            last_time_ms,
            branch: Branch(branch as u32),
        })
        .filter(|name| name.to_string() == text)
    }

    /// Returns a text that sorts just before the names of the files that reach record `seq`.
    pub(crate) fn format_offset(seq: Seq) -> String {
        format!("{:020}", seq.0)
    }
}
