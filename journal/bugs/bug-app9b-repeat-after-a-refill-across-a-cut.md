# App9b: A repeated save is made twice if an evicted tablet fills from a member that lacks it

2027-01-09. Open. Found by the model that fixed [App9](bug-app9-keys-after-eviction.md), as a case that its fix leaves.

**How it showed.** In a test. A keyed save drew four pads at York, which was cut off from Leeds. The tablet was evicted, filled again from Leeds, and repeated the save. Eight pads were drawn (G29).

**Cause.** A new store learns only the keys that its parent has. [The design](../tablet-keys-at-members.md) names two more ways to lose a key, which have no test: a device that is restored from a backup, and a member's clock that is far ahead.

**To avoid it.** After `evicted`, repeat no earlier save until the tablet's parents are in touch with each other, and a read shows that it is missing.

**Test.** `TestARepeatedSaveIsMadeOnceThoughTheTabletIsFilledAgainAcrossACut` is expected to fail.
