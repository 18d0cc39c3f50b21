# Decode values in runs, and spend the hub's linger between its slices

2027-01-08. In force.

**The problem.** [Fifty edges](edge-pulls.md) doubled their parent's crews' p99, and [three indexes](tail-of-a-query.md) cost 10 µs an edit.
The dictionary's decoder was two fifths of a parent's work and of a build, and three tenths of following the log.

## Decoding

Each code waits for a load and a branch that depend on the last code. `Dictionary.DecodeAll` advances sixteen texts together. These figures are from a busy shared machine.

| | µs for a value |
| --- | --- |
| one at a time | 2.3 to 3.5 |
| **lost:** sixteen together, with the same tables and branches (not committed) | 1.9 to 3.0, beside 2.0 to 2.7 |
| **sixteen together, through one flat table in which an escape is a state** | 1.0 to 1.7 |

The table is a second copy of the odds, made at the first use.
In the profile of a parent of fifty, the hub fell from 15–17% of the core to 9–11%. The first option under "Crews' tail" was in the same runs.
For three indexes, decoding fell from 2.6–3.3 µs an edit to 1.5–1.8, in two runs each. That is less than the noise of the whole cost.

## Crews' tail

`bench edges --edges N --slices 20 --rate 25000 --members 4 --records 300000 --warmup 6s --changed 0 --edge-dir /dev/shm`, with a `--steady` of 10 to 12 s, on an otherwise idle machine of 32 cores.
Each pair of rows ran three times in turn. The first pair was profiled, and had `bench query` on four of the cores. The second has other speed work too.
With no edge, p99 was 17 to 27 ms, and once 111.

| | p99 with 10, ms | with 50 | core for 10, % | for 50 |
| --- | --- | --- | --- | --- |
| before | 30, 24, 21 | 36, 34, 33 | 7.1, 11.1, 6.4 | 28, 27, 29 |
| runs, and **lost:** waiting while the log is synced (cb1eb003) | 25, 34, 88 | 36, 36, 36 | 10.6, 10.7, 11.0 | 27, 26, 24 |
| runs alone | 33, 26, 22 | 54, 42, 32 | 7.6, 7.1, 9.1 | 30, 28, 23 |
| **runs, and 3 ms of the linger after each 1 ms of work** | 24, 36, 23 | 26, 34, 22 | 8.8, 8.6, 8.6 | 20, 29, 23 |

Waiting for syncs had seemed to take p99 from 41 ms to 28, in single runs on the shared machine. A trace then showed other background work filling the gaps that it left.
The slow saves came where a burst of the hub met one of the conflict index. It did nothing for saves beside a build either.

[An earlier try at rests](edge-pulls.md#what-each-change-gained) had slices a quarter as long, and made commits more frequent. These leave the time between commits as it was.

**Ten edges still miss 8%, and crews still lose about 5 to 15 ms at p99.** The ranges overlap, so even the gain with fifty is not certain.

## Indexes

`bench query --records 2000000 --first 1 --phase 20s --queries 20 --log-limit 512MiB --seed 7`, twice, on four cores of the busy machine.

| | measured | target |
| --- | --- | --- |
| more for each edit, with three | 9.2 and 9.7 µs | 5 (missed) |
| 100 matches at p99 | 37 and 34 ms | 20 (missed) |
| the same, backwards | 42 and 33 ms | 20 (missed) |
| counting a million, the worst of ten | 1.9 and 0.9 s | 1 (missed) |
| building one | 31 and 35 s | 45, by proportion |

Two runs of the code before had 14.7 and 9.1 µs, a p99 of 314 and 35 ms, and builds of 34 and 32 s. So no gain is shown in these figures.
Reading rows takes 3.8 µs of an edit, about half of it in the system call. Even without it the rest would exceed 5 µs on that machine.

## Held back, and brought back

b31bb9ca took this out of the release, since [Remade4](bugs/bug-remade4-ancestor-that-left-no-trace.md) gave wrong answers and no speed work is merged meanwhile. 4f80aa16 brought it back.

Ten edges were then measured again, with no change to the parent, by the command above with `--steady 12s`. A second lab ran on the machine's other 14 cores.

| three runs of each | core without edges, % | more with ten | `edge/` in the profile, % of the core | a save's p99 without, ms | with |
| --- | --- | --- | --- | --- | --- |
| `--warmup 6s`, as before | 43.7, 39.3, 40.4 | 6.9, 7.4, 5.9 | 5.7, 5.0, 4.8 | 29, 28, 30 | 50, 32, 28 |
| `--warmup 45s` | 49.8, 47.1, 49.0 | −0.3, −0.9, −3.8 | 4.5, 5.8, 4.9 | 33, 25, 26 | 27, 26, 30 |

**So ten edges cost about 5%, and the earlier 8.8% was no measure of them alone.** The benchmark subtracts an early period from a late one, and the store's own work differs between those by several points, either way.
On the shared machine a fed member took 36% of its core before ten edges came, 45% with them, and 42% after they had gone. Of the edges' 4.8%, deflating was 1.6, decoding 1.5, and skimming the log 0.8. None of those was changed.
