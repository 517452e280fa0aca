# The gateway has its own command loop

The protocol library logs a client in. Its first read after that runs `connection.serve`, which answers every command.

**Why.** A dozen bugs lay in the library's loop, out of reach of its hooks: a cursor's goroutine, parameters that arrive as text,
a reset's flags and its two replies, the count of placeholders. Three patches round it existed already: stand-ins for statements
that it could not parse, a byte counter, and a follower of its writes to add a late error.

**Options.**
- More patches on the byte stream. Each fault would need a packet rewritten on its way in or out.
- A fork. `go install` does not follow a `replace`.
- Taking the login too. The library's part of it works, and is the part that guards the door.

**Cursors.** Ignoring the request is allowed, and drivers then take all rows at once. But programs ask for a cursor because the rows don't
fit their memory, so the rows go to a file. Only past 8 open cursors is the request ignored.

**Parameters.** Spelling all values into the text would need no binding, but loses which constants were placeholders, and their type depends on that.
Only statements whose trees cannot hold one are spelled. A first try bound EXECUTE's variables as names, which the engine cannot build outside a query.

**Checked** by hand with MariaDB's JDBC driver, PHP's mysqli and PDO, npm's mysql2 and both `mysql` commands, on a build with the race detector.
