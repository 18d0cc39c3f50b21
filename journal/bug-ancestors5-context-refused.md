# Ancestors5: A depot refuses a context that is too far ahead of it

2027-01-05. Open.

**How it showed.** A counter was set at one depot and read at a second. A third, which was cut off, answered a delete with that context with 428 `context_required`.
That breaks [D3](../docs/promise-list.md), by which a context is good at any member, and B13 for that write. A recorded run with faults refused 10 of about 5,250 writes.

**The cause.** It is the price of [C14's fix](bug-c14-older-value-shows.md). The depot could hide what the context saw, but not every older value, so it changes nothing. [The protocol](../docs/protocol.md#causality) lists the cases.
It is also the price of [D2's](bug-d2-set-across-a-fork.md): a set or delete of a counter is refused until every increment of it that the context saw has come.

**How long it lasts.** Until the edits come. If they are lost with a disk, or were renamed after a fork and have since been replaced, that context stays refused. One from a read at the same depot is always taken.
A patch's answer has all that the patch's own context had, so a depot may refuse the context that it has just given to a patch, if the one before was carried there.

**What was tried.** C14's entry has the designs. Those that never refuse either lose writes across a fork, or put a line of any length in every edit and context.

**The test.** `TestADepotThatIsCutOffTakesAnyContext` is expected to fail. The recorder reports each refusal under this name. It and `depot-lab check` fail one that has no such cause:
where the context has been at no other disk, or the two have been level since. The schedules and models know what each member has, and allow it only if a version is missing there, and so is one at which its line ends, or the write replaces its sum.
