# Van8: After a give-up, a concurrent write stopped an edge of 2.0

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break the fix of Known1b.

**How it showed.** The cluster had given up its receipts. An edge of 2.0 and a member both replaced a value that some edge had written before that. The edge's write, and all after it, waited for an operator (D67).

**Cause.** A write went without such a claim only once its edge had answered the request for [vouchers](../vouchers.md). One of 2.0 never does.

**Fix.** A member asks four times for one operation, and then takes the edge to have none.

**Test.** `TestAnEdgeThatKnowsNoVouchersReplacesAWriteWhoseReceiptWasGivenUp`.

**Cost.** Each such write waits about ten seconds. A newer edge that loses all four answers also goes without its ban, so the write that it replaced shows beside it if that is ever made again.
