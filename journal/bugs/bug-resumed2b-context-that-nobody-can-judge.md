# Resumed2b: A context of another life removes a write at a member that cannot judge it

2027-01-09. Open. Found by the model that fixed [Resumed2](bug-resumed2-context-of-another-life.md), as a case that its fix leaves.

**How it showed.** In a test. A cut-off machine wrote a key twice, and a client took the context to Leeds. The machine was resumed, and gave one of those dots to a new write. Leeds's ban removed that on arrival (B4).

**Cause.** Leeds had yet to reach the context's head. The same holds for a member that has passed the head and keeps no hashes of its origin.

**Why no short context cures it.** Let the context end at dot 50, let edits 41 to 50 be lost, and let an edit 40 of the key arrive. If only a disk was lost, 50 had replaced 40, which must go (B5). After a resume, 40 may be new, and must stay (B4).
Leeds must take the context before it knows (D3), and the hash at 50 says nothing of 40 without the edits between. Only a hash of every unstable version that was replaced would tell, and a key that is rewritten through an outage has any number.

**Test.** `TestAContextOfALostLifeRemovesNothingThatArrivesLater` is expected to fail. The schedules excuse this case in `excuseUnjudgedContexts`.
