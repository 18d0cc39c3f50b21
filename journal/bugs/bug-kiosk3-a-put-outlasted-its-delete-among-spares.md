# Kiosk3: A tablet's limit on spares dropped a delete, and kept the put before it

2027-01-10. Fixed. Found by an independent tester, a model. It is a twin of [Signal12](bug-signal12-a-tablets-spares-out-of-order.md).

**How it showed.** While a member was down, a tablet put a value, deleted it in another stream, and saved 18 MB. Every member was restored, and the value came back (B10).

**Cause.** Saves became spares stream by stream, and the limit drops them in the order in which they came.

**Fix.** The saves of all streams that leave the outbox together become spares in the order of writing.

**Test.** `TestATabletsLimitDropsItsSparesInTheOrderOfWriting`.

**Cost.** None to speak of.

**What is left.** [Kiosk3b](bug-kiosk3b-a-put-becomes-stable-after-its-delete.md).
