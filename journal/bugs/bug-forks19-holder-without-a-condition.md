# Forks19: A holder of edits in doubt refused links without saying why

2027-01-06. Replaced by [finding forks](../forks.md).

Found by an independent tester of forks, by reading.

**How it showed.** A member in doubt was wiped, and not told. Another that held its last edits went on refusing every link until it restarted. It said only `no_peers`, and had logged one line that pointed to a condition which nobody had any longer.

**Cause.** The holder waits for the author to bring a rename or the edits that follow, and a refilled author has neither to give.

**Fix.** The holder says `holds_doubted_edits`, which names the author and what to do, until that origin goes on or is renamed. The runbook has the steps for an author whose disk is gone.
`TestAHolderOfEditsInDoubtSaysSoThoughTheirAuthorHasBeenWiped` follows them, and `TestAHolderOfEditsInDoubtGoesOnOnceTheirAuthorHasBeenTold` shows the condition end.

**What it costs.** The holder still waits for a person. Forgetting the doubt when the author is refilled would be a guess, since the wipe says nothing of what the edits were, and a wrong one is [Forks4](bug-forks4-branch-without-its-author.md).
`TestAHolderOfEditsInDoubtNeedsNoRestartOnceTheirAuthorHasBeenWiped` shows that wait, and is expected to fail.
