# The console lost parts of a question

**Found by.** An independent test of the console, run by a model.

**How it showed.** A typed query was not in the address. The box at the top answered an address with a failed checksum. With
books that have `as_of`, the mark ‡ led to events up to W. Back showed the chart's first token, and a token that was named by
its symbol got a second, unmarked entry. A Japanese name became `_` in a file's name.

**Cause.** The editor wrote only to the tab's storage. The box put an address in lower case, so the node's check never saw
its checksum. The mark took its bound from the address alone. The chart's choice counted as an unsent edit, and was compared
with addresses as it was typed. File names kept only ASCII.

**Fix.** The query goes into the address, and an address to the node as typed. The mark falls back on the answer's block. The
chart amends the asked question, and has the node resolve its token. File names keep letters and digits of any script.

**Cost.** The chart makes one more call for a token that is named by its symbol.

**Test.** In `console/test/answers.test.js`: "the address keeps the query", "an address that fails its checksum", "with books
that have as_of", "Back returns to the chart's chosen token", "the chart offers a token once" and "a certificate's file keeps
a fund's name", all seen to fail.
