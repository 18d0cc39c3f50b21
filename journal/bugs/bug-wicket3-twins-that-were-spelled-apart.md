# Wicket3: Go's UpdateDoc refused to remove one of two equal elements

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break the fix of [Kiosk2](bug-kiosk2-undeclared-fields-went-to-another-element.md), which had caused it.

**How it showed.** Two elements had the same members in different orders, and one between them had an undeclared field. Removing the first was refused (G55).

**Cause.** Their stored texts were compared, and the survivor had been given the first one's.

**Fix.** Elements that hide no field are compared as the type writes them.

**Test.** `TestUpdateDocRemovesAnElementThoughAnotherIsSpelledOtherwise`.

**Cost.** None.
