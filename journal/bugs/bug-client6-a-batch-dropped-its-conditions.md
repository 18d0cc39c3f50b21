# Client6: JavaScript's batch dropped if_match and if_none_match

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of the clients and the command line.

**How it showed.** Ops that were spelled as in the API were made unconditionally.

**Cause.** The client overwrote those two names with its own, which were undefined.

**Fix.** `understood` in `options.ts` throws a `TypeError` for any name that an op, or a call's options, may not have. `Tablet` uses it too.

**Test.** `TestJavaScriptSaysWhenItWouldChangeAValue`.

**Cost.** A program that passes spare names must drop them.
