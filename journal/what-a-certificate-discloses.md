# What a certificate discloses

**Problem.** A certificate of two funds' books named the firm's 1,202 other funds in `not_in_books`. Neither its page nor `verify` showed them, and
removing them broke the signature. So I went through every member.

| Member | Finding | Now |
|---|---|---|
| `not_in_books` | Other clients' names, not on the page | A count, `omitted_funds` |
| `funds_digest` | An unsalted hash of all funds, which [confirms guesses](bugs/digest-reveals-hidden-change.md) | Left out. The file lists its own funds' wallets in full |
| `funds` | The page stopped at 200 wallets | All are shown |
| `books` | Not on the page | Shown |
| Headers, proofs, signatures, a proof's whole block | Public, but not on the page | Shown in small type |
| `token_rules` | All of the firm's tokens that have a rule, with no link to a fund. Already on the page | Kept. A replay must know a rule even where it leaves no row, and the index's net sums do not say which tokens a wallet ever touched |
| `books_sha256`, the other two digests | Of content that a reader would have to guess whole | Kept |
| Users, files' names, ABIs | Never in it | A test says so |

I considered showing only a summary of the long members. But the sender can check only what is shown, and a page of a million entries is
no worse than their file.

Three things keep it so. Issuing refuses a report that names a fund which it does not certify. The page takes the file's types apart member by
member, so a new one does not compile until it has a place. And one test looks for every value on the page, while another changes each member in turn and
requires another page.

Earlier certificates stay valid. `verify` warns of the names in them and `--html` lists them, which is how users can tell what they have sent.
