# Spur1: An edge's orphans pushed out its spares, and a write was lost

2027-01-09. Fixed. Found by `TestAWriteThatWasSetAsideIsNotMadeAfterARestore`, which failed in 4 of 47 runs under load. A model traced it.

**How it showed.** Every member was restored from a backup. An edge's later write was neither sent again nor kept for the export (D64).

**Cause.** The limit on spares was measured against all that the edge keeps twice, orphans included. An install kept more orphans than `--log-limit`, and left out the write, since its spare would be sent again.
If maintenance ran before that install ended, it dropped every spare. It also kept none for as long as the orphans stayed.

**Fix.** Only the outbox counts towards the limit. No spare is dropped or emptied while an install chooses its orphans and commits.

**Test.** `TestOrphansTakeNoRoomFromAnEdgesSpares`, `TestASpareThatFallsDueDuringAnInstallIsSentAgainOrKept`.

**Cost.** Spares may take `--log-limit` beside the orphans and the idempotency records.
