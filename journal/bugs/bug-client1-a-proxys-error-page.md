# Client1: A proxy's error page made a saved write look unmade

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** A member saved an increment and was killed. Its proxy answered 404, or 503 with a `code`, and all three clients said that nothing was written.

**Cause.** Any status under 500, and any 503 with a code, passed for the member's refusal.

**Fix.** A refusal is a problem document with its own status and one of the API's codes. Any other answer leaves a write in doubt. See [the decision](../whose-answer.md).

**Test.** `foreign answers` in `TestEveryClientPassesTheSuite`, and `TestEveryClientKnowsTheCodesOfTheAPI`.

**Cost.** A write that a proxy itself refuses, as with 413, now ends in doubt. The code `http_error` has become `unreachable`.
