# Signal2: An unsent backlog pushed out an edge's spares

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** An edge deleted a record, was cut off, and saved more than `--log-limit`. Every member was restored, and the record came back (D64).

**Cause.** The limit on spares was measured against the whole outbox.

**Fix.** Once the outbox is over the limit, the edge weighs only the writes that have been made.

**Test.** `TestAnUnsentBacklogTakesNoRoomFromAnEdgesSpares`.

**Cost.** It then reads each of those once, and again after an install.
