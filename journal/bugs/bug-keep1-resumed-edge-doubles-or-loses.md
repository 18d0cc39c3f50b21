# Keep1: A resumed edge made an unsent write twice, or lost a new one

2027-01-09. Fixed. Release 2.0 stated it as a limit. A model reproduced it in the simulator, and not on a real snapshot.

**How it showed.** An edge was resumed from a snapshot of its memory, with no sign of that. Increments that were unsent in the snapshot counted twice (D65). If it restarted before it reached a parent, its new writes were dropped as made (D64).

**Cause.** A receipt had one hash, which cannot show where two lives parted. The edge guessed by whether the stream was still open.

**Fix.** The members keep a stream's *trail*: four bytes of each operation's hash. The edge asks for it when a receipt contradicts its outbox, and moves only the operations after the last that both lives had.
A push's answer has the receipt's hash too, so a later stream does not go ahead on the other life's word. A stream is closed before any commit whose receipt is past its end.

**Rejected by argument.** A record for each operation adds half to an edge's edits. The whole trail in the receipt grows with the square of the stream.

**Test.** `TestAResumedEdgeMakesEachWriteOnceWhateverWasUnsentInTheSnapshot`. It was first run without the fix after that had landed. With the trail withheld, 13 of its 36 cases fail: one counts 1,005 for 1,003, and one that restarts counts 40,001 for 40,301.

**Cost.** A receipt has about 50 more bytes, and every 16th operation writes a reserved record. A trail has a stream's last 65,536 operations, for 30 days. Past that, or if release 2.0 made them, the edge guesses as before.
