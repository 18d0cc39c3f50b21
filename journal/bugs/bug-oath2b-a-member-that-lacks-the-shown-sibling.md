# Oath2b: A limited read's context covers what hidden siblings replaced, at a member that lacks a shown one

2027-01-10. Fixed. Found by the model that fixed [Oath2](bug-oath2-a-limited-read-covers-what-others-replaced.md), as a case that its fix leaves.

**How it shows.** Cut-off York adds a sibling to a key, and replaces its older value. A read there with `limit=1` shows only the new sibling. A delete with that context at Leeds removes the older value (D6, B4). Its replacement arrives after the cut, unless York loses its disk first.

**Cause.** [A record's header](../headers-and-ranges.md) says which dots have gone, and not which version took each. Leeds lacks the shown sibling, so it must go by them all. The same holds if it lacks a write that the client has since made with that context.

Two more contexts still cover the whole header at every member, and the argument below does not excuse them. One has seen a remaking of an edge's write, whose other makings no clock tells of. The other is a partial document's, past 32 MiB, whose shown patches may have lost parts to hidden ones.

**Why today's records allow no whole cure.** Let the shown sibling replace a value in one history, and the hidden sibling replace it in another. The reader's record is the same in both. The write must remove that value in the first (B5), and keep it in the second (B4).

| option | why not |
|---|---|
| Leave the header out of a partial context | The first history then fails: a value shows again after its successor's delete, and for good if the reader's disk is lost. What is removed today had at least been overwritten. |
| Answer 428 where such a value is still live | A sound member would refuse a carried context (D3). |
| Keep with each version what it replaced, as 1.1 did | That is a new format, and the header is what keeps a store bounded while a member is away (D57). |

**To avoid it.** Use the context of a limited or partial read at the member that gave it.

**Fix, 2027-01-10.** The second option, in a narrower form (R34). The context now names the last unstable version of each origin that it left out, if anything in the record has been taken. A member that has those has already lost all that they replaced, so the context is harmless there. Only one that lacks some of them, and some shown sibling, answers 428.
That also covers a document, a remaking and the client's later writes, which the first fix left. It needs no new format. All above is how it stood before.

**Why a refusal.** The two histories above leave every member the same record, so any write that is taken breaks B4 in one or B5 in the other. A refusal keeps both, and costs a read. D3 has one more exception for it.

**Tests.** This bug's scene. The slow model's oracle now holds every partial context, of values and of documents, to what the read showed and what the replica had had replaced. Two mutations show that it notices.
