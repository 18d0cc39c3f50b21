# Shed8: A context of many writes by turns removed the other client's value

2027-01-09. Fixed. Found by an independent tester, a model, in the area of the core.

**How it showed.** Two clients patched one document by turns 68 times, and never read. One then deleted it at a member that was a turn behind. The other's field went too, and for good if the first member lost its disk (B4, D24).

**Cause.** An answer closed the gaps in a context of over 64 ranges. It then covered the other's replaced values, and not their replacements. The slow model had an excuse for just that.

**Fix.** The context notes the span that it has joined, as an abridged ban. A member at which a version of that span is live, or has yet to come, answers 428. The newest eight gaps stay open, so one that is a little behind takes the context. The model's excuse is gone.

Three promises cannot all hold here. Which of n writes were this client's takes n bits, so a bounded context (B20) is the same for two interleavings. A member that has stopped where those differ must remove a value in one, and keep it in the other (B4, B5), unless it may refuse (D3). The refusal is the only one of these that costs no data and has a bound.
Leaving the span out of the context was rejected: the client's own old values would then show again after its delete, as they arrived.

**Test.** `TestAContextOfWritesByTurnsNeverRemovesTheOthersValue`, `TestADeleteAfterPatchesByTurnsNeverTakesTheOthersField`, and this bug's scene.

**Cost.** Such a client reads again when it moves to a member that lacks more than eight of its turns. Its context is some 30 bytes longer.
