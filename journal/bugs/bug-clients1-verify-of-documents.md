# Clients1: `depot verify` misjudged some documents

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** By reading. It could say that two members agree on a document of which it had seen only a part, and that they differ when only a member's name did.

**Cause.** It ignored `partial`, and compared all of a conflict's text.

**Fix.** A digest names a partial document, and verify then fails with that name in place of "agree". Members' names are not compared.

**Tests.** `TestADigestNamesADocumentThatItCoversInPart`, `TestADocumentThatIsReadInPartIsNotSaidToAgree` and `TestTheNamesOfMembersAreNotCompared`.

**Cost.** Verify cannot pass while there is such a document. One of the two members needs this release to name it.
