# The console's words claimed more, or less, than was so

**Found by.** An independent test of the console, run by a model.

**How it showed.** A query that reads the clock was saved as a plain `query.csv`, in green. A screen of one token gave the
whole fund's certificate with no word. Lines of books that were not read went unmentioned. With provisional blocks allowed, a
block far below W was said to be open to a fork, and early in a stall the map said so of settled blocks.

**Cause.** A file was marked by what had been asked, not by what came. The header `Skipped-Lines` was not read. The map took
every block past the tip owner's frontier for provisional, and the frontier stops at a gap.

**Fix.** An export is marked by the bound in the file itself. The certificate's buttons say that it covers every token, and a
reconciliation names the lines that it skipped. The caution speaks only of blocks past W, and the map goes by the settled
tip.

**Cost.** None.

**Test.** In `console/test`: "neither the screen nor a file calls this certified", "a screen of one token says", "the lines
of a file that were not read", "with provisional blocks allowed" and "in a stall the map calls no settled block provisional",
all seen to fail.
