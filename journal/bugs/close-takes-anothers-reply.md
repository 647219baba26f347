# A close got another admin's close as its reply

**Found by** two independent reviews of 0.6.0, run by models.

**How it showed.** A program read one revision, and closed Q1 and then Q2 with it. Between the two, another admin closed Q2 and corrected a fund. The program asked for the newest lists, and got 200 with the older ones.

**Cause.** A request with no `Change-Id` gets an ID from its method, URL, token and revision. The body was left out, so the close of Q2 was given the receipt of Q1, and was treated as a repeat.
A `Change-Id` that a client used twice did the same.

| Option | Against it |
|---|---|
| Keep a digest of the subjects in the receipt | Two different imports of one fund still share a receipt |
| Require a `Change-Id`, and keep the reply in the receipt | Programs that follow 0.6.0's manual send none. A reply can list 20,000 rows, and every node holds 8,192 receipts |
| **Keep a digest of the request in the receipt** | |

**Fix.** The digest covers the admin's name, the method, the URL and the body. The implied ID is made from it and the revision. The commit refuses an ID whose receipt has another digest.
It has the name and not the token, since a program may get a new access token between two attempts.

The handlers used to ask whether a subject had changed before they trusted a receipt. That guard is gone. The trial run that lets a repeat succeed stays: it is what tells whether the change still stands, which no receipt can.

**Cost.** 33 bytes a receipt. A receipt of 0.6.0 has no digest, and goes by its ID alone.

**Tests.** `no_request_is_taken_for_the_repeat_of_another`, `an_id_serves_only_the_request_that_first_had_it`.
