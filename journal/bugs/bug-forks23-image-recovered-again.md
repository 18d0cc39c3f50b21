# Forks23: An image that was recovered again brought back edits from before the operator's time

2027-01-06. Fixed. Found by an independent tester of recovered lives, on real processes.

**How it showed.** An image lost its store, and its edits in doubt were kept from a time that the operator gave. The setting was taken out, and the same happened to that image again.
Nobody was asked, and a record that was written before that time, and deleted long since, came back at every replica.

**Cause.** A batch that a twin has was taken for proof of another life, which was then taken to begin at the first edit that nothing could judge. But the twin had it only on the operator's word.

**Fix.** If the twin begins after that edit, and the disk has gone back in time, it proves nothing of those before it. They are in doubt as they were the first time.
`TestAnImageThatIsRecoveredAgainBringsNothingBackFromBeforeTheOperatorsTime` shows it.

**What it costs.** The operator is asked again. To take the fork from where the twin begins would need nobody, but would drop edits that the first recovery's log had lost and this one has.
