# Run the outside check on 50 members with almost no log

2027-01-04. In force.

The long outside check is 50 members, rounds of 250 ms, a retention of 5 s, and a log of 16 KiB,
which holds less than a second of edits. Every gap then needs a state delta. No shorter run and no simulated schedule,
which has 11 members at most, had met all that at once. It found five faults: two are below, and the others were in [beats](beats-survive-restarts.md), [ancestors](parents-before-ancestors.md) and [parking](unpark-after-a-state-delta.md). The command was the same each time:

    depot-lab check --members 50 --duration 30m --phase 1m --rate 1000 --seed 7001

| run | commit | cores, all shared with other work | what happened |
| --- | --- | --- | --- |
| 1 | `d8bc88c` | 6 | the first three healings took 52, 94 and 87 rounds, against a bound of 20; stopped, to fix it |
| 2 | `0494020` | 6, saturated | 29, 15 and 26 rounds, and then the members never agreed; 261 findings, some of the same read, of an overwritten value being shown |
| 3 | `97e2101` | 14 | 1,781,437 operations and no wrong answer; failed: 2 of 30 healings took 32 and 30 rounds, against bounds of 28 and 27 |
| 4 | `eff62ef` | 14 | run only to be profiled, and stopped after ten minutes |
| 5 | `cabc9b0` | 14 | **passed**: 1,860,016 operations; the slowest healing took 10 rounds |
| 6 | `33bb403` | 14 | **passed** on the new store: 1,888,266 operations; 10 rounds |
| 7 | `9c6c4f3` | 14 | interrupted after about five and a half minutes, because the code had changed; it then reported `syncing` broken: see below |
| 8 | `316ed61` | 14 | **passed**: 1,906,222 operations; 9 rounds |
| 9 | `a8c272a`, which differs only once a member is removed | 14 | passed, but with `--duration 15m`: 955,097 operations; 7 rounds |
| 10 | `1f8ca60` | 14 | **passed**: 1,894,321 operations; 9 rounds |
| 11 | `be3a367` | 14 | failed, with `--duration 18m`: [an edit left in parking](unpark-after-a-state-delta.md) |
| 12 | `f567190` | 14 | **passed**: 1,855,036 operations; 12 rounds |
| 13 | `9b468cb` | 14 | **passed**: 1,884,742 operations; 10 rounds |
| 14 | `1e15533` | 14 | **passed**: 1,838,778 operations; 9 rounds |
| 15 | `e1e3b1d` | 14 | **passed**: 1,832,000 operations; 10 rounds |

The third run had more cores than the second, as well as the fixes. The fourth and later were on another machine, an Intel one; on it the
unfixed code took 3 to 5 rounds in its first ten healings and the fixed code 2 to 4, and we did not let the unfixed code run to the
end there. No acknowledged write was lost in the record of any run that was judged.

The check excuses a member for `syncing` only once it has seen the resync finish, and the seventh run was interrupted at about the time of the
answers that it blamed, 331 s. We had deleted its record by then, which was a mistake, so that this is the reason is not proven. The eighth run's record fails in the same way if
it is cut at 332 s, and passes if it is cut at 335 s.

## A state delta cost more with each past restart

In the third run healings grew from 4 rounds to about 30, and we blamed the growing store. That was wrong: it ends with only 12,000 keys. A profile showed
that what grows is the *clock*, by an origin for each of thousands of restarts, and that each delta paid for it many times over.

| share of 14 cores, after ten minutes | | what changed |
| --- | --- | --- |
| TLS handshakes, mostly to ask logs that had nothing | 12.7% | just after a delta, ask the main author first, and give up on logs if it lacks its own edits |
| sorting clocks | 5.0% | sort plain numbers, and not at all where order does not matter |
| the stage's file, with three clocks in JSON, saved for every chunk | 3.3% | its terms are saved once, in binary |
| reading the stored clock to learn one position | 2.8% | read the position alone |
| a seek in the trimming queue for every origin, after each landing | 2.2% | one seek passes all that have no entry |

The last two changes were to code for Pebble, and went when [the store was replaced](own-tree.md).

Replays fell from 11 for each state delta to under 3. The members spend what they save on twice as many deltas, so the cores are still
busy under load, and healings still grow, from 3 rounds to 10. Origins are never closed, and that is what it costs.

## Deltas spread in slow waves

When everyone has edits that nobody else's log holds, each member needs about seven deltas, as in any epidemic. Each
took some 12 rounds: two to notice the gap, then a dozen calls in turn to logs that did not have it, then a delta from a
neighbour chosen by chance. Now a member asks the neighbour that is furthest ahead, tries other logs all at once, skips
them just after a delta unless the gap is tiny, and tells its neighbours the moment that it has landed one.
