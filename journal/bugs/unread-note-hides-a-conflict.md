# One failed read made a mirror forget the record

Found in 0.5.0 by an independent test of the record, run by a model.

## How it showed

The archive and every member went back to before a revocation. A mirror had the note that shows this, but its first opening failed with EIO. The mirror joined, wrote over the note, and took the revoked token.

## Cause

Any error counted as having no note. The note was also written only ten times a second, was never synced, and was not written again after a failure.

## Fix

The mirror tries until the disk gives the note, and shows a problem meanwhile. It never writes over a note that it has not checked. It writes and syncs the note as soon as it learns of an entry.

Keeping the node out until the note is read was considered. Then a node with a failed disk could not even answer questions, and the members would go on all the same. So it waits 3 s, goes on, and checks later.

## Cost

One small sync on each mirror for each entry of the record. No answer waits for it, so a power cut during that sync still loses the entry.

## What cannot be fixed

If the archive and every node that knows more go back together, every byte is as it was at an earlier moment, at which starting was right. No program can tell the two apart. A clock shows only that time has passed, as it does in any outage.

The same holds while only most voters have gone back with the archive, until another node comes. To wait for every node would give up starting after the loss of a zone.
A client that remembers a version or a W can notice, and every answer names those.

## Tests

`a_mirror_that_cannot_read_its_note_says_so_and_checks_it_once_it_can`. `outside_the_fault_model_changes_are_lost_unnoticed_if_every_disk_goes_back_with_the_archive` shows what stays.
