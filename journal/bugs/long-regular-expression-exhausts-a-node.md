# A long regular expression took a node past its memory

**Found by** a tester (a model), part "clients".

**Showed** A pattern of 4 MB, or 18 kB of counted repeats, took 647 MiB of 256.

**Cause.** Nothing bounded the compiled program.

**Fix.** Its size is estimated from the text and then from the parsed tree, with its groups and Unicode classes. That is bounded, and counts against the statement.

**Cost.** Each pattern is parsed once more. A very large one gets 1038.

**Test.** `TestShortStatementsThatMakeManyLongValues`.
`TestKillReachesAnotherNode` had a pattern of 1,000 groups, which is now refused at once. Its groups no longer capture.
