# Edge3: An emptied outbox gave no room back

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of edges.

**How it showed.** The edge said `disk_full` for good, with 125 MB of tables for one record.

**Cause.** Small deletions never made a compaction due, and new writes were refused.

**Fix.** The edge counts the outbox's live bytes, and rewrites either copy once it is over twice that. It then takes 8 MB.

**Test.** `TestAnEdgeThatItsOutboxHasFilledEmptiesItAndTakesWritesAgain`, `TestAWriteThatWaitsKeepsNoSentOneOnTheDisk`.

**Cost.** No room comes back while over half of the outbox is still waiting.
