# Net6: A restored member called its peer's old address for ever

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of networks and membership.

**How it showed.** A member behind NAT was rebuilt from a fresh identity and an older backup, and stayed `syncing`.

**Cause.** An address in the records always overrode the identity's.

**Fix.** A stale disk with no link calls the two addresses in turn. The certificate shows who has answered.

**Test.** `TestARestoredMemberAlsoCallsTheAddressInItsIdentity`.

**Cost.** Half of such a disk's calls to a member that has moved go to the wrong address, and none may outlast its time to connect.
