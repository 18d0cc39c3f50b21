# Vow2: A block in capitals missed some names

2027-01-09. Fixed. Found by an independent tester, a model, that checked the promises.

**How it showed.** After `depot issuer block YILMAZ`, Yılmaz could still write (G35). So it was with a final sigma.

**Cause.** Names were compared in lower case, and some capitals have two small letters.

**Fix.** They are first put in upper case.

**Test.** `TestABlockIgnoresCaseInAnyAlphabet`.

**Cost.** A block of Yılmaz shuts out Yilmaz too. Such a block is lifted by the spelling that the list has.
