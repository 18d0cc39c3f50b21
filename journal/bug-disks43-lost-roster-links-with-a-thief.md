# Disks43: a member that has lost its roster links with a removed certificate

2027-01-05. Open.

**How it shows.** A member has [lost its roster](bug-disks9-every-copy-of-the-roster.md), `roster.json` is damaged too, and its log has dropped a forced removal. The removed machine calls, and does not say that it was removed.
It gets a link, on which logged edits can go both ways, and it may ask for ranges of records. It gets no state delta. That lasts until a true member has repaired the roster.

**Why it is not fixed.** Nothing on the disk tells that caller from the only member in reach, to which the depot's writes must go. Asking the caller for the roster first would not stop a thief, who can give an old one.
Refusing ranges would leave two damaged members unable to mend each other. Refusing every link until an operator has named a peer would do, at the price of writes that wait for a person.

**Test.** `TestAMemberThatHasLostItsRosterDoesNotLinkWithOneThatWasRemovedByForce`.
