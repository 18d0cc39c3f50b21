# Client17b: A new client in a browser, or with its own fetch, cannot write first after a refill

2027-01-09. Fixed. Found by the model that fixed [Client17](bug-client17-a-first-write-after-a-new-disk.md), as a case that its fix leaves.

**How it showed.** In a test, with a stand-in for a member that says `retries_in_doubt`. A new client's first write ended as `OutcomeUnknown`, though [the API](../../docs/api.md) says that the clients mark the keys that they choose as first attempts. Nothing is lost or written twice.

**Cause.** Such a `fetch` may repeat a request unseen, so the client can mark an attempt only with a session, and it has none yet.

**Fix.** Such a client first asks for a session, with `GET /v1/status?session=true`. If it gets none, the write goes unmarked, as before.

**Not chosen.** A read would do at a member of 2.0 too, but a token that may only write can make none. A session with every status would pin a monitor that asks several members through one client.

**Test.** `TestANewClientWithItsOwnFetchCanWriteAfterARefill`.

**Cost.** One more call, of five seconds at most, for a client whose first call is a write.
