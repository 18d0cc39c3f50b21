# Pack a batch against a codebook, and keep its hash on the plain bytes

2027-01-10. In force. At first only the log had this form. Links of level 4 now carry it too.

**The problem.** A member decodes each edit from a frame, codes it for its log, and codes it again for a link: about 2.1 µs of 26 among [600 members](where-the-time-goes-in-3-0.md). A frame codes a batch against those before it, so it can neither be copied to another link nor [be skipped](log-by-origin.md).
We wanted one form that stands alone, and is nearly as short. [Package packed](../internal/packed/packed.go) has the specification.

## The decisions

**The hash stays on the plain bytes.** A prototype hashed the short form, and so took an edit in for 0.24 µs. But then the form belongs to the level: there are two kinds of batch for ever, each numbering must outlive every batch that uses it, and a batch must wait for its numbering as it does for a dictionary.
As a mere coding, it holds batches of level 3 too, anybody may pack a batch again, and R15, R18 and R31 do not change. The price is one unpacking at intake, which is about a third of coding a frame.

**Numbers come from a codebook that is named by its hash,** and travels ahead of its batches in each file or link. What it lacks is spelt out, so no numbering can be wrong, only poor.
`TestMembersNeedNotAgreeOnNumbers` is the model. Members revise, lose and adopt codebooks, and relay by copying or by packing again, and all must reach the origin's chain of hashes. It was written beside the codec, and found nothing: the choice above left little to get wrong.

**The hash that a batch follows is outside the form.** A link needs it only where a cursor is placed. The log keeps it beside each batch, for 7 bytes. Writing all heads once a megabyte would save those, but a reader by origin would have to hash its way from there, and one bad block would break each chain until the next.

**Keys are patterns with places for hex digits,** tried for the whole key and then up to two of its slashes. The prototype knew only the lab's one shape.

**Authors and extras are opaque.** Terms, a time of saving and a carried context were all added while this was written, and none changed the form. Terms did add a list to the codebook, since every edit that changes no index has the same nine bytes of extras.

## Sizes

`TestThePackedWorkloadIsAboutAsShortAsALinksFrames` has the lab's patches from 600 origins. Their values are long, since the dictionary has not seen their writers' names.

| bytes an edit | new documents | after 20 patches each |
| --- | --- | --- |
| plain | 154.0 | 158.7 |
| in a link's frames | 77.0 | 80.4 |
| **packed,** with its length | 85.5 | 87.3 |
| in a framed block of the log | 95.9 | 101.6 |
| packed, with the hash that it follows | 92.5 | 94.3 |

So links will carry 7 to 9 bytes an edit more, and the log has 3 to 7 fewer. A codebook of 600 origins takes 5 kB.
On a crowded machine packing took 896 ns, unpacking 268 and reading an origin 9, where coding a frame took 766. Reading each batch once, and fetching it ahead, then took a third off packing in a profile of `bench feed`. Every member packs until [links carry this form](next-steps-for-the-store.md).

## In the log

Each file has its own codebook, which the packer learns from the hits and misses of the file before. It is extended within a file once the misses have cost twice its size.

Our first layout wrote two copies, 16 KiB apart. A test of flipped bits refused that: one bad bit in a small log took four entries, where it had taken one. So the first two blocks each have a copy, and a third guards against a bad page.
A block whose codebook is lost still counts as synced, or damage to the first copies would pass for a torn write.

A codebook takes disk that no entry has reserved, so it asks for that, and a full disk gets plain blocks. A batch that fills a block also stays plain: packing those made writing a bulk load's log dearer, and a reader passes them quickly as they are.

The own stream stays plain, so that a member's own edits have one copy that needs no other block.
We also dropped the mending of a codebook's flipped bit. A wrong guess there would give wrong batches in silence.
