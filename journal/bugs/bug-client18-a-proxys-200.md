# Client18: A proxy's 200 passed for the member's answer

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** While a member was down, its proxy served a JSON notice with the status 200. Writes were "saved", and an export replaced a good file with an empty one.

**Cause.** The clients took any 2xx for a success, and any JSON object decodes as an empty result.

**Fix.** Each client, and the console, has one test of whether a member sent an answer. Anything else is `unreachable`. See [the decision](../whose-answer.md).

**Test.** `foreign answers` in `TestEveryClientPassesTheSuite`, `TestEveryClientPassesBehindAProxyThatReplacesAnswers` and `TestTheConsoleTakesNoProxysPageForASave`.

**Cost.** A proxy must pass `Depot-Session` on, and a stand-in for a member in a test must send one.
