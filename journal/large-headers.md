# Large headers

2027-01-09. In force.

**The problem.** Each member bounds what it adds to a record's header, but concurrent edits add up. A header over 32 MiB could not be sent
([Core4](bugs/bug-core4-large-header.md)).

**What we chose.** Between members, the frames of a state delta or a repair may have 2 GiB, which is more than a member can hold as one header.
The transport already writes a huge frame to disk as it arrives, and lets one at a time into memory. No byte changes, so a sender of release 2.0 will do.

An edge merges each change into its record, so a comparison sends the header's lists in pieces of 16 MiB, before the versions. Edges and tablets of 2.0 can read those.

| option | why not |
|---|---|
| Split the lists among a state delta's pieces too | The stored form has the header whole, before the versions, so the receiver would gather the pieces and need as much memory. Resuming would need a position inside a header. A receiver of 2.0 would drop the later pieces' sums in silence. |
| Continuation frames | They do what one long frame does, with new bytes. |
| Refuse edits that take a header past a limit | Another site's acknowledged edit may never be refused. |

**What is left.** Every member holds a header whole while it reads or compacts that record. Only dropping spent sums would bound that.
