# Stream the records that do not fit in memory

2027-01-05. In force.

**The problem.** Limits on siblings can bind only local writes, since an edit that another member has acknowledged must be taken. So 66 depots, each within every limit, grew one key past what the
store would read back, and that counted as damage. And [the turns for large keys](limit-sibling-bytes.md) let traffic on one of 15 MiB hold an unrelated write for 20 s.

**The decision** (`814277e`, `1b0b046`, rule R19). A record of over 32 KiB is a stream in dot order. Reads, writes, compactions, transfers and repairs go through it a page at a time, without the replica's write lock.
A higher limit would only have moved the failure, and dropping siblings would lose updates.

With 200 readers and 8 writers of a 15 MiB key, an unrelated write now took 24 ms at most, in one run on a busy machine.

**A way round the limit.** One write, sent with one context to several members at once, replaces a sibling at each and leaves several. A token could grow a key for ever like that.
Past the limit a write may now add to its own member's share only by merging. Against three members, 200 s of such writes left 18 siblings.

## The design in detail

This is how it stood on 2027-01-08, shortly before release 2.0.

Edits from other members are never refused, so a record has no bound on its size. One of over 32 KiB is **wide**.

- **R19. No record has to be held whole in memory.** What a change does to one dot depends only on the header. So a wide record is stored as its header and then a stream in dot order, and is read, folded,
  sent and repaired a page of dots at a time. Only the header is held whole. That work is done under a lock of the key's own, and holds up no other key. A read covers at most 8,192 versions, and a read whose context leaves some out says `partial`.

Past the [limits on siblings](../docs/api.md#limits), a local write may not make the record grow. That alone would not bound it, since each member that takes the same write at once adds a sibling.
So such a write may add to its own member's share of the record only by merging siblings, and only up to twice the limit.
