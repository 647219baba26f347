# Calls between nodes

*Partly reversed: [copy-cost](copy-cost.md) gave uploads threads of their own.*

Heartbeats, Raft and the tip share a port with uploads of up to 100 MB, and a heartbeat that is 2 s late fails a node.

HTTP/2 and gRPC put all calls to a peer on one TCP connection, where a small frame waits behind whatever the socket
buffers already hold. Avoiding that takes separate connections by class, and every caller has to pick the right class.
We chose one call per connection at a time, from a pool that grows on demand. Nothing can queue, and cancelling is
closing. It was chosen by reasoning; we did not build the HTTP/2 version to compare.

With that, HTTP had little left to give, and uploads needed something that it makes awkward: signs of life from the
receiver while the request is still being sent. So the protocol is a five-byte frame header and postcard, over rustls.

What it costs:

- A handshake whenever more calls overlap than before, and after each abandoned call.
- A pooled connection may be dead. A call that fails on one is sent once more on a new one, so a peer's restart is
  invisible, and a call may arrive twice. A time-out drops all idle connections to that peer, or a machine that lost power
  would cost one time-out for each.
- A reply is copied when it is encoded and again when it is decoded. Uploads bypass that, as they are two thirds of all
  bytes stored. An 8 MiB read costs 3.4 CPU-s per GB from another node and 0.6 locally, which is one more reason to send
  computation to the data.

Nodes are known by the cluster's authority and not by address: every certificate carries one fixed name that peers check,
beside the hosts that clients check. Certificates run from 1975 to 4096, because a clock jump must not partition the
cluster. The other side of that is that a stolen node key stays valid until the authority is rotated.

## Nothing can queue, except for a thread

That was wrong by half. Calls do not share a connection, but they share the async threads, of which a small node has two. A
transfer whose socket kept up did not yield, and while both threads were held, nobody polled the other sockets.

`cargo bench -p store` under `taskset -c`, on two cores of a busy machine, with two 25.6 MB puts always under way:

| A 4 KiB read from another node | p99 beside the puts | Runs |
|---|---|---|
| Before | 13 to 23 ms | 6 |
| Transfers yield every 128 KiB | 4.1 and 5.1 ms | 2 |
| And a cached read stays on its async thread | 1.5 to 2.7 ms | 4 |

The median of a tip write beside them went from 12 to 16 ms to 7 to 9 ms, but for one run at 26 ms. Its p99, 30 to 70 ms, did not improve.

A read may stay on the async thread only if it cannot wait for a disk, or a hung disk would stop the heartbeats. Linux can
promise that: `RESOLVE_CACHED` for the name and `RWF_NOWAIT` for the bytes. Anything else, a wrong hash included, takes the long
way. On an idle node that saves about a quarter of a remote read's 200 µs.

Threads of their own for uploads would have needed connections to move between runtimes. We built that [later](copy-cost.md).

## A preference that did nothing

We sorted X25519 first among the key exchanges, and never looked at the result. A rustls server ranks the groups by its own table,
so every handshake was sent back for a second round with P-384. A profile of look-ups on cold connections showed it. P-384 is now left
out, and a test asserts what a handshake agreed on.
