# A gateway's error signed everyone out

**Found by.** An independent test, run by a model.

**How it showed.** A mock provider answered 404 with `{"error": "Not Found"}` for a few seconds, as a gateway does when nothing is behind it. Each session that was renewed
meanwhile ended for good, although the manual says that sessions go on after an outage. So it went with `temporarily_unavailable`. After a 503 they did go on.

**Cause.** Any reply from 400 to 499 with an `error`, except 429, counted as the provider's word on the person.

**Fix.** Only 400, 401 or 403 does, with a code in OAuth's form that names no passing fault. A list of known codes was rejected, since providers have their own for a disabled person.
A verdict that is taken for an outage costs no safety, since the session then lapses on time.

**Test.** `an_outage_is_no_verdict_on_a_person`, and the outage in `console/test/sign-in.test.js`.
