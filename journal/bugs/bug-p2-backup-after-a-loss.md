# P2: A backup from before an accepted loss kept its edits until a second one

2027-01-05. Fixed. Found by the promise check of release 1.0.

**How it showed.** A backup with an unsent edit was restored after a loss had been accepted. The member said `no_good_copy` beside sound peers, and none of its edits left.

**The cause.** Hearing of the loss gave it a hole, whose repair needs a peer with its edits. Those could leave only by a state delta, which named that hole, and so was refused.

**The fix.** Such a hole has lost no edit, and the store now notes that, in a byte that release 1.0 passes over. Only a full resync names it. Any other asker hears of the loss from the offer, or has its result already.
`TestABackupFromBeforeAnAcceptedLossSendsItsEditsAndNoHole` shows it.

**Cost.** One byte in the note of a hole.
