# Resumed6: Nothing warned of two machines that ran as one member

2027-01-09. Fixed. Found by models that reviewed release 2.0, whose runbook admitted it (D52).

**Cause.** A clone's edits look like those of an earlier disk.

**Fix.** A member says `member_cloned` if a peer brings it an own edit that another process stamped after this one began, and within ten minutes. So each machine says it once the other writes.
It goes by wall clocks, and only raises the condition: a wrong clock can hide it, or raise it for ten minutes.

**Not chosen.** A peer that hears two incarnations could find an idle clone too, but would need a new message.

**Test.** `TestAMemberSaysThatAnotherMachineIsWritingInItsName`, in which the clone's edit is made up.
