# Signal9b: Under a parent on release 2.0, an edge's delete removes fields that a partial read never showed

2027-01-10. Fixed. It is the remainder of [Signal9](bug-signal9-a-delete-takes-a-thinned-patch-whole.md), whose fix named it.

**How it shows.** An edge was upgraded before its home. It reads a document of over 32 MiB, and is shown a counter and not the note in the patch that set it. A delete with that context removes the note (B4, D6).

**Cause.** The home makes the write, and release 2.0 takes whole any version that a delete names.

**Not tried.** An edge could leave such versions out of a delete for a home on 2.0. The number that the read showed would then outlive the delete, as in Probe4.

**Fix.** It ended with its cause, and not by a cure: release 4.0 does not run beside 2.0, and a home of 3.0 thins the patch.

**Test.** None. Its scene was deleted, since it needs what is no longer supported.
