# Partial3: A document past 16 MiB refuses a patch that does not make it larger

2027-01-06. Fixed. [Headers](../headers-and-ranges.md) ended it on 2027-01-08. A patch is taken if it cuts as many live bytes as it adds.

**How it shows.** Suspected by the promise check, and shown by an independent tester, on real processes, in release 1.0 too. Cut-off depots write 18 photos of 1 MB to one document. A patch of `status` from "running" to "stopped" then gets 413, though [the guide](../../docs/data-model.md#limits) says that it is accepted.
Nothing is written or lost. A patch that shrinks the document is taken, and once it is under 16 MiB so are all.

**Cause.** Past that size a patch that adds to the record must shrink what the document shows.

**Why it is open.** That rule is all that stops one depot from growing a record until it can be read only in part: an increment in a new run, or an equal value under an old context, adds to the record and not to what is shown.
Telling the harmless patches from those was not tried.

**Test.** `TestADocumentThatOthersHaveOverfilledTakesAPatchOfTheSameSize` is expected to fail.
