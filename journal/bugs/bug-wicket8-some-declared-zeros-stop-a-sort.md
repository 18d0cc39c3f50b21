# Wicket8: Some declared zeros still stop Go's UpdateDoc from sorting elements

2027-01-10. Withdrawn: the promise that it broke has gone. Found by an independent tester, a model. The fix of [Kiosk2](bug-kiosk2-undeclared-fields-went-to-another-element.md) caused it, and that of [Wicket1](bug-wicket1-a-declared-zero-stopped-a-sort.md) missed it.

**How it shows.** An element has a zero time under `omitzero`, or `""` for bytes, or is in an array of fixed length and has any zero that is left out. Sorting is refused, though every field is declared (G55). Release 2.0 sorted it.
A number that was spelled `0.0` did the same, and no longer does.

**Cause.** The trial that tells a declared zero from an undeclared field knows only a few zeros, and needs the type to read one element alone.

**Not chosen.** Undoing Kiosk2's fix, since that bug misplaced data with no error.

**Fix.** None. `UpdateDoc` [refuses where it guessed](../update-without-guesses.md), and no longer promises to reorder such elements. Its error names `Edit`, which does.

**Test.** `TestGoNamesEditWhenItRefusesToReorderElementsWithAZeroTime`.
