# A rolling upgrade advised a forced recovery (TS3)

Found by an independent model tester of the upgrade, from a lead that an earlier reading had left.

**How it showed.** One node of three was restarted with a newer peer protocol. Its status said that the others did not answer, and advised
`curlew recover --accept-data-loss`. The command succeeded, and when the others were upgraded, their acknowledged writes since then were gone.

**Cause.** A message of another version was dropped where it is decoded, so consensus took a running majority for a silent one.

**Fix.** The node tells consensus of each such message. While a member has sent one in the last 1.5 s, the status names it and the stop-all upgrade,
and `recover` is refused. A node of an earlier release that is left alone among upgraded ones still gives the old advice.

**Test.** `recovery_is_neither_advised_nor_allowed_while_members_run_another_release` in `curlew-consensus`. The finder's script checks the whole path with
the binary of a382b02.
