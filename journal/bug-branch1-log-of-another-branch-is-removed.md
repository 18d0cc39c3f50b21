# Branch1: A quarantined log with another branch is removed

2027-01-08. Open. Found by testing code that [no test reached](what-else-could-go.md).

**How it shows.** A resumed machine uses its dots twice. One branch is left only at York, whose store then cannot be opened, and is set aside with its log. York is refilled with the other branch.
If the log's branch is the longer, York says `dots_used_twice`, and a salvage keeps both. Otherwise York removes the log and says nothing, and that branch's acknowledged writes are lost.

**Cause.** Recovery reads only the batches that the clock lacks, and removes a log once the clock covers its last dots. Peers are shown the log's own heads, but not those of other members' origins.

**The likely cure.** Before a log is removed, have its last head of each origin judged, as a salvage does. The refilled replica can judge only a head that is as long as its own, so it must ask the members that keep that origin's hashes.

**Why it is not built yet.** That is calls about hundreds of origins after every quarantine, and needs a rule for keepers that are away.

**Test.** `TestAForkIsFoundThoughTheBranchThatWasSetAsideIsTheShorter` is expected to fail. Branches of equal length are missed too.
