# Clients25: One run of import wrote lines twice, and brought deleted records back

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes. A worker deleted the records that it saw while the import was paused, and 9,000 to 20,000 of 60,000 came back. The import exited with 0. Release 1.0 does the same.

**Cause.** A batch is [named by its contents](../import.md). To notice that the member had only repeated its answer to an earlier run, import read the first key back. A crew's quick delete looked the same, so every line that was then lacking was written again.
That second lookup also knew only its batch, so of a key's siblings that really had been deleted since an earlier run, it could leave some out. Its developer found that while fixing the first.

**Fix.** Import asks before it writes, with a put under the batch's name whose `If-Match` is never met. The answer is 422 if the name is taken, and 412 if not. Nothing is written again after a batch has been sent.
If the name is taken the chunk is looked up again, and the batch's lacking lines take the next name, which a later run would give them too.

A header that marks a repeated answer was not built. Release 1.0 sends none, and it could not tell an earlier run from this run's own retry.

**Beside it.** The same tester suspected that an interrupted import exits with 130, which says that no write is in doubt, while a batch is unanswered. It did, and one chunk's refusal hid another's doubt too. Import now says so, and exits with 7.
The test of that showed its developer a fault in the Go client. A write that was cancelled failed with its context's cause, and if that was another call's refusal, as in an `errgroup`, it was said not to have been made. It is now in doubt.

**Tests.** `TestAWriteThatAnotherCallsFailureCutsShortIsInDoubt`, `TestAnImportThatStopsSaysWhetherABatchIsInDoubt`, `TestOneRunDoesNotBringBackWhatACrewDeletesBeforeTheAnswerComes`, `TestSiblingsThatWereDeletedCanBeImportedAgainAtOnce`, `TestAnImportIsRightThoughAProxyDropsConditions`.

**Cost.** A refused put for each batch takes the place of a read, so a member's metrics and a proxy's log show a 412 for each.
