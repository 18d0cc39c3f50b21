# Signal11: A tab of release 2.0 left a spare without its delete

2027-01-09. Fixed. Found by an independent tester, a model.

**How it showed.** A new tab put a value, and a tab of 2.0 on the same store deleted it. Every member was restored from before both, and the value came back (B10).

**Cause.** The old tab keeps no spares, so only the put was sent again.

**Fix.** That of [Signal4](bug-signal4-a-tab-of-2-0-shares-the-store.md): the old tab is shut out.

**Test.** `TestATabOfRelease2IsShutOutOfAStoreThatThisOneHasOpened`.

**Cost.** Only Signal4's.
