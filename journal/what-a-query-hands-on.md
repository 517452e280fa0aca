# What a query hands on

## The problem

A table that a query had rebuilt knew no files. [The first remedy](files-and-names.md#a-table-that-takes-a-name) guessed from the order of RENAMEs that a table was a rebuild, and then doubted every file.
Testers, which are models, found eleven rebuilds and renumberings that the guess missed, and two everyday pipelines that it refused. Some pairs have the very same RENAMEs and need opposite answers.
Two facts were missing: what the query had read, and which files that table had.

## Options

Only the last was built (`04933c38`).

| Option | Why not, or why |
|---|---|
| A name remembers that it had files, and any row from a query is in doubt | It refuses each staging table that gets a few rows from a query and then its file. |
| Record what the query read, and doubt every file | It still refuses "the old rows and a new file", and a pipeline's new files after a rebuild. |
| Copy the ledger in the query | A statement would do a job's work, and every rollup would get a ledger. |
| Look each file up in the source's ledger | A read for each file for good, and the source is soon dropped. |
| **The target notes its sources. Its first import under one of their names copies their ledgers.** | Chosen. A dropped source is read from the past, which is kept for a day. After that the old doubt remains. |

The note is in the table's record, which every node has, so a repeated query makes no call. It is written again only for another source, or if the source of an heir has loaded more.

The inherited files vouch for nothing, since a query may have a WHERE or a LIMIT. So a standing `skip_loaded` still needs one `mark_loaded`.
If the planner shows that the keys came as they were, the files are compared by first keys. Otherwise a rebuilt table would refuse each deleted night and each standing upsert.

## What it costs

One node, a table with no key and 20,000 files of five rows, one run on an overloaded machine:

| | Seconds |
|---|--:|
| Loading the files | 1.48 |
| A copy by FROM TABLE, for comparison | 1.11 |
| The first import of a new file after a rebuild | 1.06 |
| The second and the third | 0.03 |

A table with no such source does nothing more for a file or a row. The first query from a source makes one write to the catalog.
Jobs that begin together each copy the ledger, which was not measured.

## Wrong guesses

- **The transaction's view has the notes.** It lacks those of the transaction's own earlier statements, so a renumbering through a spare table between BEGIN and COMMIT would have passed.
- **Files that a copy has only been promised need not be inherited.** They are the expired nights, and came back after a refill from that copy.
- **One more relation is free.** Any that has no keys made a repeated correction count all rows again. It now does so only if the correction adds a row.
- **`bulk/loaded` would shrink.** The guesses went from the catalog, but the package grew by about 200 lines.

## What is left

- A table with another name inherits nothing. Otherwise each target of a staging table would lose its donors' ledgers nightly, and be in doubt.
- Later testers found [five more ways to lose a donor](bugs/table-forgets-its-donors.md). To doubt by default would end that kind, but is the first option above, and refuses staging tables.
