# Lead21: Any issuer could make an administrator

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** A contractor's provider named a group after a role with `admin`, and its token took a backup.

**Cause.** An issuer had no say in which roles it might give.

**Fix.** A role with `admin` counts for a provider's token only if the issuer's `admin_roles` names it. Concurrent versions give only those that all name.

**Test.** `TestAnIssuerGivesARoleWithAdminOnlyIfItIsToldTo` and `TestConcurrentVersionsGiveOnlyTheAdminRolesOfAll`.

**Cost.** After an upgrade, people who administer by sign-on need `depot issuer set --admin-role`.
