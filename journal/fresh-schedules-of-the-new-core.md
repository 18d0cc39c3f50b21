# Trace the last leads of the new core, and play fresh schedules

2027-01-08. In force.

## A fork that nobody reported

Seeds 7700415 and 7700331 of the troubled reverts lost writes in every play, and no member said anything. In both, a machine has three lives, and the third loses its store and is refilled.
It then has no hashes of its own origin, and sends a state delta to the only holder of another life. That joins two branches, which is a [stated limit](../docs/guarantees.md#what-is-not-promised).

The silence was a bug. The asker kept its unjudged head, but showed it only to the machine, and dropped it once that could not judge it. Other members had the hashes all along.

- The head is now shown to every member that keeps the origin's hashes, and is kept until it is stable.
- That alone did not help. The fork was found, and was forgotten again once the head was stable. A head that has shown a fork now stays.

`TestAForkIsFoundThoughItsMachineHasLostItsHashes` plays both seeds. Asking those members before the state delta would also have saved the writes. [A short wait for them](review-of-holes-indexes-and-the-engine.md) was built later.

The schedules' operator now also salvages a member that is refused for such a head. It had salvaged only those that showed something else.

## The older leads

| lead | outcome |
| --- | --- |
| mixed seed 160 | It failed once in 25 plays at the parent of `198c4551`, by showing a deleted value. The delete's author had lost its disk, and a member was then set aside with damage. That fits the limit of a removal whose last copy is in a damaged block, which the schedule now excuses. The block itself was not inspected. It passed 30 plays at `c93f803c` |
| one schedule of documents with floors | Still not traced, since its seed was not kept. 1,450 more seeds passed |
| a salvage that reported a fork where there was none | [Fixed](bugs/bug-salvage1-common-past-is-listed.md). A story shows that cause. The two runs that first showed it were not played again |
| an import that was refused at a refilled member | [Fixed](salvage.md#where-the-evidence-changed-the-design) |

## What was run after the fixes

Nothing failed.

| run | first seed | size |
| --- | --- | --- |
| every family of schedules | 8800000 | `-schedules 600`, which is about 3,900 |
| mixed | 8900000 | 400 |
| rotting disks | 9900000 | 1,000 |
| documents with floors | 9900000 | 500 |
| the three families of reverts | 6600000 | 2,000 |
| `depot-lab record --faults all` | 856157513 | 3 minutes |

Few of these reach a hole with no good copy: one did, among 150 schedules of rot that were counted. So state deltas with holes rest mostly on their stories.
