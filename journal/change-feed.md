# The feed of changes is the log itself

2027-01-05. In force, but [a page no longer ends inside a batch](reads-and-the-feed.md).

**The problem.** Trimming keeps the disks from filling, and so nobody could ask who fitted a part last month. A watch merges changes
to one key, and is no record of them.

**The choice.** The log already has every edit in delivery order, with its author. So the feed is a cursor into it, and `--keep-changes`
only delays the dropping of stable segments. A second store of history would have written each edit once more, at every depot, for the
few that run an archive.

- **A position is a session** and a count of edits. The session proves that this disk has been through that moment, so a position from
  before a rollback, or from another member, is refused and never read as some other place. The count lets a page end inside a batch.
- **A gap is always said.** A state delta, a dropped segment or a damaged block gives 410. Building edits out of a state delta was
  rejected: it has only each record's latest form, and the archive would look complete when it was not.
- **The default keeps nothing,** since a day is 250 GB at Hollin's rate. With no other rule, a quiet member would drop an edit three rounds
  after it was stable, and a reader that polls every few seconds would get 410. So while the feed is being read, edits are kept for a minute.
- **`more` was added to the answer.** With a prefix, an empty page may mean "nothing yet" or "nothing in these 65,536 entries", and a
  reader could not tell whether to pause.
