# Books that gave a listed token another symbol agreed

**Found by.** An independent test of the audit, run by a model.

**How it showed.** A row had the address of a token that is listed as JUNK, and the symbol USDC. The books agreed.

**Cause.** The symbol was looked up, and refused only if it led to another token. One that led nowhere was dropped.

**Fix.** In books, transactions and prices, a symbol beside a listed address must be a spelling of the listed one. Beside an address that is not listed there is nothing to check it against.

**Cost.** A file whose `Asset` column has names such as `USD Coin` beside the addresses must have that column ignored.

**Test.** `a_symbol_beside_a_listed_address_is_that_of_the_list`.
