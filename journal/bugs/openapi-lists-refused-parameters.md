# The OpenAPI document listed parameters that calls refuse

**Found by.** An independent test of SQL and the clients, run by a model.

**How it showed.** Sixteen listed parameters got "this call does not take". `/v1/sql`, `/metrics` and the console's CSV files sent content
types that were not described. Reading the code showed the same of `unit` for funds and tokens, of three parameters of a certificate of
books, and of the pages of certificates.

**Cause.** Calls share the structs that they are described by, and each handler refused what it had no use for.

**Fix.** One table, in `http/taken.rs`, names what each call leaves out. The extractors refuse by it, and the document is trimmed by it. The
content types are declared.

**Test.** `calls_take_the_parameters_and_send_the_content_types_that_are_described`.
