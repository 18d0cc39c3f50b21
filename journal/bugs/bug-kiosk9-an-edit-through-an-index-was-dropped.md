# Kiosk9: Go's UpdateDoc dropped an edit that was made through a type's own index

2027-01-10. Fixed. Found by an independent tester, a model. Release 2.0 has it too.

**How it showed.** A type's `UnmarshalJSON` built an unexported index of its parts. An edit through that index wrote nothing, with no error (G55, G56).

**Cause.** To tell each `Counter` its field, `markRead` replaced every pointer and map of the caller's value with a copy. The index kept the originals.

**Fix.** It marks them in place, and writes to a map only where an entry has a `Counter`.

**Test.** `TestUpdateDocSendsAnEditThatIsMadeThroughATypesOwnIndex`.

**Cost.** None.
