# A version remembers its parents before older ancestors

2027-01-04. Replaced by [headers](headers-and-ranges.md).

**The problem.** [The check of 50 members](fifty-members-with-no-log.md) saw a value shown beside its own grandchild.

A version keeps 16 ancestors, oldest first. A write over ten siblings, each with a line of its own, filled all 16 with
the oldest and left out the ten. Its context, carried to a depot that had not heard of it, then failed to remove them. They
went once the missing edit arrived, so nothing was lost, but it broke the documented rule, and one of them could be a
deleted value. Parents now have the first claim on the room, and an edit marks which of its dots are only inherited so
that other replicas choose alike (`TestAWriteRemembersItsParentsBeforeTheirAncestors`). The simulation's oracle had
excused any full line, so it could not see this.

The rest of the room no longer goes [only to the oldest](bugs/bug-ancestors1-full-lines.md).
