# A forced recovery drops writes that a survivor holds (D1)

**Found by** an independent model tester of recovery.

## How it showed

Figure 8 of the Raft paper, with five nodes. Survivor A held ten acknowledged writes of term 2. Survivor B had led term 3, and held
only that term's first, empty entry. `recover` chose B, and A deleted the ten writes.

## Cause

The founder was the log with the highest last term. That order is safe only among a quorum.

## Fix

The tester suspected that a minority cannot tell which of two branches committed. Here it can, because a leader appends no batch and
no configuration before its first entry has committed. So an entry with data in term T proves that every entry before T's first has
committed, and that every conflicting branch of an earlier term is dead. An empty entry proves nothing. The founder is now the log
whose last entry *that has data or is known to be committed* is the newest. Any acknowledged write on another survivor is in it.

If the answering logs are whole and a quorum, as after a move, Raft's order stays: the other order could revive writes that never committed.

## Cost

A recovery from a minority can keep writes that were never acknowledged, as it always could.

## Test

`consensus::recovery_prefers_writes_to_a_later_leaders_empty_entry`
