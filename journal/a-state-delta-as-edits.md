# Give the indexes a state delta as edits, and read no document

2027-01-10. In force.

**The problem.** [Among 600 members](where-the-time-goes-with-packed-links.md) a state delta of 600,000 documents took a member 50 s, where its line needed 10. That was with one index.
We profiled `depot-lab bench rejoin`: two real members, 8 million documents, three indexes, 15,000 edits a second, logs of 32 MiB, and a cut of 45 s. The one that returns has one core.

| for each of about 600,000 changed documents | µs |
| --- | --- |
| the sender's pass, with its compression | 7.5 |
| staging | 4.2 |
| [the indexes' copies](views-of-a-state-delta.md) | 21 |
| flushing and compacting those | 2.5 |

So the copies were three quarters of the asker's work. For each key they read the record a second time, merged the change into it, decoded and parsed every patch of the result, and then read three rows to compare.
Each step also opened the staged table again and listed 4,096 changes, of which it used a quarter.

## The choice

A staged change names the versions that it removes and the parts that it cuts, and has the patches that it adds. That is all that an edit says. So the index follows it as it follows an edit: the row names the part that holds each field's value, and only the new patches are decoded.
The record is read only where an edit would need that too: for a conflict, a ban, a remaking, or a field that is an object or a counter.

**Our first version had a race,** which a second reader found. The indexes' step takes its moment first, so after a long pause it could copy an index from before an edit that the state delta removes. The copy then followed that edit, and kept its entry for good.
A copy is now made only at a moment after the staging began.

| option | |
| --- | --- |
| Keep merging, but mend the listing, and touch only the indexes whose row differs | We estimate 11 µs. The cost still grows with a document's age, and with the depth of the store. |
| Skip the indexes whose fields no added patch names | It would save two of the three lookups. But a patch that removed a field may itself have gone by the time of the snapshot, and the row would keep the value. |
| **Follow the change from the row** | Chosen. |

## Measured

One run each, on a machine that others were using.

| | before | after |
| --- | --- | --- |
| the copies, µs a changed document | 21 | 10 |
| from the offer to the install, s | 21.5 | 12.5 |
| current after, s | 27.2 | 17.0 |

Half of what is left is the three lookups.
