# Merge4: A sound member of release 2.0 refused an upgraded member's contexts

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** While any member was expired, a member of 2.0 answered 400 `bad_context` to every context from an upgraded one.

**Cause.** The fix of [Known3](bug-known3-trimmed-delete.md) carried its witnesses under a new flag, and 2.0 refuses a flag that it does not know.

**Fix.** The flag has gone. Witnesses travel, after a tag, in the part of the encoding that holds an edge's ancestry. A member of 2.0 never looks inside that, and encodes it again unchanged, so a retry's fingerprint is the same in both releases.

**Test.** `TestWitnessesLookLikeAnEmptyAncestryToRelease2`, and a run with the real 2.0 beside this release.

**Cost.** Three bytes. An expired member that still runs 2.0 ignores the witnesses, so it has Known3 until it is upgraded.

**Not chosen.** As bans or counts, they would make an empty context look as if it had seen something.
