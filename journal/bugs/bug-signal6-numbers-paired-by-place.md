# Signal6: Go's UpdateDoc took a sorted array's numbers for rounded ones

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Desk1 and Desk2.

**How it showed.** With `[3, 1, 2]` in a type that writes it sorted, setting another field to 2 was refused. And a rounded number under the name `09` was copied with no error (G55, G57).

**Cause.** `keepsRounded` paired elements by place, and names by case.

**Fix.** It pairs nothing. A number is rounded if the type shows it more often than it is stored, and it is within a rounding of one that is shown less often.

**Tests.** Those of [Signal5](bug-signal5-updatedoc-and-a-type-that-validates.md), and `TestUpdateDocCopiesNoRoundedNumberFromARespelledName`.

**Cost.** A type's own change to a number, such as a clamp, or a rounding to tens or to zero, is now written as the type gives it.
