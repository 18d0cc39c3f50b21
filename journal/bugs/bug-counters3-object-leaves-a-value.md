# Counters3: An object left a value that its context had seen

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** In the slow model, with contexts cut down to 110 bytes. A patch made an object of a field whose value its reader had seen, and that value stayed beside it as a conflict.

**Cause.** A context that [cannot say all that it saw](bug-d1-context-cut-short.md) is still good for increments. An object counted as replacing nothing unless the accepting depot held a value there, but that value may be still to come, or be gone only from there.

**Fix.** Such a context is refused for any patch that has an object inside it.

**Test.** `TestAnObjectReplacesAValueThatItsContextHasNoRoomForOrIsRefused`.

**Cost.** With such a context, an increment inside an object gets 428. It goes through after a read, or with no context.
