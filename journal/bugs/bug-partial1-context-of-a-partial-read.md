# Partial1: The context of a partial read removed a field that it had not shown

2027-01-06. Fixed.

**How it showed.** Found by the promise check, on real processes. Cut-off depots took a document past 32 MiB. A read showed a patch of `status`, and not the patch before it, which also had `part`. A delete with that context removed `part` everywhere. Release 1.0 did not, and this was never released.

**Cause.** Since [C14's fix](bug-c14-older-value-shows.md) a patch names as its ancestor one that it has cut only in part, since whoever reads the record sees the rest. A partial read does not.

**Fix.** Such a read's context leaves out each ancestor that the record may still hold beyond where the read stopped.

**Test.** `TestAPartialReadHasNotSeenTheRestOfAPatchThatItsOwnHadCut`, for both ways in which a read stops short.

**Cost.** That context gets [428](bug-ancestors5-context-refused.md) at a depot which lacks the patch whose line was shortened.
