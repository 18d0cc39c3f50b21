# Check release 1.1 again, with cores to spare

2027-01-05. In force, as a record of that release.

[The first check](check-of-release-1-1.md) shared six cores among up to nine runs. The second and third gave each run two, and followed the fixes as they were merged.
`depot-lab check` ran in each mode, and upgrading from release 1.0.

| | commits | runs | failed | calls | faults |
| --- | --- | --- | --- | --- | --- |
| second, `depot-lab record` | `6d3fc80` to `9c809c8` | 62 | 9 | 1,841,673 | 3,598 |
| second, `depot-lab check` | | 18 | 9 | 1,870,677 | 1,424 |
| third, `depot-lab record` | `15baf67` to `9bc4ccb` | 43 | 5 | 1,036,853 | 2,291 |
| third, `depot-lab check` | | 38 | 5 | 3,527,034 | 2,868 |

## The failures

Three runs failed for two reasons, so they are in two rows.

| promise | what was seen | failed runs, second and third | seeds | now |
| --- | --- | --- | --- | --- |
| B7, B17, D33 | A disk that had been rolled back answered while it was cut off. No other run showed a wrong value | 2, 1 | 329521712, 18305295, 202447067 | [P14](bugs/bug-p14-disk-with-no-trace.md), open |
| B9, B16 | A member whose disk had been rolled back had no link for 479 rounds, with `--link-mbit 10` | 1, 1 | 163416612 | [Transfers10](bugs/bug-transfers10-long-meetings.md), fixed. That seed has since passed four times of four |
| D11 | Between releases 1.0 and 1.1, identical retries got `idempotency_mismatch`. Contexts had gained a flag that 1.0 drops | 5, 0 | 305204704, 186040666, 653969245, 528811486 | Fixed in `b68ae49`. Each seed was rerun, and none showed it |
| D3, B13 | A context that was too far ahead of a member was refused with 428 | 7, 3 | 620869710, 818440713 and others | [Ancestors5](bugs/bug-ancestors5-context-refused.md), open |
| D3, B13 | The same, where the judge took the context for one that was read at that member. Each of the third check's had come through a patch at another | 3, 4 | 164885805, 942685483 and others | The judge was mended in `19b8454` |
| D32 | A member that had been restored under release 1.0 was `syncing` for six seconds at its next upgrade | 1, 1 | 186040666 | [Upgrade2](bugs/bug-upgrade2-needless-wait.md), open |
| D35, D40 | The members were level after one round, but the scrubs that the recorder asks for took 111. A linter had taken their cores a second before they began, and a scrub uses only spare time | 0, 1 | 36311787 | Put down to overload. On free cores that seed's slowest took 13 |
| B15 | A tombstone stayed | 1, 0 | 122504898 | [Holes5](bugs/bug-holes5-uncovered-tombstone.md), fixed |

**Ancestors5 is far commoner than that count.** `check` allows it, and the recorder's later runs excused it, so that other failures would stand out. It showed in 29 of the 29 recorded runs whose judge could name it.

Of the 144 reproductions of release 1.0's bugs, 131 passed on `593d58b`. The thirteen that failed are those that failed on `6d3fc80`.

A member once stopped in `TestAFloodIsRefusedWithinTheMembersMemoryAndChangesNothingElse`, with nothing in its log. Its process outlived its listener, and only waiting calls were reset, which is how a SIGTERM in mid-flood looks, and not a SIGKILL.
Nothing in that test sends one, and the sender is unknown. It did not recur in 600 more runs. A failed story now says how each process ended.

## The surveys that took over 20 rounds

Apart from Transfers10, no survey with cores to spare missed the bound, which allows for the bytes owed. The recorder's most rounds beyond those were 11 in the second check, and 7 in the third.

- **Seed 864215120** took 28 rounds this time. An empty disk was being refilled with 50 MB, at the 4.1 MB a second that the recorder's links of 15 ms carry. Each other long survey that needed no operator was such a refill too, but for the next.
- **Seeds 981146829 and 203964167** passed, and a delete of 2,000 counters took 0.3 s. One run of `stock` that shared its cores with a compiler took over ten seconds to be level, while a member's rounds stood still.
  So it is overload. That run was counted as 16 rounds, at its slowest member, and the recorder now counts at the fastest.
- **An acceptance after a lost dictionary** can outlast the recorder's call of a minute, and is then repeated. It fetches the whole range from each member, at the repair rate: 265 MB from five, in seed 477529374.

The recorder now fails a run at 20 rounds beyond the transfer. Its older limit, of 100 rounds until all are sound too, had the same allowance during these runs, and one survey after an accepted loss passed at 242. It now gives way only as far as the promise does, to 20 rounds beyond the transfer.
Both allow for the bytes that were received, which are more than those owed if any come twice.

## The promises that had never been checked

[The recorder's guide](../internal/lab/recorder/README.md#what-it-cannot-see) lists their tests. These were run once besides.

| promise | what was run | result |
| --- | --- | --- |
| B20 | `storm` on 600 members | At most 14 siblings. Once resolved and stable, after 63 rounds, the record was as small as one author's |
| B20, B9 | `split`, with 8 neighbours each, on six cores | 7.4 rounds on 600 members. **20.1 on 1,000, which is a miss;** the cores were full, and the lab delayed 21,375 calls for want of descriptors |
| D22 | 14 kinds of flood, of 5 s each | At most 205 MiB with `--memory 128MiB`, and 543 with 512 |
| D44 | the recorder, twice, on a build whose wall clocks were from 1970 to a year ahead, and once kept jumping | passed |
| D55 | the deployment guide on one machine; two builds of the release | Its commands worked, and the builds were equal. Founders that are installed from copies take 12 s to be ready |
