# A pack whose reply was lost counted as a failed archive

Found in 0.5.0 by an independent test of the record, run by a model.

**How it showed.** A connection was reset after the bucket had stored a pack. `status` said "cannot be reached: entity already exists", and the pack was sent again under a new name.

**Cause.** The repeated request met its own object.

**Options.** A name is used only once, so "it exists" could simply count as success. But the library reports the same while another write of that name is still under way, and that one may fail.

**Fix.** The object is read back, and counts if it has the same bytes.

**Cost.** One download for each lost reply, in place of an upload.

**Test.** `a_pack_that_meets_itself_is_stored_and_one_that_meets_another_is_not`.
