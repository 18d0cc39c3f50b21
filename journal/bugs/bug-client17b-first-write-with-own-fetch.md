# Client17b: A new client in a browser, or with its own fetch, cannot write first after a refill

2027-01-09. Open. Found by the model that fixed [Client17](bug-client17-a-first-write-after-a-new-disk.md), as a case that its fix leaves.

**How it showed.** In a test, with a stand-in for a member that says `retries_in_doubt`. A new client's first write ended as `OutcomeUnknown`, though [the API](../../docs/api.md) says that the clients mark the keys that they choose as first attempts. Nothing is lost or written twice.

**Cause.** Such a `fetch` may repeat a request unseen, so the client can mark an attempt only with a session, and it has none yet.

**To avoid it.** In a browser, or with a `fetch` of your own, have a new client read any key before its first write.

**Test.** `TestANewClientWithItsOwnFetchCanWriteAfterARefill` is expected to fail.
