# Waiting jobs are charged as if they worked

**Found by** a checker (a model), with seed 117 of `test/promises` on 96 shards.

**Showed.** Beside faults and twenty clients with small batches, migrations and an UPDATE of small tables had no answer after two minutes.

**Cause.** While a node serves statements, its bulk goroutines pay for the time between their pauses. That went by the clock, so a wait for a leader, for a pull or for memory cost up to 25 ms too. A batch has several such waits on each shard, and a node with two threads could pay for 40 a second. Those in debt slept while they held the node's working memory, and those who waited for it were charged in turn.

We first suspected the rate limit, and the order of migrations. Stacks, taken every two seconds, showed the workers asleep in `yield.giveWay` more often than anywhere else.

**Fix.** All charges together cannot pass the processor time that the process has used. That alone was not enough, since the logs of many shards can fill a core. So a worker also leaves out its waits for memory, the rate limit, a shard and the catalog.

**Cost.** A system call for each stretch of 2 ms or more, beside statements. Jobs that often wait now get the share of the cores that they were meant to have, and so leave less to statements. That was not timed. Other waits are still charged where other work alone fills that share.

**Test.** `TestWaitingIsNotChargedAsWork` and `TestAKnownWaitIsFreeHoweverBusyTheProcessIs`.

**Still open.** This and [the UPDATE's reads](update-reads-each-generated-unique-key-alone.md) do not make the seed pass every time. With some or all of these fixes it passed two runs of five, on 21 cores at load averages of 45 to 280. In the others, migrations of one table were still late behind each other.
