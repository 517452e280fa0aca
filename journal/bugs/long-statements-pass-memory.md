# Long statements take a node past its memory

**Found by** a tester (a model), as a lead without a script.

**Showed.** 100 statements of 5 MB at once took a 256 MiB node to 608 MiB. One statement of 5 MB of short values took it to 481 or 529.

**Cause.** A command was read whole before it waited for its memory. And a tree was counted as a third of the budget at most, whatever it took.

**Fix.** A command of 64 KiB or more waits before it is read. A client that takes 10 s over sending it keeps only the memory of its text.
A statement whose tokens would take more than the node has gets 1038 before it is parsed. The 100 statements now peak at 156 MiB, and all are answered.
Keeping a command's whole share while parameters were sent ahead was tried first: three quiet connections then held all of the budget.

**Cost.** On 256 MiB nodes a list of over about 240,000 values is refused, and on 1 GiB nodes one of 1.2 million. A tree still takes more than it reserves, so a large one beside a job can pass the limit.

**Test.** `TestLongStatementsWaitBeforeTheyAreRead`, `TestAStatementOfTooManyValuesIsRefusedUnparsed`.
