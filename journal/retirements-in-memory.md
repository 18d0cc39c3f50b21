# Keep retirements whole in memory, and fetch the lost ones

2027-01-08. In force.

**The problem.** [The table of retired origins](retiring-origins.md) said how far each had gone, and not which edit had retired it. So it could expand only the present clock of its own member.
A baseline could not cover retired origins, each state delta sent two whole tables, and a lost page had to be guessed from the records. The guess could bring a deleted value back ([Disks41](bugs/bug-disks41-accepted-rebuilt-table.md)).

Each entry now names its retirement, so any clock can be expanded exactly (R17, `42223a00`). That one change let us delete the guessing, the partial table and its rules, `retired.json`, and the separate origins of retirements.

## Which edit retires

| option | |
| --- | --- |
| an origin's first edit retires all that its member holds of earlier ones | The plan, and not built. Those origins are not yet stable, so no member could assume them of a peer, and every comparison of clocks in gossip would have to expand both. Each run's first write would wait for the last run's edits. Its gain is that a missing retirement shows by itself, and a checksum in the manifest gives that too |
| the baseline retires, for everyone | Not built. One kind of edit fewer, but clocks would shrink only when a baseline is worth its size, and its author would have to guess which origins have ended |
| **the running origin retires its member's stable ones** | Chosen. Gossip is unchanged |

## Where they are kept

| option | |
| --- | --- |
| ordinary records, repaired as any range is | Not built. A repair compares clocks, which needs the retirements that are in the hole |
| pages that are read when first needed, as in release 1.1 | Least memory. But any question about a dot could fail, and a compaction, which must know them to trim a ban, would read from the tree that it is merging |
| **all in memory, and twice on the disk** | Chosen. No lookup fails, and damage is mended from memory |

| after a year of weekly restarts among 600, or 31,200 origins | release 1.1 | now |
| --- | --- | --- |
| memory, when busy | 0.5 MB, by arithmetic | 1.6 MB |
| a state delta's ask | 290 kB, by arithmetic | 5.4 kB |
| retirements in its offer | 290 kB, by arithmetic | none, or 610 kB to an empty disk |
| a context with a floor | | 77 bytes |

**What it costs.** `depot-lab bench aged --members 3 --records 20000` now misses its target for memory, which is 1.10 times a new cluster's. With a year of runs it is 1.20, or 8 MiB more, and most of that is the garbage of loading.
With its default of a million, which is 32 years, it is 8.2, at 300 MiB. Release 1.1 met it. The runs lasted seconds on a crowded machine, and their latencies also missed, by the same at both sizes. If such ages matter, keep the table as one sorted file and map it.

## Losing them

A start that finds the checksum short has a clock that covers more than it can tell. We considered letting it link meanwhile, as release 1.1 did, which took a rule for deliveries, one for reports and one for each kind of transfer.
It now has no links at all, and fetches in a link's first frames, so that a member which cannot call out recovers too. It takes only the retirements that its own clock covers, so a peer that is ahead or behind does no harm.

The manifest has every retirement that is not stable, so any sound peer has all that can be lost. It also keeps the last 256 origins, which takes the place of `retired.json` for a very small cluster.
A member that is alone, and loses both copies of older ones, goes on answering, but can admit nobody until it has been salvaged. Release 1.1 guessed there.

**A migration** gives an old table one retirement, by an origin that stands for that table, and a baseline that covers it. Origins with no stamps are never open. `TestOriginsWithoutStampsAreCoveredByCounterAlone`.

## The old tests

| old | now |
| --- | --- |
| losing every copy costs no record | `TestLosingBothCopiesOfSomeRetirementsCostsNoRecord`, with a peer; `TestRetirementsThatAreDamagedWhileAMemberRunsAreMendedFromMemory` |
| takes no deleted version again; waits for a peer with the deletes; accepting a rebuilt table brings nothing back | the cases of `TestAMemberThatHasLostItsRetirementsTakesNoDeletedVersionAgain`. It need not wait now |
| Disks41, with an expired peer | `TestAnExpiredPeerBringsNothingBackToAMemberThatHasLostItsRetirements`, which passes |
| accepting loses nothing that its member never had | `TestAMemberThatFetchesItsRetirementsTakesNoneThatItNeverHad` |
| all have lost them, and one is told to go on | `TestMembersThatHaveLostTheSameRetirementsAnswerAndSaySoUntilAThirdComes`. Without a third, that is a salvage |
| holds no version that it does not cover; the two of a sector that recovers (Disks4) | `TestAHoleIsRepairedOnceTheRetirementsHaveBeenFetched`, `TestASectorThatRecoversEndsItsHoleOnceTheRetirementsHaveBeenFetched`, both with a peer |
| writes leave a disk that takes no more; keeps a link after its disk has failed | `TestWritesLeaveADiskThatTakesNoMoreThoughItsRetirementsAreLost` |
| a log is replayed; an old disk; logs that were set aside; put back long ago; a backup | the same scenes, with "Retirements" in their names |
| a page that is lost twice; the file stands in | `TestRetirementsThatAreLostTwiceAreMendedFromMemoryOrKnownToBeLost`, `TestTheManifestStandsInForRecentRetirementsThoughAStartHasUndoneASweep` |
| four scenes in which a lookup fails the replica | the same scenes without that failure, since a lookup reads nothing |
| two of copies, three of format 1, and an install that completes a rebuilt table | gone with those mechanisms |
| alone, with all its small tables lost, it accepts the loss | gone with accepting. `TestLosingBothCopiesOfTheRetiredOriginsCostsNoRecord` has its damage |

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Every start that makes an edit leaves an origin, so clocks would grow for ever. An origin cannot simply be forgotten: an expired member may hold
later edits of it, and an old context may name earlier ones.

- **R17. A clock that covers a retirement covers what that retired, and so on back.** Once four of a member's ended origins are stable, it makes
  a *retirement*: a permanent edit that names the last dot of each, and waits for those. The origins may then leave every clock.
  A later edit of one puts it back.

Where a retirement is delivered, its origins are *retiring*. They stay in the clock, but the member ignores them in its peers' summaries, and assumes them of a
peer whose clock leaves them out. When the retirement is stable every member does that, and each *sweeps* them out of its clock, once its log and its trimming
queue are done with them. No answer depends on that wait: it only saves state deltas. A removed member's last few origins stay in the clock.

A member keeps all its retirements in memory, at 48 bytes an origin, or 1.5 MB for a year of weekly restarts among 600. A state delta's asker sends only its clock,
and the offer has the retirements that this does not cover. `clock_digest` and `edits_total` count the retired origins, so they do not change at a sweep.

The store has each retirement twice. Its manifest has their checksum, and also those that are recent or not yet stable. Damage that is found while a member runs is mended from memory.
**If a start finds some lost, the member fetches them from a peer** as a link begins, and keeps those that its own clock covers. Until the checksum matches it says `retirements_lost`.
It then answers its clients, but cannot tell a new edit from one that it has long had. So it has no links or transfers, repairs no hole, and puts back no edit of an origin outside its clock.
