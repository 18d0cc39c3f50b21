# Spur5: A tablet ignored unknown options

2027-01-09. Fixed. A model reproduced it from a lead.

**How it showed.** `Tablet.open` with `store` for `name` opened the default store.

**Cause.** Neither it nor `configure` checked the names.

**Fix.** Both throw a `TypeError`, as the other calls do.

**Test.** `TestATabletRefusesAnUnknownOption`.

**Cost.** A page that passes other names must drop them.
