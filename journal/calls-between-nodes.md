# Calls between nodes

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
