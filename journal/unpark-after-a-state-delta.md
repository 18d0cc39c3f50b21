# Deliver the parked edits that a state delta frees

2027-01-04. In force.

In this entry, a *stage* is an incoming state delta, and to *land* it is to install it.

This was the eleventh run of [the check of 50 members](fifty-members-with-no-log.md), whose seed was 7001.

At `be3a367` the same seed, for 18 minutes and 1,145,791 operations, kept the five promises and **broke `syncing`** 11 times. d020 was wiped at 122.6 s and resynced, and all fifty agreed at 125.5 s.
At 125.7 s it heard that a peer held edits of its own that it lacked, and answered 503 for 0.6 s. We suspected a false alarm, or a stage that had landed late. It was neither.

The record shows a batch that d020 acknowledged at 122.61 s, behind a cut that held its bytes until 122.74 s. No member had it in the survey, and reads showed it from 128 s on. So some
member had held it, undelivered, through two quiet seconds, and let it go in the first round of new load. The batch replaced a value that was under a second old, so it could have been parked;
and with no log to speak of, that value would have come by a state delta. **Only a delivery looked at parking; a landing did not.** While an edit's author lives, repair brings it again and hides this.

A short unit test showed the same, and a landing now ends by delivering what it has freed. No log says which member held the batch, so the chain is inferred, from the record and that test.

On ten real machines `be3a367` kept every promise, with seed 914128: 93,605 operations, 4 power cuts of all ten, 4 of one, a slow disk and 2 partitions.
