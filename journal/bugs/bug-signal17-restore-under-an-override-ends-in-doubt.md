# Signal17: A disk that is restored under an override ends in doubt

2027-01-09. Fixed. Found by an independent tester, a model, in the area of this round's fixes.

**How it showed.** Leeds was refilled. York was then restored with `--accept-stale-data` while cut off. When the link returned York said `edits_in_doubt`, and its writes never spread (B2, D34).

**Cause.** Leeds had more of York's old origin, and no hash to judge York's head by. A restore excuses such a head, but the override erased the note of the restore. [Override1](bug-override1-refill-ends-in-doubt.md) covered only the origins that come from a peer.

**Fix.** The override also notes the own origins that a replaced disk came with. They are then excused as they are during its wait.

**Test.** `TestADiskThatIsRestoredUnderAnOverrideLinksWithARefilledPeer`.

**Cost.** One entry in `standing.json` for each such origin. A disk that an earlier release overrode has no such note, and still needs `--not-resumed`.
