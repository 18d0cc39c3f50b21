# Check that the new core's tests are as strict as the old

2027-01-08. In force.

**The problem.** Replacing the core removed or renamed some 480 of the 1,672 test names of `884e4637`, and changed the text of some 400 more. A test may be replaced only by one as strict, and someone who did not write it must check that.

**How.** Each surviving test was compared with its old text, and so were the schedules' judges. Of the new slow model only the excuses were read. Each test that went was matched with a successor by name or text.
The successors of the tests of renames, trails, copies, surveys, folds and accepted losses were checked by scene in the journal's tables, and only some of them were read.

## Verdicts

| change | verdict | why, or what was done |
| --- | --- | --- |
| the small benchmarks on seed 1 | restored | `split` measured the first half of the members, and on seed 580027554 those made no edit of the sample. It now measures the half with the busiest. The seed is fresh again, and that one is a case too |
| 8 real members at 500 a second became 5 at 300 | restored | The recorded run has 8 and 500 again |
| the same run no longer demands a resync, a trim and an expiry, and reports agreement that takes 20 to 100 rounds | still looser | Both depend on real time on shared cores. The schedules demand both |
| the mixed schedules exempted every range that a salvage named as damaged | restored | That hid the loss of a write which a sound member had. A write there is now excused only if no other member could read it when a folder was set aside. A value that shows twice is never excused there |
| the schedules of reverts excused any write in a salvaged member's hole | restored | It is not excused if the side that was kept has it |
| an edit that cannot be delivered as itself | forced | It takes the loss of both copies of an earlier one. A write with one good copy is no longer excused, which is stricter |
| `ErrOtherLife` | restored in part | It was excused after any lost write of the mark's member. That must now have had an older disk, or `--accept-stale-data`. The rest is a stated limit |
| "read again" | as strict | Release 1.1 refused the same contexts, and its schedules never offered them |
| moving an expected dot past unasked edits | as strict | It passes only dots that the member has announced as such |
| patches of a version that has not arrived: 32 MiB for 100 MB of paths became 64 MiB for 10 MB | forced | A header is held whole. It is a stated limit |
| a frame's 12 bytes became 16; a wide record leaves 4 more for each edit; a log of 64 KiB became 128 | forced | They are a stamp, a kept hash, and the second copy |
| a damaged full disk, and a refilled one, may answer | forced | They now lose nothing, and each answer must have every write |
| Disks51 asserts the wait | as strict | The product is unchanged, and the case cannot be told from a rollback. It is a stated limit |
| stories of holes push edits out of the log first | as strict | The log would otherwise repair the hole, and leave the scene unplayed |
| they keep the sender in reach; lost retirements have a peer | forced | Both are weaker than 1.1, and are stated limits |
| `TestAFailedReadMakesNoDiskOldButOneThatIs` no longer saw a read fail | restored | Counting needs no read, which it now asserts |
| the story of a damaged baseline | as strict | It is new, and only waits for the log to lose the block's edits |
| the bugs' entries could cite tests that had gone | restored | Those that went with 1.1 are in `internal/testdata/replaced-tests.txt`. Any other fails again |
| Disks10's scene had become a test of the log alone | restored | `TestAKeyCanBeReadThoughTheDiskFillsAsItIsWritten` |
| the story of the override no longer reopened the replica | restored | A gap in time now does |
| two branches that arrive at once were only found | restored | Both values must outlive a salvage |
| one bit at a cut-off depot only counted records; a lost file only counted tombstones | restored | They read the keys again |
| sessions of two lives that part at a peer's edit or a state delta | forced | A session's mark is of own writes. It is a stated limit |
| a clock that keeps jumping must add few origins | forced | It must now leave few, since every gap ends the origin |
| the slow model excuses an old value at a member that lacks stable edits | forced | Nothing is left to name a value whose delete has been trimmed. It is a stated limit |
| a context of patches by turns may have 70 ranges for 40 versions; a patch waits for more, and an increment for nothing | forced | Answers close their gaps past 64. An edit waits for every unstable version |
| 812 mutations became about 110 | still looser | [By choice](test-tiers.md), about two for each rule are kept |
| the handshakes' ration; the limit of 50 methods; the kernel may import `sync` | forced | Only format 1 had a ration. The other two are rules of style, and no promise |

## What the stricter schedules found

Of 600 mixed schedules, one used the narrower excuse, for a write that no other member could read. Seed 160, which had prompted the wide one, passes, but does not repeat exactly, so its first failure is unexplained.

Seed 148 never settled, once in some twenty plays. A member of an old generation went on serving apart from the rest, and no condition said why. Only `--accept-stale-data` allowed that, and no guide had the exception.
Such a member now stops like any other: `TestTheOverrideHidesNoLaterGeneration`, which failed before.

## The known issues of 1.1

| how it ended | issues |
| --- | --- |
| its scene passes | Ancestors5, Ancestors11, Ancestors13, Clients11, Clients15, Disks10, Disks41, Disks43, Disks52, Holes21, Holes22, Partial3, Trust32 |
| it passes with one copy lost, and is salvaged with both | Ancestors4, Batches1 |
| it passes in part, and the rest is a stated limit | D10, Disks4, Disks51, Forks1, Forks4, Forks12, Forks16, Forks19 |
| it is played by way of a salvage, which lists what is in doubt | Folds1, Forks10, Forks26, P4, Stranded7, Stranded12 |
| what it needed has gone | Holes16, Upgrade1, Upgrade2, Upgrade6 |

The other ten are in the README, if they have not been fixed since. What the design has made weaker is in [the changelog](../CHANGELOG.md) and among [the limits](../docs/guarantees.md#what-is-not-promised).
