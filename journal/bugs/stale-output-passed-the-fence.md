# Output that was read ahead survived a new index

An import of over 500 files reads them before it claims its table, and keeps that output if the recipe's `Encoding` is the same afterwards. `Encoding` was a list of what tasks depend on. When tasks began to measure the keys of non-unique indexes, nobody added those to the list, so an import that raced CREATE INDEX stored a key of 20 kB.

The list also lacked the table's collation, the options, the clock, the condition and the first generated id of a draft.

`Encoding` now hashes the whole recipe, and lists only what it leaves out. A forgotten field then costs a second reading, and not a wrong row. The price is that a non-unique index makes a waiting import read its files again. It does so while the index is still being built.

Checking the keys in the builder was the other way. It would have mended this one case, and could not have named the file and line, or skipped the row under `max_bad_rows`.
