# A name keeps its doubt

## The problem

After [the ledger](a-ledger-of-files.md), four ways to double rows were left. In each, a check that knew nothing answered "new". Each had a failing test before its fix,
in `test/sources/editions_test.go` and `test/upgrade/editions_test.go`, but for the renumbering before 0.7.0.

## A loaded name with other rows

| Option | Verdict |
|---|---|
| Look for the old sample among all rows of the new file | Finds a file inside another, but not one shared row. Not built. |
| Compare all rows with the table's | An UPDATE since hides a row, and a daily feed would scan all its earlier days. Not built. |
| Keep a hash of every row | Eight bytes a row, for every file, since nobody knows which name will come again. Not built. |
| **Refuse, and add `reused_names`** | Chosen. |

The first three share a flaw that no knowledge mends. An export that is run again with a wrong column corrected differs in every row, just as the next day's does.
With no key, only its sender knows which it is. The earlier objection to refusing was that `reload` would end a feed's guard. The new option keeps it: a repeated or grown file is still refused.
The price is an upgrade step for a feed that overwrites one name, into a table where no unique key comes from the file.

## Folders

Two files with one content were other rows whenever their folders' values differed, and "none" counted as a value. Now they are only if one column got different values in both.
Each file in a folder marks its bare content with hashes of those columns and values. That replaced a lookup for each file under SET, and the aliases for each count of folders.

## Files from before 0.8.0

An old record has a hash of a file's name, size and ETag together, so nothing in it survives a change of the file. The job's pattern does, while the history has the job.
A file is now in doubt if it begins as such a pattern does, until `skip_loaded` has met every old file unchanged. Dated folders and standing imports so go on with no step.
A file's record now has its URL, so that a staging table cannot hide the name.

A job's options go when it ends, so a manifest is told by its name or by its count of files. A manifest of one file that is itself named like a CSV file would be taken for that file.

## Renumberings and second loads before 0.7.0

Both still held, and the second was wider than listed: nothing read 0.7.0's own notes of repeated loads, so UNDO doubled the rows of any old removal whose file had come again before the upgrade.
Such an UNDO now asks for `reload`. And in a table that is older than 0.7.0, or has copied one, an old mark's reading and range of keys no longer prove anything.

One case is beyond knowledge. A table that a release before 0.7.0 restored has no record of its original, so the rows that INSERTs made in that are simply other rows.
