# Kiosk2b: Go's UpdateDoc takes edits that look like one removal or insertion for that

2027-01-10. Fixed. Found by the model that fixed [Kiosk2](bug-kiosk2-undeclared-fields-went-to-another-element.md), of which it is the remainder.

**How it shows.** In a test. Two axles have the counts 1 and 2, and the second has an undeclared defect. An update removes the second, and adds one to the first. The axle that stays has the defect (G55).
Likewise, of an inserted element and a neighbour that looks the same, the first gets the undeclared fields.

**Why no guess cures it.** Removing the first axle leaves an equal Go value, and must keep the defect. `UpdateDoc` sees only that value, and may call the function only once. Addresses do not tell them apart, since `slices.Delete` copies the second over the first.
So it could only refuse every removal and insertion beside undeclared fields, which the guide has always allowed.

**Fix.** `UpdateDoc` [refuses where it guessed](../update-without-guesses.md): an array with undeclared fields can only be appended to, and `Edit` makes the other changes.

**Test.** `TestGoTellsEditsFromARemovalThatLooksTheSame`.
