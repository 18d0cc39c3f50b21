# Forks15: A setting that was left in place answered a later doubt

2027-01-06. Fixed. No release had it. Found by a review of the fix of Forks1.

**How it showed.** An operator answers `edits_in_doubt` with `DEPOT_RESUMED_FROM=never`, and leaves that in the environment file. The machine is later resumed from a snapshot of its memory. It asks nobody, and drops its new writes.

**Cause.** The word held for as long as it was given.

**Fix.** Once the member has been whole with a word, and level with a neighbour on its own edits, the node state says that it is spent, and every later snapshot of the disk has that too. A start without it lets it be given again.
`TestAWordThatIsLeftInPlaceAnswersNoLaterDoubt` and `TestAWordCanBeGivenAgainAfterAStartWithoutIt` show it.

**Cost.** One more restart for an operator who has left the setting in, and needs the same word again. One more field in `standing.json`, which release 1.0 ignores.

**Its limit.** A disk from before the word was given does not know of it. As a rule the environment file goes back with it. If the setting is kept outside the machine, such a disk takes it as new, so the runbook still says to take it out.
Having the word name an origin was weighed. Several may be in doubt, and a meeting shows one at a time.
