# A client's own certificate was said to be of other books

**Found by** an independent test of clearing and packages, run by a model, before any release had the code.

**How it showed.** One file had two clients, whose small differences reached the threshold only together. One client's certificate of that file, with the same options, got the warning in its package.

**Cause.** The run had saved the small differences as breaks. The certificate's were classed by its own total, which was under the threshold, so the two lists differed.

**Fix.** A certificate's differences are classed as the saved run classed its own.

**Cost.** None.

**Test.** `another_clients_small_differences_do_not_make_a_certificate_one_of_other_books`.
