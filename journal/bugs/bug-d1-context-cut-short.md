# D1 A3: A document's context was cut short in silence

2027-01-05. Fixed. Found by an independent review of documents in release 1.0.

**How it showed.** With some 12,000 running sums in one document, a counter that was read as 40 and set to 100 became 121. Plain fields conflicted with what they overwrote, and a delete left most of the document.

**The cause.** A context stopped at 512 KiB, and what it left out counted as unseen.

**The fix.** It names every version, and marks those whose amounts it has no room for. The write takes those from the record, or is refused if they are not there. Past 15,000 versions it has [a digest of the older ones](bug-counters2-busy-document-never-set.md), and serves while those are unchanged. A delete's offsets may then pass what one value holds, so they go in further edits of the same batch.

**The test.** `TestAWriteReplacesAllThatWasReadThoughItsContextHasNoRoomForTheSums`, the two after it, and `TestADeleteReplacesThousandsOfCountersUnderALongPath`.

**The cost.** Such a write can be refused with 428, and must read again. The feed lists such a delete more than once. Nothing stored has changed. A member of release 1.0 still takes a long context as the shorter one that it would have given.
