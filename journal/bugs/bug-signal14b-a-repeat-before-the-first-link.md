# Signal14b: A store that release 2.0 filled again repeats a save before its first link

2027-01-10. Withdrawn: release 4.0 runs beside no page of 2.0. It is what the fix of [Signal14](bug-signal14-a-store-that-2-0-filled-again.md) leaves. A model showed it in a real browser, by playing that tester's steps with the line cut.

**How it shows.** A tab of this version makes a keyed save, and is closed. The store is evicted, and a page that still runs 2.0 fills another. This version opens that, and repeats the save before its first pull. It counts twice (G29).

**Cause.** Release 2.0 fills a store without the members' list of idempotency keys. This version fetches the list at its first pull, and takes saves before then.

**Rejected, and not built.** Refusing keyed saves until that pull. The eviction leaves nothing to tell this store from any other of 2.0, so every tablet that is upgraded offline would refuse them for its whole cut.

**Not tried.** The parent could check a save's key against the edge's list as it enters the save. The tablet would then have to take back a save that it has shown, and that later ones may follow.

**Test.** None now. A store that 2.0 has filled still opens, and still reads the list at its first pull.
