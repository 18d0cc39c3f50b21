# Record5: A watch resumed in mid-batch got no reset after a restore

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, which checked a record of requests against the promises.

**How it showed.** A board had the first event of a batch. The batch was lost with two disks, and the member was restored. The board resumed with no `reset`, and went on showing the lost value.

**Cause.** All but the last event of a stretch had the ID of the position before the stretch, which the backup held.

**Fix.** An ID's session now covers every state that the stream has shown, and a suffix says how far back from there to resume. An ID of 2.0 is one with no suffix.

**Test.** `TestEveryEventsIDCoversTheStateThatItShows`, with `TestAWatchCutInsideABatchResumesWithTheRest`.

**Cost.** A few bytes in some IDs.
