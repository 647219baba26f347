# More errors and ditto marks became funds, and some true names were refused

**Found by.** An independent test of the fixes to files and evidence, run by a model.

**How it showed.** `#N/A N/A`, `#YOK`, `-"-` and the 0 of a formula that points at an empty cell were registered as funds,
and took wallets from the true one. The symbol `#HODL!` refused a whole tokens file, and a fund that 0.3.0 had registered as
`#N/A` could not be ended.

**Cause.** One pattern served for every name, and it needed the whole cell to be capitals with a slash or a closing `!` or
`?`.

**Fix.** `import/src/stand_ins.rs` judges the first word, by a list of errors in several languages, and knows more ditto
marks. The wider pattern, and `0`, now apply only to a new fund. A registered stand-in may be named in a row that ends a
wallet which it has, and in no other, so the faulty file is still refused.

**Cost.** A new fund cannot be called `0`, `ditto` or `idem`. The list was written from a model's knowledge of spreadsheets,
and an error that is not on it and has no slash, `!` or `?` still passes.

**Test.** `errors_of_other_languages_and_other_ditto_marks_are_no_names` and
`a_fund_that_is_named_like_an_error_can_be_ended`, both seen to fail.
