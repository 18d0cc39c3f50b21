# Stranded6: copies that end inside a batch of the other life never leave

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A resumed machine recovered its edits as copies, before it knew of its other life. Its peers refused those as of another branch, and no meeting found the fork.

**Cause.** The peer asks only about its batches that the copies cover. If they ended inside one, and covered no other, it asked about none.

**Fix.** Copies end where a batch does, so an end inside one proves the fork.

**Test.** `TestAForkIsFoundThoughItsCopiesEndInsideABatchOfTheOtherLife`.

**Cost.** None.
