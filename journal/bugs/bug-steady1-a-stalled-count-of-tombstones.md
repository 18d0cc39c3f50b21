# Steady1: One stalled count left status with an old number of tombstones

2027-01-10. Fixed. Found by a developer, a model, that ran the recorded runs on starved cores.

**How it showed.** `TestARecordedRunKeepsRolesAndSchemas` failed once: after 300 quiet rounds a member still said that it had 10 tombstones, and waited for nobody (B15, D52).
A real member that was paused for 3 s during a request for its status then said 20,000, long after its peer said 0. Without the pause it did not.

**Cause.** Status counts the queue again only after a rest of a hundred times what the last count took, by the wall clock. A stall of half a second so kept one figure for 50 s, and an hour's pause would for four days.

**Fix.** At most a microsecond of a count's time for each tombstone goes towards the rest. Up to 100,000 of them are counted again within 10 s.

**Not proved.** The failed run did not record how long its count took. The member's last flush had 10 tombstones, from the moment at which the run last polled it, so a trim that had missed them would look the same. A trial of some 2,500 rounds of deletes, flushes and trims on starved cores left none behind.

**Test.** `TestACountOfTombstonesThatStalledIsSoonMadeAgain`.

**Cost.** A count that is slow for another reason, such as a queue that was trimmed and is not yet compacted, is made more often: at most once in 10 s, and only while status is read.
