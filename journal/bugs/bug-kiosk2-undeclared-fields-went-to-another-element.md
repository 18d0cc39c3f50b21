# Kiosk2: Go's UpdateDoc gave an element's undeclared fields to another

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A loop added one to the counts of two axles, 1 and 2. The second's undeclared defect went to the first, with no error (G55).

**Cause.** Elements are paired by how the type encodes them, wherever they stand. The edited first one looked as the second had.

**Fix.** An element with undeclared fields may leave its place only in an update that only inserts, or only removes. Any other is refused, with an error that names `Patch`.

**Rejected.** Allowing a mere reordering. Moving a flag from one element to the next looks just the same. Allowing it where the elements differ in two fields would refuse by the data, and still guess.

**Test.** `TestUpdateDocLeavesUndeclaredFieldsWithTheirElementsWhateverIsEdited` tries every edit of five rows of three, with undeclared fields in every set of places. It found 162 wrong patches. The case of a swap in `TestUpdateDocKeepsWhatItsTypeDoesNotHoldOrRefuses` now expects a refusal.

**Cost.** Sorting or swapping such elements needs `Patch`, or a type that declares their fields. So does any update of an array of them that its type writes in a random order. Shifting them while another element is edited takes two updates.

**What is left.** [Kiosk2b](bug-kiosk2b-edits-that-look-like-a-removal.md).
