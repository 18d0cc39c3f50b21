# K13: `import --skip-existing` left out a value of the file

2027-01-05. Fixed. Found by an independent review of the known defects and failing seeds in release 1.0.

**How it showed.** A key had two lines, 1,500 apart. The first was taken for a crew's edit, and the second was skipped. Documents had the same fault.

**Cause.** A chunk knew only its own lines.

**Fix.** Such lines wait until the whole file has been read, and are skipped only if their key has a value that is nowhere in it. Remembering only the lines so far would fail when the member already has the later value.

**Test.** `TestSkipExistingKnowsTheValuesOfOtherChunks`.

**Cost.** With that flag, temporary files hold the lines that wait, and 32 bytes for each value or field of the input.
