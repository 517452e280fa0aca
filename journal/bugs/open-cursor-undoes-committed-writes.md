# A cursor lost writes, hung, or ended the node

**Found by** a tester (a model), part "clients". Also `open-cursor-crashes-the-node`, `cursor-fetch-hangs`.

**Showed.** Closing a cursor undid its transaction's writes. Fetches hung, and a SET between two ended the process.

**Cause.** The library ran a cursor's statement on a goroutine of its own, beside later commands of the same session.

**Fix.** The statement ends before the cursor opens, and its rows wait in a file. See [the command loop](../command-loop.md).

**Cost.** The first row comes after the last is read, and the result takes room on the node's disk.

**Tests.** `TestCursorHasNoPartInLaterStatements`.
