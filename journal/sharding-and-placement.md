# Sharding and placement

## Hash shards

Nightly files bring rising ids. With ranges, as in TiDB and CockroachDB, they all fall into the last one, so a load must
sample its input, split and scatter before it can start. With a fixed number of hash shards, each worker knows every row's shard
from the start, and the bound on output files is known at planning. The price is that a range query asks every node, and
that the count cannot change. Ranges were not built.

## Groups

Every import needs every shard. So the question is how often two failed nodes share a shard, which then has no majority.
Counted over all pairs, with eight shards a node and four nodes a machine, at f43b745:

| Placement | Nodes | Distinct groups | Pairs that share a shard | Replicas a node, most less least |
|---|---|---|---|---|
| Three nodes at random, one draw | 400 | 3,200 | 11.4% | 29 |
| Fixed groups | 400 | 155 | 0.53% | 2 |
| Three nodes at random, one draw | 1,000 | 8,000 | 4.7% | 31 |
| Fixed groups | 1,000 | 355 | 0.20% | 2 |

## Keeping groups while the fleet changes

400 and 1,000 are not multiples of three, and nodes come and go. Forming the groups again after each change was the first
idea, and was dropped on paper: when one node is lost its two partners move as well, so a shard that is already short of a
replica copies two, onto the same few nodes.

`placement.Plan` instead makes single moves, from the targets alone. A lost node's replicas go to the emptiest nodes, one each,
which is the quickest rebuild and makes up to 24 new groups. Balancing takes from the fullest node, and breaks ties towards a group that
exists and away from one that is rare. Nothing else remembers the groups, yet:

| Change | Replicas copied | Groups after |
|---|---|---|
| One node of 99 stays away | 24, the least possible | |
| It returns | 24 | exactly the old ones |
| Three nodes are added to 30 | 72, the least possible | 11, the least possible |
| 3 nodes grow to 400 at once, with 3,200 shards | 9,528, the least possible | 398, against 155 for a new cluster |

The nodes that are left over in the first map are treated as added ones, so there is one mechanism. The first map for 1,000
nodes takes 43 ms, and a plan with nothing to do 7 ms.

## A wrong guess

The test first asked for replica counts within one of each other. With four nodes a machine they end within two: the
last move can be ruled out because the taker shares a machine with another member of each shard on offer. A chain of two moves would
settle it. For one replica in 24 it was not built.
