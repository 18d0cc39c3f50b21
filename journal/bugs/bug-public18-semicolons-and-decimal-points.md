# Public18: A CSV with semicolons and decimal points was refused

2027-01-10. Fixed. Found by a model that imported a public list of 71,876 stations.

**How it showed.** 649 rows were refused, since a coordinate happened to have three decimals. The only advice was to edit each.

**Cause.** Between semicolons, `1.250` may mean 1,250. Each cell was judged alone.

**Fix.** A column has one kind of point. Once it has had a number that can only be a decimal, all its points are. `--decimal-point` says so from the first row, and the error names it.

**Test.** The scene `Public18`.
