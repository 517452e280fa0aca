# A long statement on a paused node took a later import's rows

**Found by** a tester (a model), which tried to break [the fix of a needless refusal](long-correction-is-refused-after-a-stall.md), on real processes.

**Showed.** A DELETE of 200 KB was sent to a paused node, and an import to another node 0.4 s later. The DELETE took the import's row. One of 70 KB did not.

**Cause.** The last segment dated the command. But the socket was full, so that segment came only once the node had woken.

**Fix.** Before it reads a command of over 16 KiB, the gateway asks whether the process has just stood still. If so, and more segments come, the command is in doubt from the start of the stall.

**Cost.** One more system call for such a command. It is refused at a row that was imported during the stall, even if that import was sent first.

**Test.** `TestARequestWhoseEndHasWaitedForRoomIsInDoubtFromTheStall`.
