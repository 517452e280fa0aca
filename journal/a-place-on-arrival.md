# A place on arrival

## The problem

"The later import wins" goes by when statements were sent, but a write got its place only when it began to run. Testers' scripts put a busy node, a pause and a command's repeat in between, and each time a removal took a confirmed batch that was sent after it.

## Options

None was timed.

| Delay | Option | Outcome |
|---|---|---|
| A busy node's line | Take a timestamp before waiting | Chosen for writes, and for `on_duplicate = 'replace'`, which may enter the queue's past as a batch does. |
| | The same for `replace_where` | Not built. Later imports have looked for earlier removals already. It skips the node's line instead. |
| A pause or a cut | Refuse every write whose timestamp is late | Not built. Each election would fail all waiting UPDATEs. |
| | Refuse it only at a row that was imported meanwhile | Chosen for transactions. A job or a correction goes by the whole table. |
| A command's repeat | Let the client name its first place | Not built, for the same reason as `replace_where`. |
| | Refuse the repeat if the table has had an import since the first try | Chosen. |

## Wrong guesses

I first counted from when the node read the statement. A paused node reads it only when it wakes, by which time it has heard of the later batch too. The kernel knows when the bytes came, and the node remembers when it heard of each revision.

The first limit was half a second. A crowded machine can take that long for a timestamp, and would then refuse an expiry beside a feed. It is one second.

A forgotten job first gave an error of the kind "unavailable". The simulation showed that rewrites go by "not found" for their passes, so only the code that clients see has changed.
