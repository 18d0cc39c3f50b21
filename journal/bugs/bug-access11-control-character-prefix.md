# Access11: A token whose prefix was the byte 1 read every document

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** Its scan of values listed the documents, which are stored under that byte.

**Cause.** A list of prefixes was checked, and a single one was not.

**Fix.** Both are, when a token is signed and when it is shown.

**Test.** `TestATokenWhoseOnePrefixCouldStartNoKeyIsRefused`.

**Cost.** None.
