# Check release 1.1 again, with cores to spare

2027-01-05. In force.

[The first check](check-of-release-1-1.md) shared six cores among up to nine runs. This one gave each run two, on commits from `6d3fc80` to `f2cc5db`.

| | runs | failed | calls | faults |
| --- | --- | --- | --- | --- |
| `depot-lab record` | 57 | 5 | 1,709,140 | 3,387 |
| `depot-lab check`, in each mode, and upgrading from release 1.0 | 12 | 5 | 1,275,488 | 1,049 |

## The failures

- **B7, B17, D33.** [P14](bug-p14-disk-with-no-trace.md), in seeds 329521712 and 18305295. No other run showed a wrong value.
- **B15.** [Holes5](bug-holes5-uncovered-tombstone.md), in seed 122504898, before its fix.
- **D11.** On `034dd3d` and `f2cc5db`, each of four runs that went between releases 1.0 and 1.1 had retries refused with `idempotency_mismatch` (seeds 305204704, 186040666, 653969245).
  Contexts had gained a flag that release 1.0 drops, and a request's fingerprint covers its context. With the flag left out, the first of those seeds passed.
- **D3, B13.** Since `b65066c` a context that is too far ahead of a member is refused with 428. Three runs failed for that alone, under the judges from before that commit. The present ones allow it.
- **D32,** in seed 186040666 too. A member went back to release 1.0, had an older copy of its folder restored, and caught up. At its next upgrade it took that folder for an old one, and was `syncing` for six seconds.

## The surveys that took over 20 rounds

With cores to spare no survey missed the bound, which allows for the bytes owed. The most rounds beyond those were 15.

- **Seed 864215120** took 28 rounds this time. An empty disk was being refilled with 50 MB, at the 4.1 MB a second that the recorder's links of 15 ms carry. Each other long survey that needed no operator was such a refill too, but for the next.
- **Seeds 981146829 and 203964167** passed, and a delete of 2,000 counters took 0.3 s. One run of `stock` that shared its cores with a compiler took over ten seconds to be level, while a member's rounds stood still.
  So it is overload. That run was counted as 16 rounds, at its slowest member, and the recorder now counts at the fastest.
- **An acceptance after a lost dictionary** can outlast the recorder's call of a minute, and is then repeated. It fetches the whole range from each member, at the repair rate: 265 MB from five, in seed 477529374.

The recorder now fails a run at 20 rounds beyond the transfer.

## The promises that had never been checked

[The recorder's guide](../docs/recorder.md#what-it-cannot-see) lists their tests. These were run once besides.

| promise | what was run | result |
| --- | --- | --- |
| B20 | `storm` on 600 members | At most 14 siblings. Once resolved and stable, after 63 rounds, the record was as small as one author's |
| B20, B9 | `split`, with 8 neighbours each, on six cores | 7.4 rounds on 600 members. **20.1 on 1,000, which is a miss;** the cores were full, and the lab delayed 21,375 calls for want of descriptors |
| D22 | 14 kinds of flood, of 5 s each | At most 205 MiB with `--memory 128MiB`, and 543 with 512 |
| D44 | the recorder, twice, on a build whose wall clocks were from 1970 to a year ahead, and once kept jumping | passed |
| D55 | the deployment guide on one machine; two builds of the release | Its commands worked, and the builds were equal. Founders that are installed from copies take 12 s to be ready |
