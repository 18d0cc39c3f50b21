# Access3: A full member served a blocked person and a deleted role

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A linked member with a full disk refused a revoked token, but let a blocked person and a deleted role read for as long as it was full. So did its edges, and members that heard only through it.

**Cause.** Declarations were only records, and a member that is full or catching up neither takes nor relays new edits.

**Fix.** They also travel by themselves, and are merged with the member's own: see [the design](../declarations-ahead-of-records.md). The generated test also found that a snapshot's digest depended on the order of a map, so that edges were sent the same declarations again. The table test found that a revocation waited behind a slow replay, so its ID now goes ahead on those links too.

**Test.** `TestEachBanHoldsAtEachLinkedSiteInEachState`, `TestWhatIsHeardIsWhatTheEditsWouldHaveMade`, `TestADeclarationThatWasOnlyHeardOfOutlivesARestartAndEndsOnceItIsLost` and `TestAMemberThatCannotGetTheDeclarationsRefusesRolesOnlyWhileItIsLinked`.

**Cost.** A small clock on each link at each change. Tokens with roles get 503 at a member whose link cannot bring a change within 60 rounds.

**Fixed later.** [Access3b](bug-access3b-restart-with-no-room-forgets-a-block.md).
