"""The record of one recovery scenario, beyond the calls and frames in its `History`."""

from dataclasses import dataclass, field

from curlew_audit.history import History, JsonObject


def get_epoch(cursor: str) -> str:
    """Returns the epoch of a cursor, whose format docs/reference/protocol.md gives under "Rooms"."""
    return cursor.split("-")[0]


@dataclass
class Export:
    """The table `entries` of a running epoch or, without `epoch`, of files.

    It must hold every entry that a client saw in an epoch of `required_seqs`, through that epoch's sequence number.
    """

    source: str
    epoch: str | None
    start_s: float
    required_seqs: dict[str, float]
    entries: list[JsonObject]


@dataclass
class EpochEnd:
    """The time from which every node of `epoch` is stopped or has reported that it is sealed."""

    epoch: str
    time_s: float


@dataclass
class RecoveryHistory(History):
    """Everything that the checks of a recovery read."""

    exports: list[Export] = field(default_factory=list)
    epoch_ends: list[EpochEnd] = field(default_factory=list)
    # Pairs of epochs of which neither may accept the other's cursors.
    rival_epochs: list[tuple[str, str]] = field(default_factory=list)
    # In the order in which they started to serve.
    epochs: list[str] = field(default_factory=list)
    # The Unix time at which each epoch that this release recovered was seen ready. It assigned all later keys.
    ready_times_ms: dict[str, float] = field(default_factory=dict)
    # The promises that the scenario's faults void, or for which it cannot tell the expected result.
    unchecked_promises: list[str] = field(default_factory=list)
    # Before this time, an earlier release runs, to which the promises about cursors and serial keys do not apply.
    upgrade_s: float = 0
