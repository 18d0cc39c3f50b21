# Holes4: A hole that has spread takes in the only good copy too

2027-01-05. Open.

**How it shows.** A hub loses a block of a depot's edits while that depot is away, and the others [take its hole](bug-s8-a-hole-holds-back-edits.md). The depot returns to a gap that no log has, so it takes the hole too, and refuses keys that it had in good order.
If the hub can backdate its repair, all ends by itself. If its disk has been replaced, every member says `no_good_copy` until the operator accepts a loss. That was tried, and lost no record, but it needs an answer from every member.

**The cause.** It came with the rule that holes travel. A repair needs copies whose clocks together cover the asker's. A member that has taken a hole counts only for what it had before, so no copy counts for the edits made since.

**Why it is open.** Each member can vouch for what it had before and for what came after its survey, so the remnants may between them be whole. A repair would have to prove that, origin by origin, and then join them as an acceptance does. That has not been built.
The rule stays, since the old bug was worse: it held back all of a member's edits, or all that crossed a hub, and lost them if that disk died. This one only refuses keys.

`TestAGoodCopyThatComesBackLateEndsAHoleThatHasSpread` shows it.
