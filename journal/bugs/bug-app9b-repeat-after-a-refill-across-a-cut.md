# App9b: A repeated save is made twice if an evicted tablet fills from a member that lacks it

2027-01-09. Fixed. Found by the model that fixed [App9](bug-app9-keys-after-eviction.md), as a case that its fix left.

**How it showed.** In a test. A keyed save drew four pads at York, which was cut off from Leeds. The tablet was evicted, filled again from Leeds, and repeated the save. Eight pads were drawn (G29).

**Cause.** A new store learns only the keys that its parent has, and it took any parent in reach.

**Fix.** That of Yard5b: [it waits for its last parent](../where-an-empty-edge-fills.md), or for one that has caught up with every member.

**Test.** `TestARepeatedSaveIsMadeOnceThoughTheTabletIsFilledAgainAcrossACut`.

**Cost.** An evicted tablet does not fill while its last parent is down, unless its page lists only one parent.

**What is left.** [Keep2](bug-keep2-a-visit-that-nobody-in-reach-knows-of.md).
