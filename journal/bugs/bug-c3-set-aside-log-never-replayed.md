# C3: A log that was set aside was never replayed, so its good copies were given up

2027-01-05. Fixed. Found by an independent review of causality in release 1.0.

**How it showed.** A cut-off depot had one bad bit in a table and one in its log. Accepting the loss destroyed 18 writes that were in sound blocks of that log.

**Cause.** Recovery took "the clock covers it" for "the store has it". It deleted sound files at once, and only the log in use was applied to damaged records.

**Fix.** The new log inherits the unstable own edits, so a replay carries them and a peer repairs the hole with no operator. The old files stay while there is a hole or an unsent edit, and are applied to damaged records first, which covers a disk that is too short for the copy.

**Test.** `TestAWriteThatIsGoodInALogThatWasSetAsideOutlivesDamageToTheStore`.

**Cost.** The start that sets a log aside reads the files that have unstable own edits. Those edits take twice their room until they have left.
