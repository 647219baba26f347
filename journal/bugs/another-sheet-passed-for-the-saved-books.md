# A certificate of another sheet passed for one of the saved books

**Found by** an independent test of the audit features of 0.7.0, run by a model.

**How it showed.** The saved run had a break in one sheet. An included certificate of another sheet had none, and nothing warned.

**Cause.** Only the files' hashes were compared.

**Fix.** Each fund's breaks, and its count of differences that were set aside, are compared too. That covers every option of reading and every policy. Naming the sheet in the certificate would have covered one, and changed a signed format.

**Cost.** None. Two sheets with the very same differences are not told apart.

**Test.** `a_certificate_that_read_the_saved_file_in_another_way_is_warned_of`.
