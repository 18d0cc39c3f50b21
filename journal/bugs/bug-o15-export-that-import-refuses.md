# O15 D6: Import stopped for good at a document that export wrote

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** Two depots filled one set past 4,096 fields. Export wrote it, and every import stopped there, with its batch and all that followed unsaved.

**Cause.** Concurrent patches may pass limits that writes at one member may not.

**Fix.** Export refuses each such document by name. Import goes on past any line that the member has no room for, and names it at the end. That covers older files, and keys with more siblings than the importing member is set to allow ([Clients6](bug-clients6-more-siblings-than-import-takes.md)).

**Tests.** `TestExportRefusesByNameWhatAnImportCouldNotWrite` and `TestAnImportGoesOnPastLinesThatThereIsNoRoomFor`.

**Cost.** No file appears until such a document has been cut down, though an export to standard output has the rest. Only a backup carries the document as it is: letting an import pass the limits would let one member grow a document without bound.
