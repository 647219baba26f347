# `sign-in end` found nobody just after a sign-in

**Found by** a full run of the project's checks on 206ac1ae, with a load near 290. In the console's test "a provider that is silent about one person holds up no other's renewal",
`sign-in end ann@firm.example` gave `not_found` right after Ann's sign-in.

**It is open, and its cause is unknown.** The file passed once on an idle machine, which shows no cause. The record of sign-outs had changed just before.
