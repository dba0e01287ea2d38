# A stopped import reported the wrong lines, or none (O10, O16)

An independent model tester of the operator's tools found both.

**O10.** The report named each batch by its first and last line, and said that no later line was imported. That is false once
referenced rows are ordered first. The command now keeps one outcome for each batch. After a stop it reads the spool again, sorts the rows by
line, and prints every range of equal outcomes. A reordered import can have thousands of ranges, so the cause and the counts come last.

**O16.** Neither command handled a signal. An import printed nothing, and an export left a hidden file that blocked the next one.
At SIGINT or SIGTERM an import now sends no further batch, waits for those it has sent, and reports. A second signal reports them as uncertain.
An export to a directory removes its files, also the named ones if a later step fails. A handler cannot cover SIGKILL, so the next export
removes the temporary files, which have a prefix of their own. An export to standard output keeps the default action, because it may be
blocked in a write; when it fails, it says how many rows it wrote.

Cost: both commands exit with 1 after a signal, instead of dying from it. SIGKILL still leaves an import without a report.

Tests: `stopped_transfers`. A proxy blocks the command at a fixed point, so no test races with it.
