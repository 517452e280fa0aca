# Other formats and tables

## Problem

Everything was tuned on one table, as CSV. The aim was that no other input falls below a third of its rate per CPU-second.

## What was found

All of the benchmark's formats and shapes passed when first run ([figures](../docs/performance-shapes.md)). The guess had
been that long prefixes or one common value would hurt the radix sort. They don't, since it skips the bytes that tied keys share.

The worst gap was one that the benchmark cannot show, because its case-insensitive keys are ASCII. Any other character went
through normalisation and several table searches each time. Its codes are now remembered (`6a5017a`). `BenchmarkCollatedKey`,
ns for a key of 20 characters, three runs:

| | Before | After |
|---|---|---|
| Cyrillic | 2,140 to 2,312 | 236 to 314 |
| Japanese | 2,329 to 2,955 | 253 to 287 |

A row's key is made again to verify it, so one such index had cost more than the rest of the import.

Tasks were sized by stored bytes, so a task of gzip files held three times the rows of one of plain files. A file now weighs
four times its size if it is compressed, and three times if it is Parquet (`45fc432`). Reading each file's real size would cost
a request for each file.

## Not solved

One huge gzip file costs the same CPU as many small ones, but a single core inflates, parses and encodes it. Inflating on a
second core could save at most the half of that time which inflating takes. It was not built.
