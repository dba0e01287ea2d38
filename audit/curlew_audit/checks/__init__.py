"""Pure checks of a recorded history. Each yields the findings for the promises in report.py."""

from curlew_audit.checks import (
    availability,
    calls,
    events,
    guards,
    integrations,
    journal,
    market,
    moves,
    order,
    revocations,
)
from curlew_audit.history import Finding, History
from curlew_audit.model import replay_journal


def check_history(history: History) -> list[Finding]:
    """Returns every finding, including those made during the run."""
    states = replay_journal(history.journal)
    return [
        *history.live_findings,
        *journal.check_entries(history, states),
        *journal.check_expiry_tasks(history, states),
        *journal.check_interval_tasks(history),
        *journal.check_job_runs(history),
        *calls.check_operations(history),
        *calls.check_responses(history, states),
        *order.check_sequence_numbers(history),
        *order.check_real_time_order(history),
        *order.check_session_order(history.attempts),
        *order.check_journal_session_order(history),
        *events.check_streams(history),
        *availability.check_isolations(history),
        *availability.check_progress(history),
        *availability.check_fairness(history),
        *market.check_market(history),
        *revocations.check_revocations(history),
        *guards.check_guards(history),
        *moves.check_moves(history),
        *integrations.check_integrations(history),
    ]
