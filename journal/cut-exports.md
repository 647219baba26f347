# Exports that fail midway

## The problem

A CSV export failed by breaking its chunked transfer off. A default nginx speaks HTTP/1.0 to its upstream, and there a reply
of unknown length ends by closing the connection, whole or not. So nginx passed on half of the rows, headed "certified", as
a complete reply, and the command exited 0. Even without a proxy the client never learnt the reason, the file that it had
written so far was valid CSV, and the query log had the request as answered.

## Options

| Option | Cut is noticed over HTTP/1.0 | Reason arrives | Cost |
|---|---|---|---|
| HTTP trailers | No | Not through nginx, nor in a browser | |
| A last row that says "complete" | Only by readers that look for it | | Every whole file gains a false row |
| A last line on failure only | Not if the node dies, and curl still exits 0 | Yes | |
| Refuse HTTP/1.0 | Yes | Yes | No export behind a default nginx |
| Write every file to disk, then send it with its length | Yes | Yes, as a status | No first byte until the query ends, and a limit on size |

Only a length tells an HTTP/1.0 client that a node died in mid-transfer. But ten minutes of export can be larger than a
store's free disk, and `| head` should not wait for it. These were weighed by reasoning, and only the choice was built.

## The choice

- Nothing is sent until 1 MiB is made. Most failures, and all small files, then need nothing special.
- Over HTTP/1.0 the file goes to disk first. The console asks for the same, because a browser discards a broken stream.
- Otherwise it streams, and a failure adds a last line before the transfer is broken off.

The line opens a quote and never closes it. That makes the file malformed for strict CSV readers, and no cell can imitate it:
the last quote of a whole file closes a cell, so a comma or a newline follows it. The command line writes the same line when
the connection breaks, since its output is usually redirected to a file that outlives the exit code.

## Details that mattered

- hyper drops what it has buffered when a body fails. So the error is held back until hyper has let go of the line's bytes,
  and for a second more, for clients that discard what they hold. What TLS still has is
  [flushed after the error](bugs/stalled-client-misses-why-export-failed.md). The query log has the reason in any case.
- hyper stops reading a body at its promised length, so the end of such a file is logged with its last part, not after it.
- A reply's body is not polled while its client reads nothing, so a time limit inside it never fires. A task sends the file.

## What it costs

Behind a default nginx, an export must now be made within its `proxy_read_timeout` of 60 s, and all such files on a node may
take 16 GiB. Both fail loudly, and `proxy_http_version 1.1` lifts both.
