# A token's symbol could reorder a package's page

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** A symbol with U+202E in it read as another token's in `index.html`.

**Cause.** Only notes were escaped, each where it was written.

**Fix.** The one function that frames every page escapes the whole of it.

**Cost.** One more pass over each page.

**Test.** `no_text_can_reorder_a_page`.
