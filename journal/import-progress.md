# An import remembers the lines that it has saved

2027-01-10. In force.

## The problem

The guide says to run an interrupted import again. That brought back each record that a crew had deleted meanwhile, and exited with 0 ([Again1](bugs/bug-again1-a-second-import-revived-a-record.md)). Once a delete is trimmed, the cluster cannot tell such a key from one that was never written. So only the import can know.

## The options

None but the last was built.

| what is kept | why not |
| --- | --- |
| A line number | The usual second run follows a repair of the file, which moves its lines. Chunks also finish out of order. |
| A hash of each chunk | One repaired line shifts every later chunk. |
| Idempotency keys, which batches have already | They last ten minutes. |
| A record in the cluster | It would serve a second machine, and follow a restore. But it needs a reserved space with its own rights, expiry and path through edges, and would go to all 600 disks: 320 MB for 40 million lines. |
| **A hash of each line's key and value, in the user's cache folder** | It serves only that user on that machine. |

## How it works

The progress is named by the cluster and the file's name, so standard input has one too. The status now names the cluster, since a cluster that is founded again at one address must start afresh.

A line that an earlier run saved or found may not make its key again. The lookup that a run makes anyway shows that, so a second run costs no more calls.
A batch's outcome may be unknown when a run ends. So each has a file while it is in flight, with the keys that it makes. A batch is atomic, so the next run sends it again if the cluster has no trace of it: no value at those keys, and none of its fields in those documents. Otherwise its lines are in doubt until they are found.

A line whose key is missing, and that was saved or is in doubt, is named, and the exit code is 1. `--restore-deleted` writes all such lines. `--skip-deleted` only counts those that surely were saved.

## Two wrong guesses

The first version left lines out in silence, and exited with 0, in two ways. A model that tested it found both.

- It took a batch to have landed if any of its keys existed. A crew made one key of a batch that never landed, and the other 199 records were skipped for good. An equal value is no proof either, since another file may have it.
- With `--skip-existing` it took a saved record that was missing for deleted. One that was lost with a disk, or in a restore, looks the same.

| what might tell | why not |
| --- | --- |
| The batch's idempotency key | It lasts ten minutes, and only its presence proves anything |
| The session of the earlier run | Another member ignores it, and a refill ends it though nothing was lost |

## What is left

A second run from another machine or a new container has no progress, and nor has one whose cache folder cannot be written, which says so. If every key of a batch in flight is deleted before the second run, that batch comes back. So it does if the documents that are left have lost all its fields.
