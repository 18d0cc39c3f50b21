# Tool1: An import refused a salvage's list

2027-01-09. Fixed. Found in this round by an independent tester, a model, in the area of the operator's tools.

**How it showed.** The import stopped at the first listed document that had a `$max`.

**Cause.** The list spelled the operator out, and an import takes none.

**Fix.** The list has the plain value, as an export does.

**Test.** `TestASalvageKeepsTheOperatorOfAnExtreme`, which had demanded the operator in the list too.

**Cost.** The imported field is a plain value.
