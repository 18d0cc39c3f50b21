# Keep what was signed beside its document, and let unseen edits amend it

2027-01-10. In force.

## The problem

An order that was signed at 31 mm merged with a cut-off depot's edit into "signed, 22 mm", with no conflict. Any editor could then change the signer's name. A signature that is an ordinary field says nothing of what was signed.

## The design

[The rules](../internal/seal/README.md) change neither the merge, the clock nor the watermark. A seal is one batch: a patch that writes the content's hash, its *mark*, to `_seal`, and a put of that content which has no context. The patch is rehearsed to find the hash, and its real draft is refused unless it comes to the same.

| option | why not |
| --- | --- |
| A hash alone, or the content in a field | A later patch, seal or delete destroys what was signed. |
| The seal wins over an unseen edit | That hides an acknowledged edit. |
| Reserve the name `_seal` | A stored document may have it. It would become read-only at the upgrade, and its program would be refused. |
| The name `$seal`, which no stored document can have | An edge or a tablet of 3.0 could not parse the document at all. |
| A flag in the version's author | Salvage, the edges' wire and the tablet would each need to carry it. |
| **`_seal`, if its value has a mark's form and a member wrote it** | Chosen. A document with its own `_seal` must rename that to be sealed. |

These options were judged by argument, and none of the others was built.

- **Edges do not seal.** A member may never refuse an edge's write, so it could not check the right or the content. For the same reason a mark in an edge's write counts for nothing: an edge of 3.0 would pass on any.
- **A delete must say `amend=true`.** Every admin has the right, and commands that are run beside the cluster's folder are an admin's. By the right alone, an old clean-up script would have deleted signed orders.
- **Accepting an amendment needs `amend`,** though it has no patch. It puts other content in force.
- **A seal holds its own member and time,** since a salvage gives its version new ones.
- **Archives keep no seals.** Every member has them all for good, and the history has the patch.
- **The list of conflicts decodes records that have one version,** once the store has any seal. An unseen delete leaves such a record, and its tombstone is trimmed.

## What an unsealed write pays

`BenchmarkPatch` in `internal/kv` creates a document of nine fields, reads it and patches it. These are millions of instructions for 5,000 of those, under cachegrind, in three pairs of runs. It leaves out HTTP.

| | instructions | allocations each |
| --- | --- | --- |
| before | 1,684.1, 1,684.6, 1,684.4 | 167 |
| the mark is looked up in the document's map | 1,697.2, 1,691.6, 1,691.3 | 167 |
| **the merge notes the mark's node** | 1,688.1, 1,691.0, 1,685.4 | 167 |

That is 0.1% to 0.4% more. A first version also moved every request's ops to the heap, which cost two allocations more: it cloned them with `slices.Clone` on the sealing path.

Sealing, reading a sealed document, and a sweep of a large store that has seals have not been measured.

## The checks

`TestEverySealIsReadBackAsItWasSignedThroughFaults` plays four members and an edge through cuts, power cuts, expiry and state deltas. It works out what was signed from the signer's read, and holds every member to that. `-seal-seeds` plays more histories.

Five rules were broken by hand, and a test caught each: ignoring the context's bit, not waiting for increments, sweeping only records with two versions, honouring an edge's mark, and keeping a creator's context. The seeded test caught only the first, so the others have stories of their own.

An edge of 3.0 was played against a member once, with no test kept. Its patch was listed as an amendment, and its copy of a mark sealed nothing. Its delete, and its removal of `_seal`, each left the seal readable but out of force, and were not listed. The command of 3.0 does not know the code `sealed`, and reports the write as in doubt.

The recorder makes no seals.
