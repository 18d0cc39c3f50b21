# Clients4: UpdateDoc wrote beside the field that it had read

2027-01-05. Fixed. Found during the work on release 1.1, by a developer, a reviewer or a check; which was not recorded.

**How it showed.** A Go type with `Status` read the stored `"status"`, and its change was sent as `"Status"`. The update succeeded, the stored field kept its value, and the type's next read could show that again.

**Cause.** Go's decoding ignores the case of names, and a patch does not.

**Fix.** Such a change is refused with `ErrUnseenField`, and the error gives the stored name.

**Test.** `TestUpdateDocKeepsWhatItsTypeDoesNotHoldOrRefuses`.

**Cost.** That refusal. A `json` tag with the stored name ends it.
