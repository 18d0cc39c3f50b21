# Salvage a batch whole, by replaying its log in stages

2027-01-08. Replaced by [one step](salvage-in-one-step.md). It replaced "one edit for each version" in [salvage](salvage.md).

**The problem.** A salvage entered one version at a time, and made a key's cuts with the first. The recorder (`cut,loss,edgecut`, seeds 260263979 and 728378045) saw a reader get half of a lost batch, and a watch lose two fields just before their successors came.

## Options

Only the last was built. The others lost by argument.

| option | why it lost |
| --- | --- |
| One batch for each group of keys that batches connect | Transfers between counters connect every key, and a link carries 32 MiB. The folder has only each counter's last sum, so no smaller group is whole |
| Only the last values, newest first | A value then never shows before the rest of its batch. But an older patch or increment of the same key does, and a removal too. It is kept for a folder whose log is incomplete |
| Each logged batch again, one by one | It writes every overwritten value, and shows deleted ones for a moment, even in a salvage of ten keys |
| **One batch if that holds it all, and otherwise the log in stages of 4 MiB** | |

A stage is an ordinary salvage of a prefix of the log, so a run after a crash needs no note of where the last one stopped. It took three things:

- An edit may have an author of its own, since each copy has a name and a label. Other edits are encoded as before.
- A salvage removes the copy of a version that its folders have removed. A copy has only the parts that were left, so they are matched by path.
- The batch is drafted with no lock, as an edge's is. It is drafted again if a lost edit arrives meanwhile.

## What cannot be known

- **A store does not say which batch wrote a value that was later overwritten.** If a log has dropped some unsent edits, and the salvage is of over 4 MiB, it goes newest first, and warns.
- **A key in doubt is only listed,** and the rest of its batch is entered. Holding that back would turn writes that are sure into work by hand, along the whole chain.
- A stage passes over a key while that has a lost write of an edge's, or a lost copy. Nor can one batch hold over 24 MiB of one key's siblings, so its removals go with the last of them. Both warn.

A stage can show a value that a later batch deleted, as a replay to any other member would.

## The rest of those seeds

| finding | cause |
| --- | --- |
| a `$max` was lost, though it was listed | The recorder read the line `{"max":{"$max":v}}` as a field `max/$max`. It now reads the operator. No rule of the judge changed |
| an edge showed a copy of what its pending write replaced | [cured already](first-making-wins.md#a-salvages-copies) |

Both seeds pass, in one run each.

## The cost

A salvage of 250,000 imported keys took 10.8, 11.9 and 13.0 s, against 6.3, 7.4 and 8.1 s before. Two real members shared three cores of a busy machine. A large salvage now sorts the log twice, and reads each key three times.
