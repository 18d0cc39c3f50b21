# Trace each test that fails now and then

2027-01-10. In force.

**The problem.** Several tests on real processes failed only sometimes, and most often on a busy host. It was tempting to blame the host. Traced one by one, four were faults of the product, and two of those were in release 3.0.

| what failed | the cause | the cure |
| --- | --- | --- |
| A tablet became ready from a parent that lacked its saves | It went through its parents with a full store, was evicted meanwhile, and filled from the next without choosing again. A repeated save then counted twice | A pull names the store for which its parent was chosen. A test holds the first parent's answer, and failed every time before |
| The recorder saw an edge allow, after a kill, what it had denied (D48) | A policy that came in a parent's answer was in force at once, and saved up to five seconds later. Reading then found the same at members, for roles that they had only heard of | Both save first. They wait a second at most, since a revocation must hold on a failed disk too |
| The race detector, in `replica` | A state delta read the required fields while the index of conflicts replaced them | An atomic pointer |
| `TestAnOutagesBacklogIsSentOnce` missed its 20 rounds in 4 plays of 128 | Packed batches spelt out a value that a whole batch repeats, so its backlog took twice the bytes of release 3.0, and 20 to 23 rounds against 12 | A value of up to 64 bytes that repeats the one before takes one byte. It now needs 8 to 12 rounds. Listing such values in the codebook would have kept them after an erasure |
| An export after a restore differed from the one before | A clean stop ends origins, so a compaction may [drop their spent sums](drop-spent-sums.md), which an export names | The test was wrong. It now leaves out just those names, and a second reader found it as strict |
| Two of the lab's stories ran out of their two minutes | A save took over 300 ms. They take 9 and 24 s alone. Beside them the browsers made up to 1,600 syncs a second, which we take to have filled a slow disk | They run apart from the browsers. Their limits are unchanged |
| Two benchmarks' tests never saw a member become current | Their stream ended after a fixed time, in which a return makes some seventy syncs. It failed every time with syncs of 300 ms | The stream goes on until the member is current. **That allows 80 s in place of 20.** The bound on a return is held by the model and the recorder |

**Our wrong guess.** We first took the tablet's failure for the known [Keep2](bugs/README.md), with the news of its visit overtaken by the cut, and nearly made the test wait for that news. That would have hidden the fault.

**What is left.** A member refuses a revoked token some milliseconds before that is on its disk. Where a sync takes over a second, a kill can still undo a role that was in force.
`TestEditsThatWaitForOthers…` has failed once in over 300 plays, and [its cause is unproven](what-links-still-cost.md).

**A recorded run failed D20, and that is not fixed.** It had five members, two edges, two archives and twenty kinds of fault, on seed 666014301. A member that had just joined answered retries with `outcome_unknown`. During its first wait it was killed, one peer was wiped and another was removed.
We infer that it could not prove itself new (`nodestate.State.Review`, as in release 3.0). Nothing was lost, and the judge excuses that answer only from a disk that was replaced. A second run, on seed 139329357, passed.
