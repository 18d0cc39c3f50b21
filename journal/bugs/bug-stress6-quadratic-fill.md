# Stress6: An edge wrote the square of a large record's size to fetch it

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of stress.

**How it showed.** Forty siblings of 1 MiB took 1.6 GB of writes.

**Cause.** Each piece staged the whole record again.

**Fix.** A key's pieces are gathered, and staged once. That writes 120 MiB.

**Test.** `TestARecordThatComesInPiecesIsStagedOnce`.

**Cost.** The record is still whole in memory, several times over: the peak was 349 MiB.
