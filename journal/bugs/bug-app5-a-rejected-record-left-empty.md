# App5: A rejected record was left as an empty document

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** That even outlived a crew's concurrent delete.

**Cause.** Import first writes `{}`, to get a context that has seen nothing, and asked the schema only afterwards.

**Fix.** A real run now first does what a dry run does, and writes `{}` only for keys with a line that passes. An interruption, or a refusal for size or siblings, can still leave one.

**Test.** `TestARejectedRecordLeavesNothing`.

**Cost.** One more read and one validation for each batch that changes existing documents.

**Fixed later.** [App5b](bug-app5b-interrupted-import-leaves-empty.md).
