# Tool7: A salvage that is repeated across a lost disk doubles values

2027-01-09. Fixed. Found in this round by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** A member was forced to salvage while cut off, lost its disk, and salvaged again. Once a backup was restored, a value showed twice and a deleted one was back.

**Cause.** The two runs made two copies, and the backup brought back the first.

**Fix.** That of [Known16b](bug-known16b-forced-salvages-across-a-cut.md). The delete now bans the label of both copies.

**Test.** This bug's scene, among the fixed ones.
