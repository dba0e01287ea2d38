# Writes fail while a member with a wrong stored address leads (open)

**Found by** an independent model tester of the operator's tools, on 0.4.0.

## How it showed

`member add` got a node's client port in place of its peer port. The node dialled the others, and became a ready voter. Once it led, every mutation through
another server got 503, for the 100 s observed, while the status was healthy. A replica that was added after the voters' addresses had changed failed likewise.

## Cause

Consensus uses a connection in either direction, but gateways and relays dial the stored address. Nothing compares that with the address in the handshake,
and no command changes it.

## Fix

None has been tried. The leader could store a connected peer's advertised address, and promote a learner only after a dial to it has succeeded.

## Test

`writes_commit_after_a_member_is_added_with_another_members_address` is expected to fail.
