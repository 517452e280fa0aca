# Calls between members

## Problem

The same pairs of nodes exchange Raft messages that a statement waits for, and gigabytes of staged files. A paused peer
must be noticed in seconds, though a healthy call can take minutes. With 1,000 nodes, idle connections must cost nothing.

## Options

Only the last was built. The others were set aside from their documented behaviour, not from measurements.

| Option | Why not |
|---|---|
| gRPC | One connection per pair has one writer, so all of a pair's TLS runs on one core and a Raft message queues behind file data. Its client pings at most every 10 s. |
| HTTP/2 | The same single connection. Pings would run on idle connections too. |
| dRPC | A connection per call, as wanted, but no heartbeat, and more copies of bulk data. |
| `net/http`, HTTP/1.1 | Chosen. |

## The choice

Each call in flight has a pooled connection of its own. A handler that has not begun to answer sends `102 Processing` once
a second, so five seconds of silence mean that the peer is gone, whatever the call. Nothing is sent on an idle connection.
An error keeps its kind in a header, or in a trailer once a stream has begun, so a cut stream never reads as a short one.

`go test -bench . ./internal/base/wire` at fa85420, on a busy machine: 0.2 ms for a call, and 1.2 GB/s for one upload.

## What it cost

- A connection per concurrent call means more handshakes. They dominated the first 400-node run: see [shuffle.md](shuffle.md).
- A handler that refused an upload before reading it left the rest of the body on a connection that went back into the pool,
  and `net/http` panicked on its next use. Such an answer now closes the connection.
