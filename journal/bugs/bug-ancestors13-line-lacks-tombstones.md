# Ancestors13: A context forgot a delete once the key had been made again

2027-01-06. Fixed. [Headers](../headers-and-ranges.md) ended it on 2027-01-08. A write that has seen all that lives is answered with the context of a read. Found by the promise check, on real processes.

**How it showed.** A tablet deleted a key, made it again with no context, read it, and wrote with that context at a cut-off depot. That depot showed the deleted value beside the new one until the delete came.
The context of a read at any other depot removed it.

**The cause.** An edit replaces its record's tombstones, whether its context has seen them or not. The accepting replica stores the line of the write's answer, which was made from the context alone.

**What was done.** The stored line now has those tombstones too, and the store adds their lines, as it does at every other replica.

**What is left.** The answer to the write that made the key again still names nothing of the delete. A write with that answer stores the answer's line, so a read of its value at the same depot names nothing of it either. Its developer found both.
No context in that chain has seen the deleted value, which shows only until the delete comes.

**What was tried.** The answer itself was given the tombstones and their lines, which cured all three forms. The fault schedules refused it: an answer may name only what its request had, so that a client's writes remove nothing that it never saw.
To call the answer truncated was rejected, since it would then be refused at every depot that lacks the write, though most have nothing older to show.

**The tests.** `TestAReadRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext` passes. `TestAnAnswerRemembersADeleteThoughTheKeyWasMadeAgainWithNoContext` is expected to fail for both forms that are left.

**The cost.** That read's context is as long as one from any other depot. Like those, it is [refused](bug-ancestors5-context-refused.md) at a depot that lacks more than its line can name.
