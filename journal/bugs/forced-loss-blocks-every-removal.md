# After one forced removal, every removal needed force

**Found by** an independent test of the operator's tools, run by a model, as a lead.

**How it showed.** The three holders of a piece of the query log were removed with `--force`. Then a store that had never held it could not
be removed: its disk "may have the last bytes". So operators had to use `--force`, which also overrides the objections that matter.

**Cause.** A lost piece with no noted former holder was taken for one lost before such notes were kept, which any store may have. Only a
store's own report of a loss made a note.

**Fix.** A removal that takes a piece's last copy notes that node as its former holder.

**Cost.** None. A piece that 0.3.0 lost still has no note, and so still makes each store's removal need `--force`.

**Test.** `a_piece_that_was_given_up_by_force_holds_up_no_later_removal`.
