# What a file is, and what a name hands on

Testers, which are models, doubled or omitted rows in about thirty ways with no fault. The ledger's design held. Its inputs were wrong, and some facts never reached it. Nothing here was timed.

## What identifies a file

A row's hash was a sum over the fields that the table takes, so a migration changed it.

| Option | Why not, or why |
|---|---|
| Hash only the file's own fields | The samples of 0.8.0 would cease to match wherever a table leaves a field out, and so would an edition whose unused field has changed. |
| A digest for each column | Many files begin with the line numbers 1 to 4, and a digest keeps only 16 marks. |
| Call samples from before a migration unknown | Every daily `today.csv` would be refused after ADD COLUMN. |
| **Both, for the ends of a text** | Chosen. The two are equal if the table takes all of a header's fields, and then cost nothing. |

An edition under another name is found by its last four rows, and by its six least. One least row will not do: hashes have 32 bits, and the least of a million rows is one of a few thousand. Nights that draw on a few kinds of row have the same least rows, so those count only if none of them recurs.

The Reading could not simply be replaced. A name keeps 16 marks and joins the older ones, and two Readings join to none. So a standing upsert would have been refused 16 nights after the upgrade. A job therefore restates the marks that it meets.

## A table that takes a name

| Option | Why not, or why |
|---|---|
| Copy the ledger at RENAME | A statement would do a job's work, and a table that was refreshed from files would inherit files that it lacks. |
| Open a Gap at every such RENAME | It stops each feed with no key after each nightly swap. |
| Scan for rows of queries at RENAME | One node would read the table, and it misses a table that is filled after it has the name. |
| **A Gap that only rows of queries keep open** | Chosen. The next import checks it as any doubt, on all nodes, and ends it if there are none. |

[A record of what queries read](what-a-query-hands-on.md) has since replaced that Gap.

Wrong guesses:

- That any name which is given up hands on a doubt. A pipeline that fills `t_new` from `t` and a new file, and swaps, was then refused every night. A table that takes another's place leaves no vacancy.
- That only a restored table with the same identity is safe. The model test undropped a truncated table and swapped it in, and was refused for queries that were older than its rival. Only those since its return count now.

## What is left

The conversion of older records was not rewritten, and the package has grown instead of shrinking. Tables that 0.8.0 has converted keep what it stored, so the doubts were mended where files are judged.
