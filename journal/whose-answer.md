# How a client knows that a member sent an answer

2027-01-09. In force.

**The problem.** Behind a proxy, a maintenance page passed for a save, and an error page for proof that a write was not made.
See [Client18](bugs/bug-client18-a-proxys-200.md), [Public4](bugs/bug-public4-a-maintenance-page.md) and [Client1](bugs/bug-client1-a-proxys-error-page.md).

**The rule.** Each client and the console has it in one file, called `answers`.

| an answer | is a member's if |
| --- | --- |
| a success, or a missing record | it has `Depot-Session` |
| a success of a resource that has no session, such as roles | its JSON has one of that resource's fields, or it is the 204 of an index's delete, and a listing then lacks that index |
| a backup or a salvage | it has that stream's media type. Its reader checks that it is whole |
| a refusal | it is a problem document, with the answer's status and one of the API's codes |

Anything else is `unreachable`, and leaves a write in doubt. It is tried again, unless it is a redirect, or a 4xx other than 404, 408 and 429.

**Options.**

- A new header on every answer would be simpler and stricter. But members of 2.0 do not send it, and clients are upgraded apart from members.
- `Cache-Control: no-store` and `nosniff` are on nearly every answer of 2.0. Many maintenance pages have them too.
- Taking any problem document with a code needs no list of codes. But gateways send those. A test holds the four lists to the OpenAPI document.
- Believing a proxy's 401, 403 or 413 would spare some doubt. But a proxy can give its error page any status.

**What is left.** A client reports a code that is newer than itself as `unreachable`.
