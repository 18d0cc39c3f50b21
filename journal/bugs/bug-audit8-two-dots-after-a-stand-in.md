# Audit8: A write that a stand-in has made has two dots

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A cut-off home made an edge's write, and another parent stood in a minute later. Each gave it its own dot (B14, D5). When the cut healed, its dot and ETag changed at the stand-in, and an `If-Match` got 412 though nobody had written.

**Cause.** A member's reads and ETags go by the dot of the making, and not by the label.

**Fix.** A home at level 4 sets a flag in the write's byline, and members show the label as the dot of a version that has it. A hash of the key follows it: without that, a recorded run found the writes of one batch under one dot. ETags go by the label too. Since the version decides, and not the reader's release or level, no earlier write changes its dot. A write that is entered at level 3 on one side of a cut still has two.

**Test.** This bug's scene, among the fixed ones, and `TestAWriteThatIsMadeTwiceAtLevel4HasOneDotAndOneETag`.

**What failed.** Reads and ETags were made to go by the label, in three lines. This bug's scene then passed. But with one member on 2.0 and one upgraded, and no fault at all, an edge's write had a different dot and ETag at each. Without the change they were equal.
So every value that an edge has written would change its dot and ETag at the upgrade, which is this same bug for every such key. It was not kept.

Naming only the remakings by their labels would not help, since the stand-in cannot know the first making's dot, and that is the one that stays.
