# Hulk4: A lost `log/synced` stops no start, and a salvage bars no import

2027-01-09. In force. Both were suspected by models, and a model traced them.

**A bad inode of `log/synced` stopped a simulated start.** That was the simulator's fault. It tied the fault to a path, so the new log's file was bad too once the old log had been set aside. The fault now moves with its folder.
With that file bad, empty or missing, a member and an edge start and lose nothing. The member sets its log aside, since nothing says where that ended, and so loses its sessions. It says `log_unreadable` until the operator removes that log or moves it away, since a log that has also lost its last write looks the same.
`TestAMemberThatHasLostItsLogsWitnessStartsAndLosesNothing` and `TestAnEdgeStartsThoughItsLogsWitnessHasABadInodeOrIsEmpty` show it.

**An export from before a salvage names increments that no clock will cover.** But the salvage enters their running sums under the same dots, and no sum is ever dropped. So the import passes, even after a delete: `TestAnExportFromBeforeASalvageCanBeImportedAfterIt`.
By the code, it is refused if the salvage only listed that key, or if a give-up has emptied a sum that no clock covers. A later salvage or an edge may still bring such increments, so only the operator can say that none will, with `--allow-behind`.
