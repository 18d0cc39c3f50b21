# User2: Go's UpdateDoc dropped a zero that is spelled otherwise

2027-01-09. Fixed. Found by an independent tester, a model, that was trying to break this round's fixes.

**How it showed.** An update set an enum to its first value, `"stopped"`, and a number tagged `,string` to 0. The fields were absent or in conflict. It succeeded, and saved neither.

**Cause.** The fix of App1 knew a zero only as `false`, `0` or `""`.

**Fix.** `checkZeros` refuses any scalar that is unchanged while nothing is stored. Only `null` and a zero `time.Time` mean that there is no value.

**Test.** `TestUpdateDocKnowsAZeroHoweverItIsSpelled`.

**Cost.** App1's cost now falls on such fields too: they must be pointers, or be tagged `omitempty` or `omitzero`. A constant that a type's own `MarshalJSON` adds is refused as well, if the document lacks it.
