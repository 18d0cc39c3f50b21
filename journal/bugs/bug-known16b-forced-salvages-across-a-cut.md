# Known16b: Forced salvages on both sides of a cut double the values

2027-01-09. Fixed. Found by the model that fixed [Known16](bug-known16-two-salvages-at-once.md), as a case that its fix leaves.

**How it showed.** In a test. One folder was salvaged with `--force` at two members that could not reach each other. After the cut its key had the same value twice (D36, D37).

**Cause.** Neither run sees the other's claim, and each copy bans only the original.

**Fix.** A copy is marked as remade, so a write that has seen one bans their common label, and replaces them all. Each run leaves a receipt. A member that finds a new one goes through its records, and drops all but [one copy](bug-wreck1-salvages-drop-every-copy.md) of each label.

**Not chosen.** Refusing `--force` without a majority would not help across a lost disk. The notes of edges' remakings need one record for each copy.

**Test.** `TestAFolderThatIsSalvagedByForceOnBothSidesOfACutIsEnteredOnce`.

**Cost.** Two equal siblings are stored until that pass reaches their key, and [reads hide one](bug-known16c-doubles-show-until-swept.md). A replaced copy leaves one more ban for good. Copies that release 2.0 made are not marked.
