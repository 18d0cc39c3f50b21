# Client7: Reloading a sheet undid a crew's removal

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A part was back on the wagon from which an offline crew had taken it.

**Cause.** A line was written whole if any one of its fields was lacking, so each other field got a version that the crew had not seen.

**Fix.** `reduce` leaves a line only the fields that the member lacks.

**Test.** `TestAFieldThatIsThereAlreadyIsNotWrittenAgain`.

**Cost.** Such a line is parsed twice more.
