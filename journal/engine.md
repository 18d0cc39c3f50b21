# Put one engine under the replica, as the only writer of records

2027-01-08. In force.

**The problem.** Package `replica` had 8,912 lines. Each of its parts had a pointer to the whole, so any file could take the write lock or open a batch of the store.
Nobody could say what changes a record without reading all of it, and indexes and edges were about to be added.

## The result

| package | lines |
| --- | --- |
| `engine` | 3,810 |
| `kv` | 2,085 |
| `view/conflicts`, `view/feed`, `view/watch` | 1,182 |
| `system/membership`, `system/dictionary`, `system/baseline` | 1,105 |
| `transfer` | 993 |
| `replica` | 439 |
| `gc` | 362 |
| added to `repair` | 150 |

**The split made the code longer, by about 1,050 lines.** About 230 are `Subscribe` and `Snapshot`, which are new. The rest are imports, constructors, two interfaces and the comments of what is now exported.
We had hoped that it would show code that could go. A search for copies of five lines or more found only imports and tables, and `deadcode` found nothing in these packages.
As [before](where-the-lines-went.md), nothing large can go without a feature.

## Where the plan was wrong

The plan was an engine of 2,000 lines with seven calls. It has 83 methods, most of them small readers.

| planned | built | why |
| --- | --- | --- |
| The engine has only the lock, the clock, applying and parking. | It also has recovery, sessions, heads, marks, retired origins and the eras of idempotency records. | Each changes in the same step as the clock, or is replayed from the log. |
| The index of conflicts follows a subscription. | It has hooks, which run as an edit is applied. | A subscriber parses every batch again. The index also saves "exact up to this position" in the store, which needs a moment between two edits. |
| `Block` refuses a range until `Install`. | There is no `Block`. | The store finds its own holes, and refuses their keys already. What a state delta must stop is delivery, which is `BeginStaging`. |
| One `Install` serves state deltas and repairs. | There are two. | One merges changes and raises the clock. The other replaces ranges at the clock as it is, and must finish its draft while edits wait. |
| The feed follows a subscription. | Watches do, and the feed reads the log. | A page of the feed begins at the oldest entry, and must say where a gap ends. |
| `x/sync/semaphore` replaces `signal.Mutex` and `turns`. | It replaces `turns`, and the mutexes of `kv`. | It works on fake time. But most other uses take the lock with no context, which a semaphore makes longer. |

## What a position must hold

A subscriber's saved position began as a session: an incarnation and a place in the log. It needed two more things.

- **The ranges that it may have found damaged.** A repair writes no log entry. An entry would make watches reset and the feed report a gap, though neither has missed an edit.
  A list in memory would be lost if the member restarted between the repair and the subscriber's next event.
- **How far it may have read.** A view reads present records, which can be ahead of its events. The model test restored a disk from between the two, after 87 histories.
  That disk held the position, so there was no reset, and the view kept a value that the replica did not have.
