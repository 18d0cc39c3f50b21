# Clients24: Commands exited with 0 though their output was lost

2027-01-06. Fixed.

**How it showed.** Found by independent testers of the clients: one read it, and another showed it on a real member. With a full disk for standard output, `get`, `scan`, `changes`, `put`, `delete` and `token create` all exited with 0. A script that followed the feed would have skipped edits.

**Cause.** Plain output ignored its errors.

**Fix.** Standard output remembers its first error, which fails the command.

**Test.** `TestACommandFailsIfItsOutputCannotBeWritten`.

**Cost.** A write that was made then exits with 1, as it already did with `--json`. The message says that the command has run.
