# Keeping objects outside the cluster

A cluster that remembers only on its own disks cannot tell that they have gone back. So each now has an archive, in a bucket or a shared folder.
This entry is about the layer under the record: `crates/archive`, its key, and how it is named. [Restoring from it](restore-from-the-archive.md) and
[what it costs](archive-cost.md) have their own.

## "Absent" is the dangerous answer

Everything above this layer decides by absence: no entry follows mine, so I am current. A folder that is not mounted says "absent" for every name, and so does a
mistyped prefix.

| Option | Why not, or why |
|---|---|
| Nodes create the archive when they find none | An upgrade needs no command then. But a node whose mount is missing makes an archive of its own on its own disk, and the cluster has two. |
| A marker object, looked at after each "absent" | A folder that is away during the first look and back for the second passes for empty. |
| **A marker, and for a folder one descriptor for the whole call** | Each call opens the top folder, finds the marker in it, and goes on with `openat`. It acts on one mounted archive or fails. |

Only `init`, `demo`, `restore` and `set-archive` write a marker. The one exception is a cluster on loopback that an earlier version wrote: its first node runs
`set-archive` on the folder, which rewrites the configurations. So that happens once, and a folder that is deleted later is missing, not new.

## A folder without `object_store`

Its local store never syncs, so the folder has its own 170 lines. A file is written and synced under a random name, hard-linked to its real one, and then the folder is synced.

- `O_EXCL` would publish a half-written file, and `RENAME_NOREPLACE` is not in NFS. `link` is.
- NFS may repeat a `link` whose reply was lost, and then reports that the name is taken. S3 does the same when a client retries. So "taken" is never the answer: the
  caller reads what is there, and equal content is success. One rule covers both, and also a retry by the caller.
- A reader could see an entry between the link and the sync, act on it, and lose it in a power cut. Syncing at every read would slow every poll. The temporary name
  is removed only after the sync, so a reader syncs only if the file still has two links.
- An operator who runs `restore` as root would leave files that the nodes cannot read. New files and folders take their folder's owner and permissions.

None of this was run on NFS.

## Which key

Ledger members need it. A restore may have nothing but `wrapping.key`. And a member without the query role must still not be able to sign certificates.

| Option | Why not, or why |
|---|---|
| The wrapping key itself | Every member would have the signing secret again, which 0.3.0 ended. |
| A random key, kept in the archive under the wrapping key | Members would get it from a query node, so a cold start would need one, or they would cache it, which is a file again. |
| **A key derived one way from the wrapping key, in its own file on every node** | An upgrade hands out one more file. It stays when a lost wrapping key is replaced, so a backup holds both. |

The key is the archive's identity, not the cluster's ID, since a restored cluster has a new ID and the same archive. The marker has a fingerprint of the key and a
checksum. Without the checksum, one flipped bit would make a cluster's own archive look like another's, and no node would start. A damaged marker is written again if
the probe's object opens under the key.

Each object has its own AES-GCM key from a random salt, so there is no limit on random nonces to keep count of. The name is authenticated, so entries cannot change places.
The chain's hashes are keyed. A plain hash of a short entry could be matched by guessing.

## Finding the last entry

| Option | Requests at 10 million entries | |
|---|---|---|
| List the folder | 10,000 | |
| Double the number until one is absent, then bisect | 48 | A deleted entry can pass for the end, and the next writer would fill the hole |
| An object that names the last | 1 | A second write for each entry, and it can be stale |
| **Names in three levels of a thousand** | 3 listings, and 3 looks at the marker | Finds the highest number whatever is missing below it |

An append first reads the entry before it. That is a second request, but without it an archive that went back would get a hole, and nobody would notice until a restore.
The hashes are in a header that is sealed apart, so this reads 16 KiB at most of an entry of any size.

## The bucket

- With no keys, `object_store` asks a cloud's metadata service. A forgotten variable would then show as a time-out, or use a role that nobody chose. It is refused, unless
  `AWS_METADATA_ENDPOINT` asks for it.
- Its retries last three minutes, and its 30 s limit would end a large upload. Here it retries three times, and the archive's own limits grow with the object.
- Its connections run on the runtime that makes the first call. A node's are pinned to the runtime of its heartbeats, so that a busy node can still record.
- It reports a missing bucket as a missing object, and a range of an empty object as an error. Both are told apart by the store's code.
- The probe creates one fixed name twice. A random name would need a delete, which leaves a version behind in a versioned bucket at every start.
- Its `aws` feature was expected to make the command line trust the system's authorities. It does not, because it brings its own version of the HTTP client. A test
  with `SSL_CERT_FILE` now holds that, for the day when the two versions become one.
