# A damaged cell read as the workbook's first string

**Found by.** A model's reading of the code and the manual, for the list of known bugs. It had not been run.

**How it showed.** A cell of shared text whose index is no number was read as string 0.

**Cause.** calamine falls back to 0 there.

**Fix.** The pass that already checks a workbook's checksums and styles, now `import/src/workbook/survey.rs`, refuses such a
cell with its line.

**Cost.** That pass looks at each cell's attributes. This was not timed.

**Test.** `a_shared_string_needs_a_number`, seen to fail.
