# Trust23: A drain waits for an expired member that cannot show what it knew

2027-01-06. Open.

Found by the developer of the fix for [Trust22](bug-trust22-no-copies-without-the-witness.md), which leaves it.

**How it shows.** York had opened Crewe and then Hull, and Crewe expired while York ran release 1.0. York is upgraded, and Leeds, the last other member that York's identity lists, is closed.
York's writes that ask for two copies then get 202 though Hull has them, and York's drain waits. Both end when Crewe returns or is removed. Nothing is lost, and no answer is wrong.

**Cause.** Hull counts only once York knows that Crewe has heard of it, since Crewe could otherwise vouch for York's next disk without Hull's edits ([Trust19](bug-trust19-copy-that-no-voucher-knows-of.md)).
Crewe had heard, but release 1.0 noted nothing of that, and the watermark has since passed Crewe. Nor does this release note it while any member is expired, or has not reported since the start.

**Why it stays.** York's disk is the same whether Crewe had heard or not, and if it had not, the wait is needed. Two ways round were weighed, and neither was built.

| option | why not |
| --- | --- |
| count Hull all the same, as release 1.0 does | that is Trust19: a confirmed write, and an answer without it after one lost disk |
| count Hull for the drain alone | Crewe could then refill York in ignorance of the drain, and York would take [writes that its removal strands](drain-after-half-know.md) |

**Tests.** `TestAnExpiredMemberHoldsUpNeitherCopiesNorADrainAfterAnUpgrade` is expected to fail. It imitates the node state of release 1.0. `TestADrainThatAnExpiredMemberHoldsUpEndsWhenThatReturnsOrIsRemoved` shows both ways out.

**Cost.** None, since nothing was changed.
