# Query2: Indexes took every descriptor, and the member stopped saving

2027-01-09. Fixed. Found by running `bench query` under a low limit of open files.

**How it showed.** A member had `ulimit -n 512`, `--memory 64MiB`, a million documents and 12,000 edits a second. Seventy seconds into a build of three indexes, all 512 descriptors were open and stayed so.
Saves then timed out. At 40 million documents three indexes keep about 3,700 tables open, so a hard limit of 4,096 could do the same. The guide asks for 65,536.

**Cause.** Nothing bounded the indexes' tables. The log waits when it finds no descriptor. From the code: an index's flush waits for the log, and the follower waits for the flush with the lock that closing a failed index needs.

**Fix.** The indexes may keep half of the process's limit open. One that needs more fails: its queries get 503, `index_failing` shows, and the log names the limit.
In the same run no save timed out in the 150 s until it was stopped, though by then the store alone had 348 files.
A cache that closes idle tables would keep the queries too. It was not built, since a table is still read after its name has been removed.

**Test.** `TestIndexesFailRatherThanPassTheirShareOfDescriptors`.

**Cost.** Indexes that need over half of the limit no longer work, even where the rest would have fitted.
The limit can still be used up, and saves then wait, if the store and [clients' connections](bug-a10-descriptors.md) need more than the other half. With 65,536 and the default memory they do not.
