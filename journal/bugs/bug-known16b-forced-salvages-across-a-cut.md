# Known16b: Forced salvages on both sides of a cut double the values

2027-01-09. Open. Found by the model that fixed [Known16](bug-known16-two-salvages-at-once.md), as a case that its fix leaves.

**How it showed.** In a test. One folder was salvaged with `--force` at two members that could not reach each other. After the cut its key had the same value twice (D36, D37).

**Cause.** Neither run sees the other's claim, and each copy bans only the original.

**To avoid it.** Salvage a folder at one member only, and repeat a forced salvage only at that member.

**Test.** `TestAFolderThatIsSalvagedByForceOnBothSidesOfACutIsEnteredOnce` is expected to fail.
