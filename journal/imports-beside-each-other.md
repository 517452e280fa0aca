# Several imports into one table

## The problem

One job held a table from its claim to its publication, so a batch of 100 rows waited for a whole night or expiry.
Readers see a table's loads up to one version, so loads must be published in the order of their versions. A night that began first ends last.

## The designs

| | An exclusive turn at the end | The version comes from the publication (chosen, ee7eb2b2) |
|---|---|---|
| A job ends with | A claim, a second prepare on every shard, a second check of keys, the record of its files, and the publication | One catalog write |
| The others wait for | All of that. On an old table the night's check alone takes seconds, and a slow shard or a lost coordinator holds up every batch. | Nothing, unless they want the same key or file |
| A shard has prepared | One load of a table | Up to 16, which it links in any order |
| A reader must know | The last load | Also which jobs that one overtook |

The first design was the plan, and was reasoned about but not built. Five turns a second leave 200 ms for each, which a round over 3,200 shards would not meet.

Three smaller choices followed.

- **The version is the revision after the write's snapshot.** A write cannot know its own revision. To read it off the table's record, as a claim does off the job's, would
  leave a placeholder in a record that many writes copy. Instead the commit depends on every key by which the table's other jobs take versions.
- **The snapshot names the overtaken jobs.** Otherwise each node would ask the catalog about the night after every batch, on the path of a read.
- **A rival that is already waiting is passed, and not restarted.** Wait-die would have run a night again for one key. The catalog has the graph of waits, and
  a job that has waited checks all its keys and files again, so the one that would close a circle can simply go first.

A DELETE need not wait for the imports under way. An import that is published after the DELETE's claim must show that it has held its rows against the condition.
The other way, to apply the condition while encoding, would have made the DELETE wait for the night, and the batches for the DELETE.

A job with `on_duplicate` shares too (329e8067). It settles with its rivals while it has only a draft, and begins again if it must wait after it has read the stored rows.
The simulation found that its successor after a takeover met a rival's row first, and failed with 1062. So a new coordinator now ends the old one's wait before it goes on.

## What stays exclusive

A copy inherits its source's history, and was left as it is. `replace_where` both removes and adds rows. It could then wait for a batch's key while that batch waited for its condition, and neither could be passed.

## Writers

A commit used to be refused if any load had been published since its snapshot. The simulation noticed the loss of that check only because its model stated the same rule.
With both taken out it finds nothing: a prewrite already meets every key that it shares with a load. One thing had to be added. A READ COMMITTED
transaction now sends each write with the last load of its own statement's snapshot, where it used to be refused.

## Small batches

Sharing alone made things worse on eight busy cores: in one season a night of 2 million rows took 67 s, and inserts waited for up to 53 s. A profile showed that every prewrite opened
the files of every prepared batch, and that each link created and synced five files inside the shard's apply loop.

| Design | Outcome |
|---|---|
| Load all waiting batches as one | Not built. At five a second there is seldom a second to join, and a failure would have to be taken out of files that are already sorted. |
| Commit a batch as a transaction | Not built, but timed as an INSERT of the same rows, which leaves out the job, the label and the record of files. It is cheaper below about 2,000 rows. Its rows stay unpacked, at three times the size, and UNDO could not find them by a version. |
| **Send the files inside the prepare (329e8067)** | No file is created or synced, rows stay packed, and there is one protocol. A sorted list of hashes keeps writes from opening them. Shards that get no row are left alone. |

Figures are CPU milliseconds of three nodes and a meta for one labelled batch into a table with one unique index, with the upkeep of the next 1.5 s. Each is one run of ten batches (two on 3,200 shards),
at a load average of 100 to 190, so only large differences mean anything.

| Shards | Rows | 0.5.0 | Shared, with files | Inline | An INSERT |
|--:|--:|--:|--:|--:|--:|
| 12 | 100 | 273 | 353 | 223 | 53 |
| 12 | 2,000 | 293 | 399 | 226 | 210 |
| 12 | 100,000 | 419 | 838 | 587 | |
| 3,200 | 100 | | | 3,040 | 800 |
| 3,200 | 2,000 | | | 11,160 | 10,400 |

The run of 0.5.0 on 3,200 shards did not end within 130 s. The figures there include about 800 ms for each second that the cluster idles.
So a batch costs by the shards that its rows reach, much as a transaction does, on top of about 170 ms that no one function explains. A large batch costs more than in 0.5.0, probably because merges now begin at once.

## What was left

[What a batch costs](what-a-batch-costs.md) takes these up.

- **The goal of 2 s for 99% of batches is not shown.** On 32 idle cores the season saturated at 16dc7cfc. On 24 one-core machines at 329e8067 the elected meta ran at 98%, and only 155 of 450 batches were published in five minutes.
  One cause was that every queued job ran its claim again at every change of any job. It now goes by its node's copy of the queue. That has not been timed on a fleet.
  A batch still makes about ten catalog writes, and each read of a transition is a call of its own. The next steps are to fetch a transition's keys in one call, and to leave out a small job's phase reports and its saved plan.
- One season ran on eight cores at a load average of 100, with the inline files (`--nights 6 --rows 2000000 --files 400 --batches 200 --reads 100 --writes 100`). The batches' 99th percentile was 0.2 s alone,
  1.1 s beside the night, 0.9 s beside its corrections and 12.9 s beside the expiry, which took 41 s. The cause of that was not found. It was stopped before the index was built.
- 50,000 batches were not run on a cluster.
- The cost of [the record of loaded files](is-it-already-loaded.md#what-it-costs) is still not flat. Each new mark is sought in the store four times by its prewrite. A key for each digest and job would need no such check.
