# Trust23: A drain waits for an expired member that cannot show what it knew

2027-01-06. Fixed, for a removal by a drain. For a sole founder, or after a removal by force or by release 1.x, it is a limit.

Found by the developer of the fix for [Trust22](bug-trust22-no-copies-without-the-witness.md), which leaves it.

**How it shows.** York had opened Crewe and then Hull, and Crewe expired while York ran release 1.0. York is upgraded, and Leeds, the last other member that York's identity lists, is closed.
York's writes that ask for two copies then get 202 though Hull has them, and York's drain waits. Both end when Crewe returns or is removed. Nothing is lost, and no answer is wrong.

**Cause.** Hull counts only once York knows that Crewe has heard of it, since Crewe could otherwise vouch for York's next disk without Hull's edits ([Trust19](bug-trust19-copy-that-no-voucher-knows-of.md)).
Crewe had heard, but release 1.0 noted nothing of that, and the watermark has since passed Crewe. Nor does this release note it while any member is expired, or has not reported since the start.

**Why it stayed.** York's disk is the same whether Crewe had heard or not, and if it had not, the wait is needed. Two ways round were weighed, and neither was built.

| option | why not |
| --- | --- |
| count Hull all the same, as release 1.0 does | that is Trust19: a confirmed write, and an answer without it after one lost disk |
| count Hull for the drain alone | Crewe could then refill York in ignorance of the drain, and York would take [writes that its removal strands](../drain-after-half-know.md) |

**Fix, on 2027-01-08.** What Crewe had heard need not be known. York's next disk waits for Leeds until it hears from Leeds, or of its removal. So Leeds names up to three *successors* in its drain, and its removal lists them.
Either way the next disk learns of Hull, and York counts Hull as if its identity listed it. Listing every member would cost 30 kB a removal among 600. Making the removal depend on the admissions could park it for good.

**What cannot be cured.** With no drain, nothing that Crewe can say need name Hull. Take two histories: Crewe had heard of Hull and left no report of it, or had not heard. York and all in reach are the same in both.
In the second, counting Hull is Trust19. So York waits in both.

**Tests.** `TestAnExpiredMemberHoldsUpNeitherCopiesNorADrainAfterAnUpgrade` is the scene, unchanged. `TestARefilledDiskWaitsForTheSuccessorOfAMemberThatHasDrained` shows that counting is safe though Crewe has never heard.
`TestADrainThatAnExpiredMemberHoldsUpEndsWhenThatReturnsOrIsRemoved` shows both ways out of the limit. It now removes Leeds by force, since after a drain nothing is held up.

**Cost.** About 200 bytes in each of two records for a removal.
