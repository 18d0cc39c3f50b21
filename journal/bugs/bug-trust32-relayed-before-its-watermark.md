# Trust32: A relay can pass a report on before the watermark that it leaves out

2027-01-06. Fixed, by a report that carries its whole clock whenever it echoes a nonce. It is what is left of [Trust25](bug-trust25-covered-by-a-count.md).

Found by its developer while fixing that, by reading. The test shows the relay's part. No wrong answer has been seen.

**How it would show.** A refilled member answers without edits that are stable at a far member, until they reach it. None is lost.

**Cause.** A member that already has the edits takes a link's watermark up at the end of its round, and tells of it then. Reports go with that summary.
But a link's writer that is late also sends one that has come since. And if the first link drops within the round, its watermark is forgotten, though its report is not.
Only the author's count then guards what the report leaves out. To be misled, the waiting member must have covered the relay before those edits came there, still lack them, and hold as many stable ones that the author lacks.

**Not tried.** To hold each report until its link's watermark has been taken up could starve a relay under load, where that always moves.
The likely cure is to keep that watermark with the report, and send what is untold of it in the same message. It changes how every watermark spreads, and there was no time to test that.

**Test.** `TestARelayTellsOfAWatermarkNoLaterThanOfAReportThatLeavesItOut` is expected to fail.
