# Add to a set without reading it

2027-01-10. In force.

## The problem

A set stopped at 4,095 elements, where adding one took 22 ms. Each element that is added alone is a version, and every write merged all of them to draft its edit.

## The design

An *addition* is a patch with no context, all of whose values are at new paths. It replaces nothing. So its edit depends only on each origin's last version, and its checks only on which paths exist and on the document's size.

- An *inventory* holds just that, at 32 bytes a path. A member makes one when it drafts an addition to a large or crowded document, and keeps them in a sixty-fourth of its memory.
- A *tap* on the store gathers that record's changes, from any member. The inventory follows those that are additions. Any other change, a state delta or a repair ends it, and the next addition merges the document again.
- An inventory never refuses a write. What it is unsure of goes to the whole document, so each limit and each error is still written once. A test drafts thousands of writes both ways, and demands the same bytes.

A document may now have 51,200 fields, and a patch still 4,096. Members have always had to take merged documents of any size, so this needs no new level. An export writes such a document in several lines.

## The figures

Two members on a core each of a busy machine, with eight clients that add one element at a time. One run.

| elements | processor time for each, ms |
| --- | --- |
| 4,095, before | 22 |
| up to 44,000, in each 2 s | 0.28 to 0.41 |
| from there to 49,600 | 0.65 to 1.03 |

We did not find out why the last were dearer. At 51,199 elements a read took 0.5 s, a delete 0.6 s, and an export and an import together 10 s.

## What still takes time in proportion to the set

A read, a watch's event, a removal, the first addition after one, and any addition under a schema or at an edge. So does each addition to a set that an index covers, at every member.

## The other options

| option | why not |
| --- | --- |
| Keep the merged document, and add to it | It takes 14 MB for each full set, and every step of a draft goes through all its versions. |
| Catch up by the tree's marks, as [hot records](hot-records.md) do | Any flush or compaction ends a mark, and a loaded member has several a second. |
| Fold a set's stable versions into one | A context names versions, so a removal with an older one would no longer find its element. |

## At an edge

An edge that held a growing set fell minutes behind, with all its other keys. It read the whole record for one change in eight, only to find it too large to rewrite. It now remembers the size of a record that only grows, and draws that lot first.
With 50,000 additions at two members, it then showed them all within 5 s of the last. Tablets have not been tried with such a set.
