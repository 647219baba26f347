# A bucket's folder markers made `restore` refuse a whole archive

**Found by** an independent test against the ways of public services, run by a model.

**How it showed.** With 1,000 whole entries, `restore` said that the archive lacked entry 1001.

**Cause.** Some stores and copying tools mark a folder with an empty object whose name ends in a slash. Our S3 library drops that slash, so the marker of `record/000000/001/` was listed as its object `001`.

**Fix.** A listing leaves out the folder's own name. Every listing of a bucket goes through that one place.

**Cost.** None.

**Test.** `a_folders_own_marker_is_none_of_its_objects`.
