# Sum an index's entries, and take a conflict back at its second

2027-01-10. In force.

Head office asks for "stock by part" and "unsigned orders". Queries could count by group, but not add up, and could not name a missing field.
The target is a million matches summed in 1.5 s. No stored or sent format changes.

## Sums

An index has an entry for each value of a field in conflict, and an entry links only to the term *below* its own. So the first entry of a
document with the counts 5 and 7 looks just like that of one with only 5. A sum must not take a side in silence.

| option | a million matches | why not |
| --- | --- | --- |
| **Add at the first entry, and take that back at the second** | 0.49 to 0.52 s | chosen |
| Read each match | 15 s (670,832 in a page's 10 s) | It is what happens if the index lacks a field. |
| Mark "more above" in the entry | not built | Every index that 3.0 stored would need building again. |
| Walk the index's rows, which have all of a document's terms | not built | It costs by the prefix, and not by the matches. |
| Store totals | not built | A fault could leave one wrong for good. |

A count of the same groups takes 0.42 to 0.48 s, so adding costs a tenth more. These are three runs each, of 1,000,000 documents in 2,000 uneven groups,
through HTTP, on three shared cores with the disk in memory.

Both entries are read at the version of the query's first page, so the pages add up whatever is edited between them. One page alone may have a count of 0 and a negative sum.

Two meanings follow from the walk, which sees only the entries that the conditions admit:

- A conflict of 0 and 7, asked for with `{"$gt": 0}`, adds 7. Groups already go by the values that meet their condition.
- A conflict in the *grouped* field adds to each of its groups, as it counts in each. We first meant to skip it. But then a group's row would differ from the
  answer to the same query with that value in `where`, and a walk of that one value cannot see the conflict at all.

A counter whose total is unknown shows as a conflict of `null` and an estimate. A null has no term, so the estimate is added.

A sum is an `int64` with a scale, and spills into a `big.Int`. Numbers of over 38 digits are skipped, or `1e999999` would take a megabyte.

## `$ne` and `$exists`

`$ne` matches a missing field. If it did not, as in SQL, `{"/signed": {"$ne": true}}` would leave out the very orders that nobody has touched, and a query has no "or" to mend that with.

The entries already had one term for "none", which stands for a missing field and for an array or set with nothing to index. `$ne` admits both, and so is counted from entries.
`$exists` must tell them apart, and reads those documents: 20,000 among a million entries took 0.65 to 0.78 s, against 0.38 to 0.49 s for `$ne`.

A document with no term in an index's first field has no entry, so neither operator can lead an index. To give it one, the follower would have to know of each edit whether its document
still exists, which takes a read. We also rejected calling an empty array missing, which would have let `$exists: true` lead: an array of objects would have been missing too.
