# The console omitted a warning that its certificate had

**Found by.** A model that used the console as an auditor would.

**How it showed.** Books with one net row for each token and day got a green agreement. The certificate from that screen warned of netted rows, so the
auditor handed on a warning that they had never seen.

**Cause.** Each interface worded warnings from the reply's counts, and the console never read `netted`.

**Fix.** [The server words them](../warnings-worded-once.md), and interfaces show the list.

**Test.** The console's `the screen has every warning of its certificate`, and `certificates_and_packages_have_the_warnings_of_their_answers`.
