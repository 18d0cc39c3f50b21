# K5: An expired member with no room to resync never sent its writes

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** A depot came back after more than the retention, with a disk that was over half full. Its acknowledged writes stayed on that disk for good, with its links up.

**The cause.** A refusal (R11) stopped edits in both directions until the resync, which needs room for a second store.

**The fix.** A refused member takes no edits, but its own leave at once. That is safe: they are the same edits that left after the resync, and a peer checks each one's order and dependencies itself.
The member may have missed retirements, so it takes it that a subscriber has the origins that it does not mention. `TestAnExpiredMemberWithNoRoomToResyncStillSendsItsEdits` shows it.

**What it costs.** Nothing. A peer that still runs release 1.0 takes those edits only after the resync, as before.
