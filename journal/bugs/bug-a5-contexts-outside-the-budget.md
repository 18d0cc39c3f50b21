# A5: No budget counted the contexts of documents

2027-01-05. Fixed. Found by an independent review of the API and the clients in release 1.0.

**How it showed.** Four scans of documents with long paths of counters took a member with `--memory 128MiB` to 1,619 MiB.

**Cause.** An item's size left out its context's notes and ancestors, which can be fifty times the document. The answer to a write was not counted at all.

**Fix.** Both are counted. A write whose answer finds no room has been made, so it gets `outcome_unknown`, and its retry gets the first answer.

**Tests.** `TestAPageOfDocumentsIsBoundedWithItsContexts` and `TestTheAnswerToAWriteIsChargedToTheBudget`.

**Cost.** Such pages have fewer documents, and under a flood a write with over 16 KiB of contexts may need a retry.
