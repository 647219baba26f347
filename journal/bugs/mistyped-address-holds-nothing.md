# A mistyped address got a certified "nothing is held"

**Found by.** An independent test of the console, run by a model.

**How it showed.** An address whose EIP-55 checksum fails was refused in files, but answered in the console, on the command
line, over HTTP and in SQL.

**Cause.** Only the importer had the check. The others used the library's parser, which ignores case.

**Fix.** `corvid::address::parse` is the one parser, for files, ABIs' contracts, HTTP's parameters, SQL's conversion of text
to an address, and the holdings functions. The command line sends what was typed, and so does the console since
[its own fix](console-loses-what-was-chosen.md). An address in one case has
no checksum, and is taken as before.

**Cost.** A hash for each mixed-case address. A program that sends mixed case without a checksum must send one case.

**Test.** `a_misspelt_fund_or_a_mistyped_address_is_refused_in_any_question`. It failed before the fix, already because the
holdings functions took `0X..` for a fund's name, which is mended too.
