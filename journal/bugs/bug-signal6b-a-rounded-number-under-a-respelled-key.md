# Signal6b: Go's updates miss a rounded number under a key that their type respells

2027-01-10. Fixed. Found with [Signal6](bug-signal6-numbers-paired-by-place.md), by an independent tester, a model.

**How it shows.** A map's key type reads `worn` as `other`, and the value's type rounds its number. The rounded number is stored with no error (G57).

**Cause.** `keepsRounded` pairs names only by case, or as integers, such as `09` and `9`.

**What failed.** Matching numbers by value, as for Signal6.

**Fix.** That of [Dusk5](bug-dusk5-a-number-under-a-former-name.md), which leaves [Dusk5b](bug-dusk5b-a-number-that-its-type-moves-and-rounds.md).

**Test.** `TestGoCopiesNoRoundedNumberFromAKeyThatItsTypeRespells`.
