# Console10: The notice was untrue of counters

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the console.

**How it showed.** 100 was typed over a counter, another depot added 3, and the result was 103. The notice had said that the newer value would stay beside it.

**Cause.** It described only plain fields.

**Fix.** For a record with a counter it says that a newer increment is added.

**Test.** `TestOneWhoTypesOverACounterIsToldThatNewerIncrementsCount`.

**Cost.** None.
