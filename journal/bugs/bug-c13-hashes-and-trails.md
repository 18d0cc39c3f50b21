# C13: Marks that agree, and gaps in the trails

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

A resumed machine could lose a write in two ways. Marks were 12 or 16 bits of the time, and a resumed clock runs through the same milliseconds again, so two lives could agree far oftener than chance.
And a head that no trail had counted as common, though damage and long state deltas left gaps in the trails that nothing filled.

**One hash.** In format 2 a batch has a hash of 56 bits, over the hash before it, its time, author, keys, values and removals. That is its versions' mark, its origin's digest, and the next batch's link. It leaves out what recovery and renames change, so a copy has its original's.
A batch carries only the hash before it, and a link's ends work that out, so it costs a link nothing. Seven bytes and not eight let the byte that says "this is a hash" fit in eight. Every encoding has that byte or bit, so nothing of format 1 is rewritten.

**Trails are repaired.** Damage to them, or a state delta that lacks some, leaves a durable note. The member then lists its gaps, fills what it can from its log, and asks each neighbour. It names the first head that it knows after each gap, and a neighbour answers only if it has been through that.
Until the neighbours have been asked, it refuses a new link whose heads it cannot judge.

**Beyond the trails** a sign of a resume now outlasts a restart, so that machine keeps its writes. A member with no sign, whose last edits nobody can judge, says so in its log. [No design](../trails-and-marks.md#what-no-design-can-do) can do more there.
[Keeping such writes](bug-forks1-trail-out-of-reach.md) has since replaced this.

`TestAContextSparesAnotherLifesWriteWhateverItsTime`, `TestAnEditOverOneBranchSparesTheOtherWhateverItsTime`, `TestAForkIsFoundThoughThePeersTablesWereRepaired`, `TestAForkIsFoundByAMemberThatHadItsEditsByAStateDelta` and `TestASignOfAResumeOutlastsARestart` show it.

| what it costs | before | now |
| --- | --- | --- |
| each stored version | 0 | 7 bytes |
| each dot that is replaced, or in a context | 2 | 8 |
| each batch's link, in the log | 2 | 8 |
| each batch in the trails | 5 | 9, or about 1.3 GB in all |
| hashing a batch with a value of 100 bytes, wherever it is parsed | | 100 ns, measured |

A member that has been refilled also fetches up to all of its neighbours' trails, within `--repair-rate`, and meanwhile turns away a member that is further behind than its own reach. That wait ends when each neighbour has been asked once.
[A gap that no neighbour of the moment can fill](bug-forks1-trail-out-of-reach.md) stays, as if it were past the horizon. Refusing for longer would keep a connected set from converging.
