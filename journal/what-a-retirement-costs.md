# What a retirement costs when there are many

## The problem

[The check of the promises](promises-beside-ticks.md#after-expiry-by-heads) had DELETE jobs of 136 to 301 s. The same seed failed again on eight busy cores, with only the cluster `remembering`, and I profiled its nodes meanwhile.

The suspect was the scan for each stretch, and that was the smaller part. Counting by heads took 32% of all the nodes' time, and 21 of those 32 went to turning ranks into keys.
Each count did that for **every range of every retirement, for each run**, whatever its own span. In that table the batches' ids alternate, so a DELETE had up to 64 stretches and 16,384 ranges, and each shard counted each stretch three times.
A shard had about 1,400 rows to lose. The hook makes that likelier, but a user's DELETE can reach both bounds without it.

## The changes (`e7b7cb6b`)

The rule for all of them is that no step may cost more than reading the shard's rows would.

| Change | What it bounds |
|---|---|
| A count takes only the ranges in its span, by binary search | Stretches times ranges |
| A run with under 32 rows for each range is read, and not counted around them | Ranges times runs times retirements |
| Stretches with under 4,096 rows between them share a scan. The witness shard measures the gaps. | A page of each lane for each stretch, four times |
| A task passes over one range for each 4,096 rows that go. CHECK TABLE reads on through small gaps. | The same, for their 64 parts |
| A retirement has no more ranges than a shard has rows that go, but may have 64 | What every replica stores for every index |

They were not measured one by one. These are thousands of allocations in `TestRemovalsOfScatteredRowsCostWhatTheirTableDoes`, which has four loads of 30,000 alternating ids on 12 shards:

| | `4b572a34`, one run | After, nine runs |
|---|--:|--:|
| The first DELETE | 739 | 98 to 105 |
| The second | 2,235 | 320 to 333 |
| The third | 4,658 | 468 to 481 |
| CHECK TABLE | 736 | 245 to 255 |

Closing the small gaps by their width in ranks was not built: two stretches at the ends of a table can be near in rank and far apart in rows. Nor was one cursor for many spans, which would have changed every bulk reader.

Reading that code also showed a false alarm. `replace_where` with `on_duplicate = 'replace'` failed verification if it replaced a row that lay in a stretch and did not meet the condition, since that row was counted as a match.

## Many nights of them (`2f59b795`)

A retirement is forgotten at its purge, so under the default retention of a day the 2,500th night has one or two. But a long retention keeps them all, and so does a frequent DELETE.
Every read then tried each run against each retirement, to leave out those that had ended. It now tries none for a run beyond their hull, and begins beside the last one that matched.

These are one shard's CPU times, in one run each on a busy machine, with 30 live nights of 200 rows.

| Retirements kept | A read by key, µs | After | A scan of all, µs | After |
|--:|--:|--:|--:|--:|
| 1 | 7 | 10 | 281 | 322 |
| 30 | 36 | 11 | 599 | 345 |
| 90 | 113 | 25 | 557 | 500 |
| 500 | 1,029 | 52 | 1,596 | 658 |
| 2,500 | 19,016 | 265 | 16,745 | 1,163 |

It is linear now, and not constant. A run that is only partly retired still tries them all. Remembering the answer in each run would end both, but runs are shared and never change.

## CHECK TABLE after the safe point (`6d63b23a`)

It judged retired rows by reading the table as their job had, and said OK in silence once that was too old. Between then and the purge it trusted the retirement.

| Option | Verdict |
|---|---|
| A row or a warning that says so | It would appear after every night's expiry, and programs look for one row of OK. |
| Scan with and without the retirement, and subtract | The newer rows need the present definition, which may have lost the condition's columns. |
| **Visit the entries that a retirement hides** | Chosen. A purge begins only when all earlier garbage is gone, so each is the row that the job saw. The shard's model now requires that after every step. |

The retirement keeps the table's definition beside its condition, since the catalog forgets that first. After the purge there is no retirement left to trust, and the rows are gone as any deleted ones are.

## "Verification failed" beside a unique build (`9ac9c2c5`)

It was benign. Two stored rows may share a value of a unique index that is being built, so their deletions share a key. The job gave way to the build, as it should, but each try logged damage first. The error now names the index's state.

## Why 400 machines took 8 s (`b9e2bc28`)

I expected rounds or all-to-all messages that grow with the fleet. The logs of `fc5a61a0` show three rounds of one call a node, and no pulls at all. What grows is the chance of one slow machine, which was node 400.

| | s | Seen |
|---|--:|---|
| Before the job | 1.3 | Not in the timeline. A trace of calls shows a transaction's scans, two samples, and asking **every** node for its free disk. |
| The claim and the witness | 0.7 | The elected meta was slow. |
| Screening | 3.0 | Only node 400 and its partners worked after the first second. A second attempt began after 1.7 s, and took 1.3 more, probably for a leader on that node. |
| Tasks | 1.4 | 90% of the nodes had finished after 0.5 s. The rest was node 400. |
| Prepares | 1.4 | 90% had finished after 0.25 s. Node 400's were repeated after 1.2 s, and then took 0.2. |
| The end | 0.25 | |

So each round waited the scheduler's usual second before it tried another replica.

- Once a twentieth of a brief round's units are left, those older than 250 ms are now repeated. That costs at most 5% more units, and only when the fleet is idle. In the scheduler's test of 400 nodes, a round beside one slow node ends within 0.45 s.
- Above 16 nodes, a statement asks only the holders of its own node's shards for room. A job that then finds none still falls back to the transaction.

24 virtual nodes, 20 ms apart, had one that heard the coordinator 1.4 s late. The expiry took 3.9, 3.9 and 9.0 s before. It now took 1.3 to 1.6 s in 23 of 29 runs, and 4.5 to 7.3 s in the others.
In the two of those that I traced, the slow node shared the gateway's shards, so both samples and the question about room waited for it. With no slow node it had taken 0.77 s, or 38 round trips.

No fleet ran this for this entry. From the table I expect about 3 s, so the goal of 2 is probably still missed. These are left:

- The coordinator's core needs 0.3 to 0.5 s to send each round's 400 calls. Relays cannot carry lists.
- Each node asks the elected meta three times before it screens. A view from its own watch would do, but that changes how a job that has ended is fenced.
- The transaction that is tried first scans every shard, for nothing.
- A repeat still waits if the slow node leads its shard, and nothing repeats the witness early.
