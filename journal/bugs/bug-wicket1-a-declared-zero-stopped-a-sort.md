# Wicket1: Go's UpdateDoc refused to sort elements that had a declared zero

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Kiosk2](bug-kiosk2-undeclared-fields-went-to-another-element.md), which had caused it.

**How it showed.** An element was stored with `"done":false`, which its type tags `omitempty`. Sorting the array was refused (G55).

**Cause.** A zero that the type left out was taken for an undeclared field.

**Fix.** The element is passed through the type with other values in place of its zeros. A field that then shows is declared.

**Test.** `TestUpdateDocMovesNoElementWithAStoredZeroThatItsTypeLeavesOut`.

**Cost.** One trial for each such element that moves. A type that rejects the trial's value is still refused, and needs `Patch`.
