# Ops11: An edge's write kept a crew's removal out of a salvage

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the operator's tools.

**How it showed.** An edge and a crew both wrote a document in a folder that was then salvaged. The key was only listed, no line named the crew's removal, and its increments were lost.

**Cause.** Any lost making of an edge's write put its key in doubt, even once the edge had sent it again. And the list had only values.

**Fix.** If the stream's receipt shows that the write has been made again, the new making stands in for the folder's: it loses the parts that the crew had removed, and the rest of the key is entered. The note of any listed document names the fields that the folders have removed, and the increments that the cluster lacks.

**Test.** `TestASalvageEntersACrewsEditsOfAKeyWhoseEdgeHasSentItsWriteAgain` and `TestTheListNamesTheRemovalsAndIncrementsOfAListedDocument`.

**Cost.** A salvage reads the receipts once.

**What else was tried or weighed.** Entering the key without the edge's version, whether or not that had been sent again, would show the edge's removals without its values. Carrying the folder's bans as they are would remove the new making.
