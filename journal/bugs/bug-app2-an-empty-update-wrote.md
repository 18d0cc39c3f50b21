# App2: A Go update that changed nothing brought a deleted document back

2027-01-09. Fixed. Found by an independent tester, a model, while testing the clients and connectors in the round of fixes after release 2.0.

**How it showed.** The document read `{}`, and a write with `If-None-Match` got 412.

**Cause.** `UpdateDoc` returned early only if the document existed.

**Fix.** It writes nothing then either, as the other clients do.

**Test.** `missing operands` in `TestEveryClientPassesTheSuite`.

**Cost.** An empty document must be made with `Patch`.
