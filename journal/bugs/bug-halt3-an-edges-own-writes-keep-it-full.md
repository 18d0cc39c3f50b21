# Halt3: An edge that its own writes had filled stayed full

2027-01-09. Fixed. It was the first case of [Edge4b](bug-edge4b-full-edge-with-many-keys.md). A generated test found that writes to four keys could do it too.

**How it showed.** An edge filled its disk during a cut, and sent every write. It then said `disk_full` for good (D67). So it did in 5 of 24 generated cases in which nearly all of the outbox was garbage.

**Cause.** Writes could take the room that the edge needed to fetch their records. And it took an outbox under a sixteenth of `--log-limit` to be in nobody's way, however small the disk, so it went on replaying replaced values.

**Fix.** It refuses writes once the free room is under three times the pending ones. Only the free room now says whether the outbox is in the way.

**What failed.** Twice is what a comparison needs, but a replay stores more copies, and one seed in 60 then often stayed full. Making that edge compare at once left too little for the install.

**Test.** `TestAnEdgeThatItsOwnGarbageHasFilledWritesAgain`, `TestAFullEdgeEmptiesItsOutboxThoughItsRecordsExceedTheReserve`.

**Cost.** A cut-off edge takes writes of about a fifth of its free disk, where it took up to a half. It drops its spares sooner likewise.
