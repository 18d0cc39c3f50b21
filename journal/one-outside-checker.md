# Keep one outside checker

2027-01-08. In force.

## The problem

Two programs judged real processes from outside: `depot-lab check` (6,500 lines, last at `884e4637`) and [the recorder](../docs/testing.md#the-recorder).
Each had its own clients, faults, record and rules, so a change to the store's promises had to be made in both. The recorder has more
faults (power cuts, full disks, backups, membership), follows ancestors to any depth, and excuses less. So it stays.

## What only `check` had

Their promises, traffic and faults were compared. Each new rule has a story in `judge_test.go` that passes when honest and fails when doctored.

| only in `check` | now in the recorder |
| --- | --- |
| conditional writes | One that was made is judged as a read of what it expected: `…-by-condition` |
| two conditional writes at one instant | `both-conditions-met` |
| a 412 needs a cause | `error-precondition_failed` |
| a value names its member and its token, and never a retry's | three tokens in turn, and `wrong-writer` |
| another request under a used idempotency key | `key-reused`, `error-idempotency_mismatch` |
| a retry gets the same contexts, as well as the same dots | `retry-wrote-again` |
| 200 exactly if there are enough copies | `status-against-copies` |
| a page keeps to its limit | `page-too-long` |
| a watch's events never go backwards | every event is recorded: `…-in-watch` |
| the feed's every entry is a real write, once, after its parent | `feed-invented`, `feed-twice`, `feed-out-of-order` |
| the feed leaves out no edit | `feed-missed`, which had covered only keys that nothing overwrites |
| links that fail one way | the fault `oneway` |
| a flipped bit in a file at the top of the data folder | the fault `fileflip` |

`TestRealProcessesKeepThePromises` (8 members, 500 calls a second, 30 s) became `TestARecordedRunKeepsThemThroughLostDisksAndExpiry`
(5 members, 300 pieces of work a second of one to six calls each, 30 s). The recorder's earlier test keeps its seed, faults and clients, and gains the conditional writers.
On the program of `884e4637` that one met 262 conditions, and judged 162 refusals, 5,413 events and 4,789 entries of feeds.

## What was not carried over

| what | why |
| --- | --- |
| upgrades, and `TestTwoReleasesKeepThePromisesThroughAnUpgrade` | This release does not run beside an older one |
| `--urls`, for members on other machines, and `TestADiskDestroyedFromOutsideMustBeDeclared` | The recorder's rules depend on knowing each disk's life, so it must make the faults itself. `depot-lab field` audits runs across machines |
| with a short retention, `syncing` only at a member that a peer had listed as expired | It rests on sampled statuses, and a resync can be shorter than the gap between two. Runs without `expire` and `resync` still demand a cause for each `syncing` |
| a feed is whole at every page with no `more` | It is held to that at each survey |
| a run fails if it reached no resync, trim or expiry | That depends on timing. The counts are printed, and tombstones must be gone at the end |
| a rollback in place without root | `rollback` does it block by block, with root. `TestAMemberWithAnOldOrEmptyDiskGetsItsOwnWritesBack` does it without |
| calls to a member behind NAT that hear nothing | They are refused |

## The two rigs

`recorder/rig` repeats about 250 lines of `lab/cluster` and `lab/shaper`, and both stay. The recorder needs a new API port for each process, so that a call
cannot reach the wrong disk, and cuts and slow lines that overlap and heal separately. The shaper has one state for each link, and one rate for all.

## A failure that is not traced

`--faults all --duration 3m --seed 792646371` failed on 5de8a0e5 with the fix of [Traced1](bugs/bug-traced1-a-wait-before-each-voucher.md). Every member lost the dictionary, m2 gave up its range, and five folders were salvaged.
Documents then showed fields that acknowledged writes at m1 had removed before the give-up, and a second salvage would have written 14 keys. This wrong answer has no known cause, and no test yet.
The run also missed the bound, with 36 and 205 rounds. It had `stock`, and its cores were overloaded.

**That run was then traced.** The salvage had listed both documents, and the recorder's `DecodeLine` took those lines for plain keys. With that corrected by hand, the removed fields were no longer flagged. `salvaged-twice` is probably from edges' writes that arrived between the two salvages, which was not verified. The recorder now reads such lines as documents, and salvages again while its list says so. After every run, a dry run may write no more keys than have ceased to wait for an edge.
