# O11: A joiner never learned who a removed founder was

2027-01-05. Fixed. Found by an independent review of the operator's procedures in release 1.0.

**How it showed.** At the joiner that founder's versions were by `member-1`, `depot verify` reported a difference, and `depot member remove --force` found no such member.

**Cause.** Founders are named only in identities, and a joiner's identity leaves out those that have been removed.

**Fix.** Adding a member first writes an ordinary admission for each removed member that has none. That also tells earlier joiners, and covers removals that release 1.0 made.

**Test.** `removed_founder.txtar`, in `TestScripts`.

**Cost.** One more record in the roster for each removed founder.
