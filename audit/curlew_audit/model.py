"""A sequential model of app/app.ts."""

from dataclasses import dataclass, field, replace

from curlew_audit.history import JsonObject

ACCOUNT_COUNT = 8
INITIAL_BALANCE = 100
SLOT_COUNT = 16
BRANCH_COUNT = 4
ACCESS_PERIOD = 3


@dataclass(frozen=True)
class Claim:
    """The holder of a slot, and the due time of its expiry task."""

    holder: str
    due_ms: int


@dataclass(frozen=True)
class State:
    """The application's state after one journal entry."""

    balances: tuple[int, ...] = ()
    aliases: dict[int, str | None] = field(default_factory=dict)
    claims: dict[int, Claim] = field(default_factory=dict)

    def get_rejection_code(self, kind: str, args: JsonObject) -> str | None:
        """Returns the code with which this state rejects the operation, if it does."""
        if kind == "transfer" and self.balances[args["source"]] < args["amount"]:
            return "insufficient_funds"
        if kind == "setAlias" and args["alias"] is not None:
            owners = {account for account, alias in self.aliases.items() if alias == args["alias"]}
            return "duplicate_key" if owners - {args["account"]} else None
        if kind == "claim" and args["slot"] in self.claims and not args["replace"]:
            return "taken"
        if kind == "release" and args["slot"] not in self.claims:
            return "not_held"
        return None

    def apply_entry(self, entry: JsonObject) -> "State":
        """Returns the state after the journal entry."""
        args = entry["args"]
        match entry["kind"]:
            case "setUp":
                return State((INITIAL_BALANCE,) * ACCOUNT_COUNT)
            case "transfer":
                balances = list(self.balances)
                balances[args["source"]] -= args["amount"]
                balances[args["target"]] += args["amount"]
                return replace(self, balances=tuple(balances))
            case "setAlias":
                return replace(self, aliases=self.aliases | {args["account"]: args["alias"]})
            case "claim":
                claim = Claim(args["operationId"], entry["timeMs"] + args["delayMs"])
                return replace(self, claims=self.claims | {args["slot"]: claim})
            case "release" | "expire":
                claims = {slot: claim for slot, claim in self.claims.items() if slot != args["slot"]}
                return replace(self, claims=claims)
        return self

    def to_query_result(self) -> JsonObject:
        """Returns the `state` field that `readState` must return."""
        aliases = [[self.aliases.get(account), account] for account in range(len(self.balances))]
        return {
            "balances": list(self.balances),
            "aliases": sorted(aliases, key=lambda pair: (pair[0] or "", pair[1])),
            "holders": [[slot, claim.holder] for slot, claim in sorted(self.claims.items())],
            "dueTimesMs": [self.claims[slot].due_ms if slot in self.claims else None for slot in range(SLOT_COUNT)],
        }


def replay_journal(journal: list[JsonObject]) -> list[State]:
    """Returns the state at each position, from position 0."""
    states = [State()]
    for entry in journal:
        states.append(states[-1].apply_entry(entry))
    return states


def get_event_rooms(entry: JsonObject) -> list[str]:
    """Returns the rooms to which the entry's commit emits, in order."""
    rooms = ["ledger", f"branch:{entry['position'] % BRANCH_COUNT}"]
    return rooms if entry["subject"] is None else [*rooms, f"owner:{entry['subject']}"]
