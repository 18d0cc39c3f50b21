# The console merges JSON as text

2027-01-04. In force.

**The problem.** `JSON.parse` reads 9007199254740993 as 9007199254740992 and moves a field named `"2"` to the front.
Two siblings that differ in such a serial number would look equal, and a merge would damage it. So `json.js` compares
and joins the values' own tokens.
