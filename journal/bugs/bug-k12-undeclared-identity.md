# K12: An identity that was never declared was a member that nobody could see or remove

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** A failed `depot member add` leaves an identity. Its holder copied and deleted records, was in no list, and could not be removed.

**Cause.** Any certificate of the cluster is let in, unless its member has been removed.

**Fix.** A member that has been called by an ID which its roster still lacks after 20 rounds admits it, under the name in its certificate, and logs a warning. It is then listed and waited for, and can be removed.
Refusing it would be simpler, but a real admission may be able to reach a member only through the newcomer, as `TestAnAdmissionCanSpreadThroughTheNewMemberItself` shows.

**Test.** `TestAnIdentityThatWasNeverDeclaredIsListedAndCanBeRemoved`.

**Cost.** An identity that was never declared holds back trimming like any member, until it is removed or expires.
