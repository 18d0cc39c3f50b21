# Oath2: A limited read's context covers what the siblings that it left out had replaced

2027-01-09. Open. Found by an independent tester, a model, that was checking a record of requests against every promise. Release 2.0 has it too, and 1.1 does not.

**How it showed.** A key had two siblings. Cut-off York replaced the second, and a read there with `limit=1` showed only the first. A delete with that context at Leeds removed both (D6, B4). The replacement arrived after the cut. If York lost its disk first, neither it nor the value that it had replaced was left.

**Cause.** A context covers what its versions had replaced. [A record's header](../headers-and-ranges.md) says which dots have gone, and not which version took each, so a partial read covers them all.

**Why today's records allow no whole cure.** Let the shown sibling replace a value in one history, and the hidden sibling replace it in another. The reader's record is the same in both. The write must remove that value in the first (B5), and keep it in the second (B4).
That holds only at a member that lacks the shown sibling. One that has it has already dropped all that it replaced.

| option | why not |
|---|---|
| Leave the header out of a partial context | The first history then fails: a value shows again after its successor's delete, and for good if the reader's disk is lost. What is removed today had at least been overwritten. |
| Answer 428 where such a value is still live | A sound member would refuse a carried context (D3), and the context would have to tell shown dots from gone ones. |
| Keep with each version what it replaced, as 1.1 did | That is a new format, and the header is what keeps a store bounded while a member is away (D57). |

**What is left to try.** Leave the header out of a partial context if every shown version is stable, which needs no new bytes. Or let the context tell shown dots from gone ones, and have a member that has all the shown ones ignore the rest. The second covers this bug's scene. Neither has been built.

**To avoid it.** Use the context of a limited or partial read at the member that gave it.

**Test.** This bug's scene is expected to fail.
