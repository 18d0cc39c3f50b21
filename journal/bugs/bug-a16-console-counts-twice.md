# A16: The console counted an increment twice

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** A save got no answer, its user corrected another field and saved again, and -4 became -8.

**Cause.** The idempotency key was kept only for an identical body, and for any length of time. A gateway's error that was JSON also passed for a success.

**Fix.** A save in doubt locks the form. It can be sent again as it was, under its own key, for five minutes, or the record can be loaded afresh. A save that is refused with `context_required` offers a new read.

**Test.** `TestASaveInDoubtIsSentAgainOnlyAsItWasAndOnlyInTime`.

**Cost.** A correction waits for the save before it, and loading afresh drops what was typed.
