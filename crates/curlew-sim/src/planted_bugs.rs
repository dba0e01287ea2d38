//! The bugs that `curlew-sim plant` plants. When the production source changes, update the edit.

pub struct Bug {
    pub name: &'static str,
    /// Each edit is a file below `crates`, a text that occurs once in it, and what replaces that text.
    pub edits: &'static [(&'static str, &'static str, &'static str)],
}

pub const BUGS: &[Bug] = &[
    Bug {
        name: "skip-read-barrier",
        edits: &[(
            "curlew-replica/src/route.rs",
            "_ if has_applied =>",
            "_ if has_applied || after.is_none() =>",
        )],
    },
    Bug {
        name: "ignore-read-cursor",
        edits: &[(
            "curlew-replica/src/route.rs",
            "after.is_some_and(|after| after.position <= end.position)",
            "after.is_some()",
        )],
    },
    Bug {
        name: "hedge-without-cursor",
        edits: &[(
            "curlew-gateway/src/core/calls/mod.rs",
            "let hedge = pending.call.clone();",
            "let mut hedge = pending.call.clone();
            if let CallMode::Query { after: Some(after) } = &mut hedge.mode {
                after.position.seq.0 = 0;
            }",
        )],
    },
    Bug {
        name: "move-stream-to-the-present",
        edits: &[(
            "curlew-replica/src/router/streams.rs",
            "self.phase = Phase::Started { frontier, sent_frontier: frontier.position };",
            "self.phase = Phase::Started { frontier: end, sent_frontier: frontier.position };",
        )],
    },
    Bug {
        name: "omit-previous-without-retry",
        edits: &[(
            "curlew-client-core/src/requests.rs",
            "self.ordered_ids.range(..id)",
            "self.ordered_ids.range(..if request.can_retry { id } else { 0 })",
        )],
    },
    Bug {
        name: "resume-from-newest-cursor-after-move",
        edits: &[(
            "curlew-client-core/src/standby.rs",
            "self.reset_connection();",
            "self.reset_connection(); self.stream_cursor = self.newest_cursor.or(self.stream_cursor);",
        )],
    },
    Bug {
        name: "write-to-lent-socket",
        edits: &[(
            "curlew-gateway/src/core/schedule.rs",
            "FlushState::Lent { priority: ref mut owed, .. } =>",
            "FlushState::Lent { priority: ref mut owed, .. } if priority != Priority::Urgent =>",
        )],
    },
    Bug {
        name: "keep-overlay",
        edits: &[(
            "curlew-replica/src/executor/mod.rs",
            "self.replace_phase(permit.map_or(Phase::Stopped, Phase::Starting), outbox);",
            "match (&mut self.phase, permit) {
                (Phase::Running(pipeline), permit) => pipeline.permit = permit.unwrap_or(pipeline.permit),
                (phase, permit) => *phase = permit.map_or(Phase::Stopped, Phase::Starting),
            }",
        )],
    },
    Bug {
        name: "execute-before-log-is-applied",
        edits: &[("curlew-replica/src/executor/mod.rs", " if index >= permit.start_index", "")],
    },
    Bug {
        name: "skip-speculation-validation",
        edits: &[(
            "curlew-state/src/store/pending.rs",
            "(base_seq, reads.list_key_hashes(),",
            "(base_seq, std::iter::empty(),",
        )],
    },
    Bug {
        name: "forget-writes-behind-slow-call",
        edits: &[(
            "curlew-state/src/store/pending.rs",
            "remove_through(self.pruned_seq)",
            "remove_through(base.seq())",
        )],
    },
    Bug {
        name: "admit-slow-call-once",
        edits: &[(
            "curlew-replica/src/executor/sequencer.rs",
            "Work::Call(_) => self.admit_call(",
            "Work::Call(_) => matches!(turn, Turn::Finished(_)) || self.admit_call(",
        )],
    },
    Bug {
        name: "commit-cancelled-slow-task",
        edits: &[
            (
                "curlew-replica/src/executor/sequencer.rs",
                "let is_admitted =",
                "if let (Work::Task(task), Turn::Finished(run)) = (&self.table[id].work, turn)
                && let (None, Some(task)) = (step.pipeline.overlay.read_task_at(&task.position), &run.result.task)
            {
                step.pipeline.overlay.commit_cancelled_task(step.time_ms, task);
            }
            let is_admitted =",
            ),
            (
                "curlew-state/src/overlay.rs",
                "    /// Adds a record that only advances time.",
                "pub fn commit_cancelled_task(&mut self, time_ms: u64, task: &DueTask) {
                self.append_record(time_ms, &Origin::Task(task.occurrence.clone()), &Ok(Payload::NULL));
            }",
            ),
        ],
    },
    Bug {
        name: "trust-prepared-admission",
        edits: &[("curlew-state/src/outcomes/pending.rs", "&& last_write_seq <= prepared.version_seq", "")],
    },
    Bug {
        name: "forget-outcomes-in-checkpoint",
        edits: &[(
            "curlew-state/src/loader.rs",
            ") -> Result<(), LoadError> {",
            ") -> Result<(), LoadError> {
                use crate::store::{OUTCOME_EXPIRY_TREE, OUTCOMES_TREE};
                if [OUTCOMES_TREE, OUTCOME_EXPIRY_TREE].contains(&tree) { return Ok(()); }",
        )],
    },
    Bug {
        name: "skip-expiry-in-group",
        edits: &[(
            "curlew-state/src/state.rs",
            "spans.push(BatchSpan::new(spans.last(), &next, self.metadata.time_ms));",
            "spans.push(BatchSpan::new(spans.last(), &next, 0));",
        )],
    },
    Bug {
        name: "checkpoint-misses-cell-value",
        edits: &[(
            "curlew-btree/src/view.rs",
            "node.has_cell_changed_after(version)",
            "node.has_cell_changed_after(u64::MAX)",
        )],
    },
    Bug {
        name: "lose-update-of-full-cell",
        edits: &[("curlew-btree/src/cell.rs", "else { return false };", "else { return true };")],
    },
    Bug {
        name: "read-later-cell-value",
        edits: &[("curlew-btree/src/cell_slots.rs", "(stamp <= max_stamp) &", "(max_stamp > 0) &")],
    },
    Bug {
        name: "checkpoint-misses-override",
        edits: &[(
            "curlew-btree/src/view.rs",
            "1 if node.find_last_change() <= version",
            "_ if node.header().birth <= version",
        )],
    },
    Bug {
        name: "omit-gap-notice",
        edits: &[("curlew-replica/src/router/streams.rs", "gaps: page.gaps,", "gaps: Vec::new(),")],
    },
    Bug {
        name: "serve-without-majority",
        edits: &[("curlew-replica/src/router/mod.rs", "!self.consensus.has_majority ||", "")],
    },
    Bug {
        name: "follow-fastest-clock",
        edits: &[(
            "curlew-replica/src/cluster_clock.rs",
            "walls.sort_unstable();",
            "walls = vec![*walls.iter().max().unwrap(); 3];",
        )],
    },
    Bug {
        name: "never-compact-log",
        edits: &[(
            "curlew-replica/src/driver/checkpoints.rs",
            "consensus.compact(self.latest.index, kept_bytes)",
            "consensus.compact(self.latest.index, 1 << 40)",
        )],
    },
    Bug {
        name: "replicate-evicted-entries-without-data",
        edits: &[
            (
                "curlew-consensus/src/entry_reader.rs",
                "if index > log.get_evicted_index() {",
                "if index > 0 {",
            ),
            ("curlew-consensus/src/log.rs", "assert!(index > self.evicted_index,", "assert!(index > 0,"),
        ],
    },
    Bug {
        name: "acknowledge-before-sync",
        edits: &[("curlew-consensus/src/writes.rs", "if write <= self.completed {", "if true {")],
    },
    Bug {
        name: "emit-before-commit",
        edits: &[(
            "curlew-consensus/src/applier.rs",
            "(emitted + 1..=group.get_commit_index())",
            "(emitted + 1..=if group.is_leader() && group.get_membership().is_formed() { log.get_last_index() } else { group.get_commit_index() })",
        )],
    },
    Bug {
        name: "trust-wiped-disk",
        edits: &[
            (
                "curlew-consensus/src/rejoin.rs",
                "if member.learner_id != Some(id) {",
                "if let Some(id) = member.voter_id.filter(|_| node.trust.get_condition() == Condition::Empty) {
                    node.group.restart(GroupState { id, ..GroupState::default() }, Arc::default());
                    adopt_id(node, &newest);
                } else if member.learner_id != Some(id) {",
            ),
            ("curlew-consensus/src/discovery.rs", "expected > count", "expected > count && false"),
            ("curlew-consensus/src/peers.rs", "sender.boot_sync_count < earlier_boots_sync_count", "false"),
        ],
    },
    Bug {
        name: "rename-before-sync",
        edits: &[("curlew-storage/src/directory.rs", ".and_then(|()| file.sync())", "")],
    },
    Bug {
        name: "fire-task-twice",
        edits: &[(
            "curlew-state/src/transaction/tasks.rs",
            "record_task_write(overlay, occurrence.key.clone(), next);",
            "crate::tasks::write_task(&mut overlay.store, &occurrence.key, next.as_ref());",
        )],
    },
    Bug {
        name: "drift-interval",
        edits: &[("curlew-state/src/tasks.rs", "(time_ms - elapsed_in_interval_ms)", "time_ms")],
    },
    Bug {
        name: "repeat-missed-occurrences-of-slow-task",
        edits: &[(
            "curlew-state/src/transaction/tasks.rs",
            ".advance_occurrence(start_ms)",
            ".advance_occurrence(overlay.slow_run.map_or(start_ms, |_| occurrence.due_ms))",
        )],
    },
    Bug {
        name: "commit-slow-call-after-its-time",
        edits: &[(
            "curlew-state/src/speculation.rs",
            "has_read_time: self.store.has_read_time(),",
            "has_read_time: false,",
        )],
    },
    Bug {
        name: "release-own-parked-attempts",
        edits: &[("curlew-replica/src/executor/table.rs", "|_| is_decided", "|_| is_decided || true"),
// Parking a call before it enters the window also ends the chain of releases.
("curlew-replica/src/executor/scheduler.rs", "if !self.sequencer.table.may_precede_previous(id)", "if true")],
    },
    Bug {
        name: "run-key-twice",
        edits: &[(
            "curlew-state/src/outcomes/pending.rs",
            "session.is_none_or(is_new)",
            "call.order.is_none() || session.is_none_or(is_new)",
        )],
    },
    Bug {
        name: "reorder-session",
        edits: &[("curlew-state/src/outcomes.rs", "admission = Admission::WaitForPrevious;", "")],
    },
    Bug {
        name: "resume-after-whole-record",
        edits: &[(
            "curlew-gateway/src/core/operations.rs",
            "return cursor;",
            "return Cursor::end_of(cursor.epoch, cursor.position.seq);",
        )],
    },
    Bug {
        name: "keep-grants-after-switch",
        edits: &[(
            "curlew-gateway/src/core/access.rs",
            "expire_grant(shard, membership, frontier.position);",
            "",
        )],
    },
    Bug {
        name: "ignore-writes-during-access-check",
        edits: &[(
            "curlew-replica/src/subscriptions/grants.rs",
            "&& recent_writes.is_unchanged_since(cursor.position.seq, reads)",
            "",
        )],
    },
    Bug {
        name: "end-record-with-each-frame",
        edits: &[("curlew-gateway/src/wire.rs", "=> Self::InsideRecord,", "=> Self::RecordEnd,")],
    },
    Bug {
        name: "omit-deploy-event",
        edits: &[("curlew-state/src/deploy/mod.rs", ".list_deploy_rooms()", ".list_deploy_rooms().take(0)")],
    },
    Bug {
        name: "join-ahead-of-stream",
        edits: &[(
            "curlew-gateway/src/core/operations.rs",
            "if listener.position < running.hold {",
            "if false {",
        )],
    },
    Bug {
        name: "refuse-forwarded-call",
        edits: &[(
            "curlew-gateway/src/core/calls/mod.rs",
            "pending.may_have_run && error.refuses_only_attempt()",
            "false",
        )],
    },
    Bug {
        name: "redirect-executed-call-as-not-run",
        edits: &[(
            "curlew-replica/src/router/replies.rs",
            "outbox.redirect(executed.1.address, true)",
            "outbox.redirect(executed.1.address, false)",
        )],
    },
    Bug {
        name: "serve-query-without-majority",
        edits: &[("curlew-replica/src/link_receiver.rs", " if now <= available_until", "")],
    },
    Bug {
        name: "leave-out-silent-member",
        edits: &[
            (
                "curlew-consensus/src/recovery.rs",
                "find(|name| is_new(name))",
                "find(|name| is_new(name) && false)",
            ),
            (
                "curlew-consensus/src/recovery.rs",
                "silent_names.iter().any(|name| !self.lost_names.contains(name))",
                "false",
            ),
        ],
    },
    Bug {
        name: "recover-from-oldest-log",
        edits: &[(
            "curlew-consensus/src/recovery.rs",
            "is_candidate(report)).max_by_key(",
            "is_candidate(report)).min_by_key(",
        )],
    },
    Bug {
        name: "acknowledge-while-sealed",
        edits: &[(
            "curlew-consensus/src/consensus.rs",
            "has_valid_id() && !node.seal.is_sealed();",
            "has_valid_id();",
        )],
    },
    Bug {
        name: "forget-seal-at-restart",
        edits: &[(
            "curlew-consensus/src/node.rs",
            "seal: self.seal.get_seal().cloned(),
            term,",
            "seal: None, term,",
        )],
    },
    Bug {
        name: "stop-only-at-successor",
        edits: &[(
            "curlew-consensus/src/sealing.rs",
            "(retires_own || !is_in_lineage(node, reported.history.epoch))",
            "retires_own",
        )],
    },
    Bug {
        name: "seal-beside-stopped-rival",
        edits: &[(
            "curlew-consensus/src/sealing.rs",
            "find(|(_, report)| report.has_served_past(&logged.forks))",
            "find(|(_, report)| logged.forks.iter().any(|fork| fork.history == report.log_end.0))",
        )],
    },
    Bug {
        name: "rejoin-without-readmission",
        edits: &[(
            "curlew-consensus/src/sealing.rs",
            "update_seal(node, |seal| seal.record_if_formed(reported));",
            "update_seal(node, |seal| seal.record_if_formed(reported));
            if retires_own && is_latest { set_successor(node, reported.history.epoch); }",
        )],
    },
    Bug {
        name: "replace-data-without-keeping-it",
        edits: &[("curlew-consensus/src/rejoin.rs", "keep_files(node).map(|_| need)", "Some(need)")],
    },
    Bug {
        name: "serve-cursor-of-unretired-epoch",
        edits: &[("curlew-types/src/lineage.rs", "if self.contains_epoch(epoch) ||", "if true ||")],
    },
    Bug {
        name: "miss-write-during-watch-run",
        edits: &[(
            "curlew-replica/src/subscriptions/live_queries.rs",
            "if !recent_writes.is_unchanged_since(round.cursor.position.seq, &reads) {",
            "if false {",
        )],
    },
    Bug {
        name: "keep-watch-results-after-deploy",
        edits: &[(
            "curlew-replica/src/subscriptions/live_queries.rs",
            "Some(_) => self.table.list_evaluations(),",
            "Some(_) => Vec::new(),",
        )],
    },
    Bug {
        name: "share-handler-that-reads-caller-later",
        edits: &[(
            "curlew-replica/src/subscriptions/queue.rs",
            "self.key.scope == Scope::Shared &&",
            "self.key.scope == Scope::Shared && self.previous_result.is_none() &&",
        )],
    },
    Bug {
        name: "extend-invalid-watch-result",
        edits: &[(
            "curlew-replica/src/subscriptions/evaluation.rs",
            "ended.map(|ended| ended.last_valid_round.cursor)",
            "ended.and(None)",
        )],
    },
    Bug {
        name: "show-result-before-access-check",
        edits: &[(
            "curlew-gateway/src/core/watches/evaluations.rs",
            ".reduce(|left, right| left.intersect(&right))",
            ".next()",
        )],
    },
    Bug {
        name: "patch-result-that-client-skipped",
        edits: &[(
            "curlew-gateway/src/core/watches/results.rs",
            "*base_number == base.serial_number",
            "*base_number >= base.serial_number",
        )],
    },
    Bug {
        name: "start-watch-without-cursor",
        edits: &[(
            "curlew-gateway/src/core/watches/registrations.rs",
            "after: query.after }",
            "after: query.after.map(|after| Cursor { position: curlew_types::Position::end_of(Default::default()), ..after }) }",
        )],
    },
    Bug {
        name: "omit-behind-notice",
        edits: &[(
            "curlew-gateway/src/core/watches/group.rs",
            "behind_ids.push(member.frame_id);",
            "",
        )],
    },
    Bug {
        name: "keep-starved-watch-live",
        edits: &[("curlew-protocol/src/watch_link.rs", "LAG_MS: u64 = 1_000;", "LAG_MS: u64 = 60_000;")],
    },
    Bug {
        name: "reply-before-watches",
        edits: &[(
            "curlew-client-core/src/watches.rs",
            "if self.is_reflected(&reply) {",
            "if true {",
        )],
    },
];
