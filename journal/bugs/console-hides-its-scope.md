# The console did not say what an answer was of

**Found by** a model's trial of 0.4.0 in Chromium. Every amount was right. What was wrong was what the screen let one believe of it.

| How it showed | Cause | Fix |
|---|---|---|
| "The books agree" came back after the file had been edited | Only the lists and the block were checked again | The file's bytes are compared too, and the verdict gives the time at which they were read |
| A statement's line led to movements under another fund list, with no warning | Only a break's link carried the lists | `tabHref` adds them to every link |
| With one token, two tabs counted the whole fund's unexplained events and the others that token's | The calls differ in that | Every tab takes the count of the token's holding |
| An empty export of one token read as a fund with no movements | Only the bound was named | The heading and the name have the token and the start |
| A search hid rows that the certificate has | The note went only with "Only this token" | It shows during a search too |
| "Nothing is held", of one token. No chart for a fund that had been wound up | One text for both. The chart chose among today's tokens | Each list has its text for one token. The chart falls back on the statement's tokens |
| Breaks were gone on the way back from their events | The link had put their block in the address | That block counts as the same question |
| The tabs dropped the token | They had to, since the chart put its default in the address | Only a choice goes there |
| Refusals spoke of `--unit` | They are the command line's | The console puts its fields' names in their place |
| A date in the books was refused beside the same date in the form | It had no zone | It takes the bound's |
| A closed gap led to a refusal. The menu was cut off on a phone | It was past W. It did not wrap | The link allows provisional blocks. It wraps |

The counts were made to agree in the console and not in the calls, whose counts are released and are the more cautious.

**Tests.** `crates/ledgerproof/console/test/scope.test.js`. Each failed on 0.4.0.
