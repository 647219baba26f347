# History in the archive

Every byte was on three disks for ever, and a restored cluster answered nothing until it had fetched the whole chain again. [The design](../docs/internals/archived-files.md)
puts settled files in the archive. These are the choices behind it.

## No second catalogue

The first idea was a manifest in the archive, as table formats have. But the record is already the ledger's log, and the ledger lists every file. One more field of a file
was enough, and a restore became a clone of the recorded state. Fields that are added to the state later, such as the dictionary of contracts, survive it with no code.

The hard part was compaction. A merge below W replaces archived files, and a restore just after it would find only files that stores had.

| Option | Why not, or why |
|---|---|
| Keep the replaced segments until the new ones are uploaded | A restore would have to swap them back in, under indexes that name the new ones' pages. |
| Hold back the record until the upload | Admins' changes and W would wait for a merge of 250 MB. |
| **Refuse the commit unless its files are there** | One check. Merges of archived blocks wait during an outage, when nothing could be collected anyway. |

## An object for each write

The tip stores several files for each block, which at four blocks a second is over 40,000 objects an hour. So the files of one write share an object, and the tip sends one
for each checkpoint. A pack mixes no leases, since files of one lease are usually replaced together. One that is partly dead is not rewritten.

## Everything is encrypted, and checked twice

Events are public, and only the indexes tell of funds. Leaving events plain would have saved one pass of AES, and needed each writer to say what it stores. One path was chosen.
The cipher writes straight into the aligned buffer that goes to the disk, so it takes the place of a copy.

The cipher's tags alone would show any change, with one request less for each file. The chunks' hashes are stored as well, so that each byte is checked against the ledger, as one from a disk is.

## Ways to lose a file that shaped it

| Way | What prevents it |
|---|---|
| An object is absent for a moment, is taken off the list, comes back, and is collected as rubbish | A damaged copy stays listed until another replaces it. |
| The record is deleted, the nodes found an empty ledger, and it collects all history | A ledger collects only in the folders of its own generations. |
| A cluster that was taken over goes on collecting | The reader floor never passes the record, and it can record nothing. |
| A store evicts a file whose object rotted long ago | It reads the object back just before, and the ledger checks that this is still the file's object. |
| An evicted copy is kept as a spare, and listed again | A file in a bucket is never short of copies. |
