# Ancestors11: A batch is refused as too large at a depot that lacks what its reads saw

2027-01-06. Fixed. [Headers](../headers-and-ranges.md) ended it on 2027-01-08. A ban is a few ranges, however long the past. Suspected by its developer while fixing [Ancestors10](bug-ancestors10-lines-too-long.md), and reproduced by another in a test of one patch.

**How it shows.** Nothing is stable, as while a member is away. A client reads and patches 50 fields of a document 128 times, and takes the context of its last read to a depot that is one edit behind.
A patch of under 1 kB there counts as 41 kB, so a batch of over 400 such gets 413 `too_large`. [The limits](../../docs/data-model.md#limits) count each path once, by which 1,000 would fit. Nothing is written, and smaller batches are taken.

**Cause.** A read's context has a line of up to 128 ancestors. A patch cuts every ancestor of a version that has not come, each with all its paths.

**Why it is open.** Each simple cure is worse. With fewer cuts a third depot may show an older value (C14). With shorter lines more contexts get 428 ([Ancestors5](bug-ancestors5-context-refused.md)). If the cuts did not count, a batch could be too large for a link.
An edit could spell the paths once for all its cuts. That changes its encoding, and was not tried.

**Test.** `TestAPatchWithALongLineFromAReadFitsAFullBatch` is expected to fail.
