//! Every limit that an application or a client can reach. `docs/reference/limits.md` lists them for users.

const KIB: usize = 1024;
const MIB: usize = 1024 * KIB;

/// The size of a WebSocket message or an HTTP body from a client.
pub const MAX_REQUEST_BYTES: usize = 4 * MIB;
/// The size of a deploy request: the bundle and its source map.
pub const MAX_DEPLOY_BYTES: usize = 16 * MIB;
/// The encoded size of all declarations, with their defaults filled in. A deploy's record holds them.
pub const MAX_CATALOG_BYTES: usize = 4 * MIB;
/// The depth of arrays and objects in any value.
pub const MAX_NESTING_DEPTH: usize = 64;
/// The length of a procedure, table, field, index, room or event name.
pub const MAX_NAME_BYTES: usize = 128;
/// The length of a room address, a task key, an idempotency key or a subject.
pub const MAX_IDENTIFIER_BYTES: usize = 256;
/// The length of a token.
pub const MAX_TOKEN_BYTES: usize = 8 * KIB;
/// The rooms of one connection.
pub const MAX_ROOMS_PER_CONNECTION: usize = 4096;
/// The live queries of one connection.
pub const MAX_WATCHES_PER_CONNECTION: usize = 4096;
/// The size of their results together.
pub const MAX_WATCHED_BYTES_PER_CONNECTION: usize = 32 * MIB;
/// The live queries of one subject on one node.
pub const MAX_WATCHES_PER_SUBJECT: usize = 16_384;
/// Their memory: requests, results and read sets. A shared result counts for only one of its watchers.
pub const MAX_WATCH_BYTES_PER_SUBJECT: usize = 128 * MIB;
/// The live queries of one node.
pub const MAX_WATCHES_PER_NODE: usize = 1_000_000;
/// How long the verdict of a room's access function holds, if the function read the time.
pub const ACCESS_TIME_VALIDITY_MS: u64 = 1_000;
/// The unanswered requests of one connection.
pub const MAX_REQUESTS_PER_CONNECTION: usize = 1024;
/// The unwritten replies past which a connection is ended. It still gets those replies.
pub const MAX_UNREAD_REPLY_BYTES: usize = 64 * MIB;

/// The fields of one table or object type, and the indexes of one table.
pub const MAX_FIELDS_PER_TYPE: usize = 256;
/// The values of one enum.
pub const MAX_ENUM_VALUES: usize = 4096;
/// The encoded size of a value after its defaults are filled in.
pub const MAX_CHECKED_VALUE_BYTES: usize = 32 * MIB;
/// The encoded size of one row.
pub const MAX_ROW_BYTES: usize = MIB;
/// The encoded size of a primary key, and of an index's fields.
pub const MAX_KEY_BYTES: usize = 2 * KIB;
/// The encoded size of one event's data.
pub const MAX_EVENT_BYTES: usize = MIB;
/// The length of an error's message. A longer one is truncated.
pub const MAX_ERROR_MESSAGE_BYTES: usize = 4 * KIB;
/// The bytes of a caller's text that an error's message repeats.
pub const MAX_QUOTED_BYTES: usize = 64;

/// The rows that one call reads.
pub const MAX_ROWS_READ_PER_CALL: usize = 32_000;
/// The rows that one call writes.
pub const MAX_ROWS_WRITTEN_PER_CALL: usize = 4_000;
/// The tasks that one call schedules or cancels.
pub const MAX_TASK_CHANGES_PER_CALL: usize = 4_000;
/// The events that one call emits.
pub const MAX_EVENTS_PER_CALL: usize = 4_000;
/// The bytes of rows, events, tasks and result that one call produces.
pub const MAX_OUTPUT_BYTES_PER_CALL: usize = 8 * MIB;
/// The index entries that one call adds and removes, and its published rows as objects with their defaults.
pub const MAX_DERIVED_BYTES_PER_CALL: usize = 64 * MIB;
/// The encoded effects and result of one call or deploy. It is half of what a link carries, because the record of a
/// task's failure holds the task again, with its error.
pub const MAX_RECORD_BYTES: usize = 32 * MIB;
/// The time for which one call runs.
pub const MAX_CALL_DURATION_MS: u64 = 1_000;
/// The interpreter memory that one call allocates.
pub const MAX_CALL_MEMORY_BYTES: usize = 128 * MIB;
/// The interpreter stack that one call uses.
pub const MAX_CALL_STACK_BYTES: usize = MIB;
/// The functions of `ctx` that run inside one another, through the getters of their arguments.
pub const MAX_NESTED_CONTEXT_CALLS: usize = 8;
/// The lines that one call logs. Each is truncated like an error's message.
pub const MAX_LOG_LINES_PER_CALL: usize = 100;
/// A URL, a query string or a part of one that a procedure parses or escapes.
pub const MAX_URL_BYTES: usize = 4 * MIB;

/// How long a node holds a call before it answers `outcome_unknown` or `unavailable`.
pub const CALL_TIMEOUT_MS: u64 = 10_000;
/// How long after a gateway sends a call without a session the leader may still run it.
pub const MAX_FORWARDED_CALL_AGE_MS: u64 = 30_000;
/// How long after its commit a retry with the same idempotency key gets the stored outcome.
pub const IDEMPOTENCY_WINDOW_MS: u64 = 10 * 60_000;
/// How long after its commit an idempotency key does not run again, as far as the budget for its fingerprint allows.
pub const USED_KEY_RETENTION_MS: u64 = 24 * 60 * 60_000;
/// How long after its first send a session's call may run. Its outcome is kept for twice as long.
pub const SESSION_RETENTION_MS: u64 = 60 * 60_000;
/// A result or an error with more bytes is large. Clients acknowledge it, and it has a separate budget.
pub const MAX_SMALL_RESULT_BYTES: usize = KIB;
/// The size of the stored outcomes with large results. One subject may hold half.
pub const MAX_LARGE_OUTCOME_BYTES: u64 = 1 << 30;
/// The size of all other stored outcomes, with their sessions.
pub const MAX_OUTCOME_TABLE_BYTES: u64 = 2 << 30;
/// The part of that size which one subject may hold.
pub const MAX_OUTCOME_BYTES_PER_SUBJECT: u64 = 1 << 30;

/// The calls that one subject, or one anonymous address, makes through one gateway in a second, by default.
pub const DEFAULT_MAX_CALLS_PER_S: u32 = 200_000;
/// The same for joins, resumes and token refreshes.
pub const DEFAULT_MAX_JOINS_PER_S: u32 = 50_000;
/// The shares of a node that callers without a token have. They are few, because addresses are cheap.
pub const ADDRESS_GROUP_COUNT: usize = 16;
/// The mutations that wait for the leader's executor.
pub const MAX_PENDING_MUTATIONS: usize = 131_072;
/// The queries and joins that wait for one node's workers.
pub const MAX_WAITING_QUERIES: usize = 65_536;
/// The size of the arguments in each of those two queues.
pub const MAX_PENDING_BYTES: usize = 64 * MIB;
/// How long a query waits for a worker, which also bounds how long it pins its version.
pub const MAX_QUERY_WAIT_MS: u64 = 2_000;
/// How long a mutation waits for the executor.
pub const MAX_MUTATION_WAIT_MS: u64 = 5_000;
/// How long a mutation waits on the leader for the previous one of its session.
pub const MAX_PREVIOUS_WAIT_MS: u64 = 2_000;
/// How long a gateway queues the calls of a procedure before it counts their backlog as overload.
pub const OVERLOAD_GRACE_MS: u64 = 1_000;
/// The time that an admitted call spends in a node's queue during overload, and again in its gateway's.
pub const TARGET_QUEUE_DELAY_MS: u64 = 20;
/// A backlog of calls that has lasted this long is a standing one, for which batches become longer.
pub const STANDING_BACKLOG_MS: u64 = 100;
/// The least time between two batches of a link, and between two rounds of replication, from then on.
pub const BACKLOG_BATCH_INTERVAL_MS: u64 = 6;
/// How long that interval outlasts the backlog, which the shorter one would often bring back.
pub const BACKLOG_BATCH_RETENTION_MS: u64 = 1_000;
/// The waiting calls of one procedure that are not overload, however slow it is.
pub const MIN_OVERLOAD_BACKLOG: usize = 32;
/// The highest mean of the `retryAfterMs` of calls that are refused as excess.
pub const MAX_RETRY_AFTER_MS: u64 = 1_000;

/// The unkeyed tasks that are kept after their last attempt failed. A further one replaces the oldest.
pub const MAX_FAILED_UNKEYED_TASKS: u32 = 10_000;
/// The delay at which a task's backoff stops doubling, unless the declared backoff is itself longer.
pub const MAX_TASK_RETRY_DELAY_MS: u64 = 60 * 60_000;
/// The task attempts in one `advanceTime` of `curlew test`, whose response the test's runtime must hold.
pub const MAX_ATTEMPTS_PER_ADVANCE: usize = 100_000;

/// The body of an action's request or response, and of an endpoint's response.
pub const MAX_HTTP_BODY_BYTES: usize = MIB;
/// The headers of such a message, and the URL of an action's request.
pub const MAX_HTTP_HEAD_BYTES: usize = 32 * KIB;
/// An action's `timeoutMs`, by default.
pub const DEFAULT_ACTION_TIMEOUT_MS: u64 = 30_000;
/// The highest `timeoutMs`.
pub const MAX_ACTION_TIMEOUT_MS: u64 = 10 * 60_000;
/// An action's `concurrency`, by default.
pub const DEFAULT_ACTION_CONCURRENCY: u64 = 2_048;
/// The `concurrencyPerOrigin` of an action that declares neither limit.
pub const DEFAULT_ACTION_CONCURRENCY_PER_ORIGIN: u64 = 256;
/// The highest `concurrency`.
pub const MAX_ACTION_CONCURRENCY: u64 = 16_384;
/// The longest delay that an origin's `Retry-After` causes.
pub const MAX_ACTION_RETRY_AFTER_MS: u64 = 24 * 60 * 60_000;
/// A presence's `graceMs`, by default.
pub const DEFAULT_PRESENCE_GRACE_MS: u64 = 5_000;
/// The highest `graceMs`.
pub const MAX_PRESENCE_GRACE_MS: u64 = 24 * 60 * 60_000;
/// The least grace period of the subjects of a lost gateway, and of all subjects after a change of leader.
pub const MIN_RECONNECTION_GRACE_MS: u64 = 30_000;
/// The presences of one application.
pub const MAX_PRESENCE_DECLARATIONS: u64 = 8;
/// The highest `windowMs` of a rate limit.
pub const MAX_RATE_LIMIT_WINDOW_MS: u64 = 24 * 60 * 60_000;

/// How long events stay in the history.
pub const HISTORY_RETENTION_MS: u64 = 10 * 60_000;
/// The size of the history.
pub const MAX_HISTORY_BYTES: u64 = 1 << 30;

/// The backups, and the exports, that one node has open.
pub const MAX_BULK_SESSIONS: usize = 8;
/// How long one of them stays open without a request.
pub const BULK_SESSION_TIMEOUT_MS: u64 = 5 * 60_000;
/// The text of one imported row. JSON may take six bytes for each byte of a stored row.
pub const MAX_ROW_TEXT_BYTES: usize = 8 * MIB;

/// How long a node serves without proof of a live majority.
pub const MAJORITY_TIMEOUT_MS: u64 = 1_000;

/// The stored rows that one record of a deploy in progress reads while calls are running.
pub const BACKFILL_ROWS_PER_RECORD: u32 = 512;
/// The rows in one page of `$readRows`.
pub const MAX_ROWS_PER_PAGE: usize = 1_000;
/// The tasks in one page of the list that admins read.
pub const MAX_TASKS_PER_PAGE: usize = 1_000;
/// The size of the arguments that this list shows.
pub const MAX_LISTED_ARGUMENT_BYTES: usize = 64 * KIB;
