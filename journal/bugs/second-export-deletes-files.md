# A second export deleted a running export's files (TL3)

An independent model tester of links, import and export found this regression: the first export failed at its end. The cleanup of a killed export's temporary files could
not tell them from those of a running one.

An export now holds an advisory lock on its directory, which the kernel releases when the process dies. A second export is refused. Cost: on a file system that
cannot lock a directory, nothing is cleaned up, and a killed export's files must be removed by hand.

Test: `stopped_transfers::an_export_is_refused_while_another_writes_to_its_directory`.
