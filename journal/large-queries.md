# Large queries on all nodes

## Problem

A night loaded in seconds, and then could not be billed. A grouping that did not fit scanned its table once for each of 8, 64 or more parts.
Joins, windows and every function outside a list of 20 ran on one goroutine of the client's node, at about 2 µs a row.
Of 15 billing queries on 40 million rows, six did not end or failed.

## Design

| Question | Chosen | Weighed, and not built |
|---|---|---|
| How stages meet | One after another, through buckets that a node holds in memory or in a file | Pipelines between nodes. They overlap more, but need flow control and reserved memory, and choose a join before its sizes are known. |
| How rows meet | By hash, into tables of a bucket each | The import's segments and sorter. They are laid out for an index's entries by shard, and a grouping needs no order. Sorts do use that sorter's spills and merge. |
| Memory | Ask without waiting, and spill on a refusal | Reserving on all nodes first. A hundred small queries would each hold a large share. |
| When to distribute | Begin on the gateway, count its cost, and hand over before the first row | Deciding from sizes alone. Nothing tells what a condition keeps, and every small join would pay for asking. |
| Join order | The largest table is only scanned. The others are reduced first, along unique keys, and ordered by what they kept. | A search by estimated costs, for which there are no statistics |
| How a function travels | By its name or its SQL. The gateway first remakes it, and compares names, types and collations. | Binding the statement's text again on each node, which needs the whole session there |
| Vectors | The import's kernels, with loops for whole batches of exact numbers | A second set of typed operators |
| What the nodes cannot do | The gateway's operators run that clause and the later ones | |
| Who frees an output | The gateway's call stays open while it is wanted | Leases, or a call to clean up, which a dead gateway never makes |

## Results

Seconds, with three nodes of 2 GiB on eight cores that other work shared, at a load of 70 to 170. All answers agreed with PostgreSQL's.
The first step was measured just before bec7f770. A query under 2 s counts with the least of three tries, but in the first column.

| Query | 10 million rows: 69cd8785 | First step | 40 million: 3a5de54b | 709a5b27 | PostgreSQL |
|---|--:|--:|--:|--:|--:|
| night_totals | 5.12 | 0.66 | 0.88, 0.72 | 1.00, 0.76 | 10.60 |
| invoices_per_customer | 7.71 | 0.91 | 2.57, 1.84 | 2.35, 2.18 | 13.24 |
| top_customers | 5.41 | 0.23 | 0.83, 2.33 | 0.98, 0.71 | 7.94 |
| vat_rounded_per_line | 5.60 | 0.12 | 0.59, 0.65 | 0.55, 0.49 | 1.67 |
| duplicate_tracking | 26.63 | 0.37 | 3.07, 5.50 | 2.94, 2.68 | 9.70 |
| duplicate_invoice_ref | 29.61 | 0.37 | 3.21, 2.84 | 2.99, 2.19 | 56.13 |
| distinct_invoices | 25.97 | 0.37 | 2.98, 3.23 | 2.80, 2.24 | 21.75 |
| customers_per_origin | 25.08 | 0.41 | 1.28, 4.04 | 1.60, 1.45 | 25.16 |
| revenue_by_region | 5.70 | 0.33 | 0.62, 1.69 | 0.80, 0.65 | 2.96 |
| revenue_by_segment | 19.93 | 0.53 | 1.59, 2.09 | 2.53, 1.86 | 6.34 |
| short_payments | 9.55 | 0.47 | 0.80, 0.76 | 1.08, 1.02 | 5.50 |
| latest_per_customer | 1038 | 0.60 | 1.72, 2.20 | 2.93, 2.24 | 7.42 |
| top_charges | 0.31 | 0.15 | 0.40, 0.94 | 0.62, 0.43 | 1.39 |
| one_day | 0.30 | 0.17 | 0.58, 1.13 | 0.56, 0.50 | 1.24 |
| customer_statement | 0.12 | 0.11 | 0.33, 0.48 | 0.24, 0.22 | 0.05 |

By geometric mean the four runs were 4.6, 3.2, 4.1, 4.9 times as fast as PostgreSQL. The noise is larger than most later changes, and only these were seen by themselves:

| Change | Before | After |
|---|---|---|
| A table's size from its runs, where a read through an index had tried to count the table (32efe849) | customer_statement 0.33, 0.48 | 0.22, 0.24 |
| Asking other nodes ahead only for small answers, and waiting for the collector (709a5b27) | 100 groupings at once: 259 MiB on a node of 256 | 223 to 228 |

TPC-H at scale factor 1 took 4.6 and 5.1 s, against PostgreSQL's 12.6. Q21 was the worst, at twice PostgreSQL's time: it exchanges `lineitem` twice to check 76,000 rows.
The search for duplicates on 256 MiB nodes took 6.2 to 6.6 CPU-s for 12 million rows, and 40 for 120 million. The table had two columns, and nearly every row was spilled twice. 400 million were not run.

## Answers

40,000 generated statements with stages forced, half of them with everything spilled, agreed with naive plans on the first step, and 22,000 more on later ones.
150,000 seeded expressions gave the row evaluator's values. The 2% of them that do not travel were mostly CAST AS TIME, or BETWEEN with a bound that is no date.

Against MySQL 8.4.2, 9 of 50,000 statements differed: 4 of 10,000 with ordinary plans, 3 of 25,000 with stages forced, and 2 of 15,000 with everything spilled.
69cd8785 differs on the same nine. In each of them [MySQL contradicts itself](mysql-contradicts-itself.md#nine-from-the-large-queries), and Bulkhead's answer is right.

## Wrong guesses

- That a table which the plan scans whole makes its query large. A filter may leave five rows, whose lookups beat a scan of every other table. The planner's guess at the filter now counts.
- That only reading costs. Two small tables took 31 s to pair in a test, and never counted as large. Tries in a hash table now count too, and so does running out of memory.
- That a result may wait in the nodes' memory. Its statement could then be refused for memory that it held itself. Results over 64 KiB go to the disk.
- That splitting always helps. A customer with 5% of the rows stays in one bucket, so such a key is joined in parts.

## Left

- A read of 10,000 rows through an index takes 0.13 to 0.18 s, about three times PostgreSQL's time, against a goal of twice. It took 0.22 s before 4dc59b9c, and 0.16 to 0.20 s in turn without the larger batches of b1651d93. The client's start is 0.06 s of each. An entry lies on its row's shard, so the nodes could fetch the rows themselves.
- A small side could filter the scan of a large one before it is exchanged. Tables with the same key could be joined shard by shard.
- A later stage uses at most 256 nodes. Nothing has been timed on more than three.
- A spilled output is read in pieces of about 2 KiB on the smallest nodes. Those runs had them in the page cache, and a cold disk would be much slower.
- An expression that fails makes the gateway read all the rows again, only to meet the error.
- A join that streams its rows stays on the gateway once it has sent one. So does one whose first table an index narrows, however wide the range.
- A running total over a whole table is one partition, and still gets 1038 if that does not fit.
