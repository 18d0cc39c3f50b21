# Keep the core at 46,000 lines, and not 40,000

2027-01-08. In force.

**The problem.** The core, from `causal` to `node` without tests or migration, was to go from 50,553 lines to about 40,000. With the new causal core it had 46,516.

| we looked with | and found |
| --- | --- |
| `deadcode`, from `cmd/depot` | Nothing in the core. |
| a count of the uses of every name | One function with no caller, now deleted, and five that serve only tests and the lab. One has moved to its tests. `Item.Whole`, `Damage.Save`, `Engine.NextOrigin` and `Table.Change` are left, with some 35 lines. |
| coverage, by the short tests and all the stories | 95.8% of the statements are run. Of the rest, opening a read-only replica without its store could not be reached, and is deleted. Two other paths now have stories, and one of those found [Branch1](bugs/bug-branch1-log-of-another-branch-is-removed.md). |
| a search for runs of five like lines | No logic worth sharing among the 200 largest pairs. |
| a reading of `causal`, `document`, `lsm`, `store`, `repair`, `gc`, `roster`, `replica`, and most of `node` and `datadir` | The aliases in `replica`. The other mechanisms each serve a promise, a stated limit or a measured gain. |

**Our wrong guess** was that the new core had left thousands of lines of caches and special cases with no purpose.

## What else could go

The cheapest comes first. Lines are those of the named files, so they are rough. The costs come from reading the code: none of these deletions was built or measured.

| mechanism | lines | what deleting it would cost |
| --- | --- | --- |
| windows, idle timeouts and turns (`transport`: `window`, `patience`, `signals`, `uplink`, `room`) | 500 | Links of 8 to 64 kbit/s would need measuring again, and some of their stories would change. |
| the cache of [hot records](hot-records.md) (`store/hot.go`) | 90 | Each read of a busy key would fold all its recent changes. |
| [pacing](even-compaction.md) (`lsm/pace.go`, part of `compact.go`) | 200 | Writes would wait behind compactions on one core. |
| [columns](state-deltas-in-columns.md) (`causal/columns.go`), less a plain encoding | 150 | State deltas would be larger. |
| summaries of counters (`document/summary.go`) | 120 | The context of a document with very many running sums would not fit in a header. |
| [block ages](block-ages.md) (`store/past.go`, `skip.go`, `lsm/since.go`) | 290 | Every state delta would read the sender's whole store. |
| backward walks (`lsm/backward.go`) | 110 | No scan or query in reverse. |
| asides and lulls (`lsm/aside.go`, `lull.go`) | 310 | A sector that recovers would repair nothing, and more ranges would have no good copy. |
| dictionaries (`storage/dict`, `system/dictionary`, `node/train.go`) | 1,030 | Small values would take more disk and more of every link. |
| wide records (`storage/wide`, both `long.go`, `causal/bydot.go`, `kv/shape*.go`) | 960 | One key that many depots write at once could exhaust every member's memory. |
| retiring origins (both `retired.go`, `engine/retirement.go`, `gc/retire.go`, `replication/retirements.go`) | 810 | Clocks would grow with every start. |
| finding forks (`replication/fork`, `forks.go`, `engine/heads.go`, `marks.go`, `store/hashhistory.go`) | 1,350 | A resumed machine could lose acknowledged writes in silence. |
| repair by range (`repair`, `replication/ranges`, `hole.go` and `draft.go` in `lsm` and `store`, `engine/repair.go`) | 1,950 | One bad block would cost a whole store. |

## The decision

The first seven come to under 1,500 lines, and all of them to under 8,000. So 40,000 means giving up most of the last six, which protect data or bound memory, disk and links. They stay.

## No package over 4,500 lines

2027-01-09. At `52ea46f1` the core has 51,510 lines. That counts `causal`, `document`, `roster`, `format`, `storage`, `engine`, `system`, `kv`, `transfer`, `gc`, `repair`, `replica`, `replication`, `datadir`, `lifecycle` and `node`.
It leaves out the newer `frame`, `fanout`, `keyset` and `remaking`, with 1,084 more. `deadcode` again found nothing in it. Three packages had grown too large:

| package | before | after | what moved out |
| --- | --- | --- | --- |
| `cmd/depot` | 6,127 | 3,652 | the commands on records, to `cli/records`; and what all commands share, to `cli/exit`, `terminal`, `display` and `target` |
| `lab/bench` | 4,855 | 4,300 | the clients that compete with the crews, to `lab/scene` |
| `causal` | 4,560 | 4,474 | the shortening of clocks on one connection, to `causal/abridge` |

We considered two other moves, and built neither. Every benchmark uses the rig's fields, so moving that would change them all. `causal.Table` uses nothing private, and could go next.
