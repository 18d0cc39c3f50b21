# Access9: Several formats passed values that are not of that format

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of access.

**How it showed.** `idn-email` and `idn-hostname` passed anything. Times and addresses passed with signs in their numbers, and URIs with spaces. A `minLength` of 2^64 was taken for 0.

**Cause.** The library's table of formats was taken as whole and exact, and it cuts bounds to 64 bits.

**Fix.** The two formats are added, on `golang.org/x/net/idna`. Eight others must also have the right characters. A bound is read again from the schema's text.

**Test.** `TestFormatsAndLengthsAreCheckedAsSpecified`.

**Cost.** One more library. The next patch of a document with such a value must mend it.
