# Clients7: A write that was made was reported as refused, since its unseen repeat was

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A write was made, and its answer was lost. A browser [sent it again by itself](bug-logs4-refusal-of-a-repeat.md), after its token had ended or its member had been removed. The JavaScript client threw an error that means "not made", and the console asked for a token and said no more.
Behind a proxy that repeats requests all three clients did the same, and for any 503 too.

**Cause.** A member makes those refusals without looking for the idempotency key, and the clients took them to speak for the only attempt.

**Fix.** A client cannot see a proxy, so the member says `in_doubt` in each such refusal of a keyed write that shows a proxy or an `Origin`. The clients then report an unknown outcome. The console locks its form, or names the record on its sign-in page.
In a browser the JavaScript client also goes by the code, since release 1.0 marks nothing.

**Tests.** `unseen repeats` in the clients' suite, `TestARefusalSaysWhenItMayHideAWriteThatWasRepeatedUnseen`, `TestSigningOutSaysThatASaveMayHaveBeenMade` and `TestASaveIsInDoubtThoughItsMemberSaysThatItIsRemoved`.

**Cost.** There, a write with a token that had already ended, or to a member that was already leaving, has an unknown outcome too. The refusal is its cause.

**Limit.** A proxy must show itself by one of the usual headers, as it already had to.
