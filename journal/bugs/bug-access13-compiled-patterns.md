# Access13: A few kB of schemas took hundreds of MiB

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** Twelve schemas with patterns like `^[\p{L}\p{N} .,-]{1,255}$` took a member of 128 MiB to 860 MiB.

**Cause.** Go's `regexp` makes a one-pass form of an anchored pattern, in which each repeat has its own copy of the class's table. Nothing bounded all compiled schemas together.

**Fix.** A pattern is compiled behind an empty group, which rules that form out. Compiled schemas are charged for, and kept in a cache of 32 MiB.

**Test.** `TestACompiledSchemaIsNoLargerThanItIsCharged` and `TestAllCompiledSchemasTogetherAreBounded`.

**Cost.** Anchored patterns use the slower matchers. A site that uses more schemas than fit compiles them again, and one write that needs over 24 MiB gets 413.

**Rejected.** Pricing such patterns out. They are ordinary, and schemas that are declared already would have refused every write.
