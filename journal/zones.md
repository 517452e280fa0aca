# What nodes share, and what fails together

**Problem.** `--machine` answered two questions. With a zone as its value, as the manual suggested, 133 like disks counted as one and a
399-node night was refused. Each node also got a 133rd of its cores, and the cluster 798 shards in place of 3,192. Five places worked out
sharing for themselves: two used the label and the address, and three the label alone.

**Choice** (`d735abf4`). `placement.Node.Host` is the one answer to what is shared, and no label enters it.

| A computer is known by | Why not alone |
|---|---|
| Its host name | Images and containers repeat it. |
| The kernel's boot id | Virtual machines that are cloned from a running snapshot share it. |
| The host part of the advertised address | Computers behind one proxy share it. |
| The boot id and the address together (chosen) | Two containers of one computer, each with its own address, count as two. |

The options were weighed on paper. The two mistakes are not alike: taking separate computers for one refuses the night, while
the reverse only makes the check for room lenient, and a full disk still fails the import cleanly. So the rule errs towards "separate".
Nodes that are pinned to different processors of one computer don't divide their cores either.

**Placement** ranks a shard's replicas by their zones, and then by their machines. The first design took "no zone" for one more zone.
The first node of a fleet to restart with `--zone` would then have been given a replica of every shard. The second ignored zones while any node
lacked one, so one forgotten flag on a new node would have put two replicas into a zone. Now zones are ignored only while a node without one
holds replicas, and a new node without one gets none.

**Measured.** `zone-label-throttles-imports` holds (one run, on a busy machine). The refusal on 399 machines is covered by a unit test of 30
hosts, and has not been run again on a fleet.

A lost zone's rebuild, and disks of unequal size, are in [repair-and-growth.md](repair-and-growth.md). A zone that is far smaller than the others still gets a replica of every shard.
