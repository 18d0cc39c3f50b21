# Gate1: Repeating a finished removal let a retired disk back in

2027-01-09. Fixed. Found by models that reviewed release 2.0, which stated it as a limit.

**How it showed.** Whoever had a removed member's key said that it held more edits. A script that repeated the removal then let it in (D46).

**Cause.** One call both continued a removal and reopened it.

**Fix.** The API refuses that repeat unless it has `reopen=true` or `force=true`.

**Test.** `TestRepeatingAFinishedRemovalLetsNobodyBackIn`.

**Cost.** One more flag, `--reopen`. A member of 2.0 still reopens without it.
