# Holes13: a survey stood though a block had come back, and a repair undid its removals

2027-01-06. Fixed.

**How it showed.** A replaced value was back after copies were [pieced together](bug-holes4-late-good-copy.md), with no loss declared. Found by its developer while fixing [Disks4](bug-disks4-sector-that-recovers-too-late.md),
once the model in `TestCopiesThatArePiecedTogetherAreGoodAndNoSurveyCostsAVersion` had sectors that fail and recover: in 2 of some 10,000 histories.

**The cause.** Two blocks over the same keys were away, and the older one's [survey](bug-p4-acceptance-undoes-removals.md) kept the removals of the tables above it, but for those in the newer block. While that had its own hole, this claimed nothing.
When the disk read it again its hole ended, and the survey then said that all later removals had been kept.

**The fix.** A block that comes back voids the surveys of this disk's other holes over its keys, and any that is under way. They are made again. A hole notes that a rename has passed over it, so that the second survey does not count on that.
`TestAPiecedCopyUndoesNoRemovalInABlockThatCameBackAfterASurvey` and `TestASecondSurveyDoesNotCountOnARenameThatCameAfterTheDamage` show it.

**What it costs.** One more survey, and a flag in the manifest that release 1.0 passes over.
