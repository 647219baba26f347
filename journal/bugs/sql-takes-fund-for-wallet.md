# SQL took a fund that is named after an address for that wallet

**Found by.** An independent test of holdings, files and certificates, run by a model.

**How it showed.** A fund that held 700 and was named after its vault had a certified 100 in `statement`, `movements` and `wallet_balances`.

**Cause.** One argument takes a fund or an address, and the address was tried first.

**Fix.** A name that is both is refused, and the error says how to ask for either. Letting the fund win would have given the same silent
error to whoever meant the wallet. A fund that is only that wallet, for ever, is answered, and so is a user who may not see the fund.

**Cost.** Such a fund is asked for with NULL and a `WHERE`, which reads all funds.

**Test.** `a_name_that_is_both_a_fund_and_a_wallet_is_refused`, seen to fail.
