//! The planted bugs whose situation few or no seeds reach. Each names the test that builds that situation.

use crate::planted_bugs::Bug;

pub struct DirectedBug {
    pub bug: Bug,
    /// The arguments of `cargo test` that select its test.
    pub test_arguments: &'static str,
}

pub const DIRECTED_BUGS: &[DirectedBug] = &[
    DirectedBug {
        bug: Bug {
            name: "accept-late-seal",
            edits: &[(
                "curlew-consensus/src/seal.rs",
                "self.changed_at < observed_at && now < observed_at.saturating_add(MAX_COMMAND_AGE)",
                "true",
            )],
        },
        test_arguments: "-p curlew-sim --lib a_request_to_seal_that_arrives_after_its_command",
    },
    DirectedBug {
        bug: Bug {
            name: "serve-abandoned-recovery",
            edits: &[(
                "curlew-consensus/src/sealing.rs",
                "let Some((name, rival)) = rival else",
                "let Some((name, rival)) = rival.filter(|_| false) else",
            )],
        },
        test_arguments: "-p curlew-sim --lib the_restarted_node_of_an_abandoned_recovery",
    },
    DirectedBug {
        bug: Bug {
            name: "delete-unloaded-log",
            edits: &[(
                "curlew-consensus/src/kept_files.rs",
                "= damage.abandoned_files else",
                "= damage.abandoned_files.filter(|_| false) else",
            )],
        },
        test_arguments: "-p curlew-sim --lib a_lost_member_that_returns_damaged",
    },
    DirectedBug {
        bug: Bug {
            name: "recover-past-damaged-log",
            edits: &[("curlew-consensus/src/recovery.rs", "if !self.skips_damaged &&", "if false &&")],
        },
        test_arguments: "-p curlew-sim --lib a_damaged_member_of_a_recovery",
    },
    DirectedBug {
        bug: Bug {
            name: "keep-files-without-reading-them",
            edits: &[(
                "curlew-replica/src/checkpointer/keep.rs",
                "if written_index < Some(self.applied_index) {",
                "if false {",
            )],
        },
        test_arguments: "-p curlew-sim --lib a_sealed_node_whose_files_are_damaged",
    },
    DirectedBug {
        bug: Bug {
            name: "install-partial-backfill",
            edits: &[(
                "curlew-state/src/deploy/mod.rs",
                "staged.complete_backfill(trees, &self.catalog);",
                "",
            )],
        },
        test_arguments: "-p curlew-state --test state a_replay_through_a_backfill",
    },
    DirectedBug {
        bug: Bug {
            name: "refuse-retry-for-all-attempts",
            edits: &[(
                "curlew-gateway/src/core/calls/mod.rs",
                "&& pending.may_have_other_request",
                "&& pending.may_have_other_request && error.is_admission_refusal()",
            )],
        },
        test_arguments: "-p curlew-sim --lib an_attempt_that_is_delayed_past_its_refused_retry",
    },
    DirectedBug {
        bug: Bug {
            name: "let-replies-overtake-results",
            edits: &[(
                "curlew-gateway/src/core/watch_frames.rs",
                "connection.outbox.has_watch_frames()",
                "connection.stalled_since.is_some() || connection.outbox.len() > 64 << 10",
            )],
        },
        test_arguments: "-p curlew-sim --lib replies_that_fill_a_connection",
    },
    DirectedBug {
        bug: Bug {
            name: "let-replies-overtake-events",
            edits: &[(
                "curlew-gateway/src/core/delivery.rs",
                "listeners::queue_events_behind_frames(shard, id);",
                "",
            )],
        },
        test_arguments: "-p curlew-sim --lib replies_that_fill_a_connection",
    },
    DirectedBug {
        bug: Bug {
            name: "ignore-overdue-link",
            edits: &[(
                "curlew-gateway/src/core/watches/mod.rs",
                "is_overdue: self.is_link_overdue };",
                "is_overdue: false };",
            )],
        },
        test_arguments: "-p curlew-sim --lib a_watch_stops_being_live_if_the_only_node",
    },
];
