# A console with no build step

## The problem

The console must come out of `cargo build` alone, fetch nothing, and show text and amounts that strangers wrote to a
chain. An auditor will copy what it shows into a report, so a rounded or mislabelled figure is a wrong answer.

## Decisions

**Plain modules, and no way to write markup.** A framework needs either a build step or a vendored bundle. Every page
is instead made by one function that turns strings into text nodes, and the security policy requires trusted types and
defines none, so a later `innerHTML` throws. No framework version was built. The price is `refresh` in `dom.js`, which
patches the pages that poll so that focus and selection survive.

**The map is 128 cells that show their worst block.** Sending runs of equal state would grow with the segments during
backfill, and at true scale one missing block is 1/45,000,000 of the strip. The reply is 13.7 kB, and took 3 to 9 ms
at 417 segments. It is drawn from the node's own view, so it still works with no quorum, and is then titled as old.

**Tables are drawn 50 rows at a time.** Both ways were timed in Chromium on 20,000 holdings, three runs each, on a
loaded machine: 6 to 14 ms for a page, and 2,150 to 2,820 ms for the whole table.

**The chart samples 49 blocks on the server.** Each is an ordinary holdings look-up in one view, so it cannot disagree
with the holdings tab, and the query log gets one entry. For a fund of 3,289 tokens on 20M events it took 202 ms cold
and 42 to 51 ms warm. A spike between two samples is not drawn, and the page says so.

**Forks are kept in the ledger**, since only the tip owner sees one and any node serves the page. The tip owner also
rolls back blocks whose files are unusable; blocks that the same commit stores again are not counted as orphaned.

**Big integers.** Amounts are strings, but SQL's `bigint` is a JSON number, and `JSON.parse` turns 9007199254740993 into
...992. The parser keeps the source text of such numbers, and refuses the answer in a browser that cannot give it.

**An export is checked, not trusted.** It asks again by block number, and above W a fork can give that number to another block. The
request could have carried the hash for the node to check. But each file already names its bound, so the page looks for the screen's
hash there before it saves anything. That needs no new field, and costs a wasted download after a fork.

## What looking at it found

The browser test caught none of these; screenshots did.

- With half of the source's replies failing, the page said "Backfill: Stalled" beside 468,738 events/s. W was stalled;
  backfill was not. The time left is now shown whenever ranges are finishing.
- The estimate was absent for the first 15 s, because the oldest sample came from before the ranges were cut. It now
  counts from the sample with the most ranges.
- A statement's last column was cut at the edge with nothing to show it. Columns of zeros are now left out, and a shadow
  marks an edge with more beyond it.
- A 78-digit balance wrapped inside a group of three digits.
- With no quorum, the page still said "Backfill: Complete".

## Failures that a browser hides

- **A paused node** accepts a connection and says nothing. A time limit would also end honest slow queries, so the console does what
  the command line does: it asks `/healthz` while it waits. The same probe tells a dead node from a reply that broke off, which `fetch`
  reports alike.
- **A file that changed** after it was chosen cannot be read again through an `<input>`. The first answer was to say so, which still
  failed every second Reconcile. A file handle can be read again, but only Chromium gives one, so other browsers get the dialog reopened.
- **A streamed answer has no length**, so the limit of 64 MiB did not apply to exactly the answers that it was for. It is now counted as the
  bytes come, and lists of tokens are fetched in pages. The balance chart asked for all of a fund's holdings 49 times, and now asks for one token's.

With a fund of 983,000 tokens, the longest task on the page's thread was 120 ms for holdings, 215 ms for a statement and 317 ms for the
chart (one run, on a busy machine).
