# Several imports into one table

## The problem

One job held a table from its claim to its publication, so a batch of 100 rows waited for a whole night or expiry.
Readers see a table's loads up to one version, so loads must be published in the order of their versions. A night that began first ends last.

## The designs

| | An exclusive turn at the end | The version comes from the publication (chosen) |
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

## What stays exclusive

Corrections and copies read rows at their version, and `replace_where` both removes and adds rows. It could then wait for a batch's key while that batch waited for its condition, and neither could be passed.

## Writers

A commit used to be refused if any load had been published since its snapshot. The simulation noticed the loss of that check only because its model stated the same rule.
With both taken out it finds nothing: a prewrite already meets every key that it shares with a load. One thing had to be added. A READ COMMITTED
transaction now sends each write with the last load of its own statement's snapshot, where it used to be refused.
