# Tally4: The recorder fails a right refusal of a context that a cut-off member gave after a salvage

2027-01-10. Open. Found by a model, in one run of six of `depot-lab record --faults edges,losskill,strand`. It is a fault of the judge.

**How it showed.** The run failed with `error-context_required`. One member was cut off for the whole of a salvage, and then gave a context. Another refused that as from before the salvage, which the guarantees allow.

**Cause.** The judge takes a context for revoked only if it was given before the salvage ended. What counts is whether its member had heard of the salvage.

**Not chosen.** The record does not say when a member heard. To excuse every context of a member that was cut off meanwhile would also hide wrong refusals. The recorder would have to ask each member.

**Test.** `TestASalvageRevokesTheContextsOfAMemberThatHasYetToHearOfIt` is expected to fail.
