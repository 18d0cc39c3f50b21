# Ops2c: A salvage of a folder with no hashes lists a replaced value, and may hold back unsent edits

2027-01-09. Open. Found by a model that read the tests of [Ops2b](bug-ops2b-format-1-taken-for-a-fork.md), as a case that its fix leaves.

**How it showed.** Ops2b's first test still fails. The salvage of a sound folder of release 1.0 lists `wagon/4`, which the cluster had replaced, as a value that may have been deleted. From a backup of format 1, it also lists the unsent edits and enters none. An import does not make their removals and increments (D25, D26).

**Cause.** With no hashes, nothing shows whether the cluster replaced that value or another life's. Ops2b has the two histories. A backup does not say which edits were one batch, so one key in doubt holds back all that are unsent.

**To avoid it.** Let all edits leave before the upgrade, and check the list.

**Test.** `TestASalvageOfFormat1ListsNoReplacedValue` is expected to fail. `TestASalvageEntersTheUnsentEditsOfRelease1` names the keys that a backup holds back.
