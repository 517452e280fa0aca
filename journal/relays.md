# Gateways route, relays carry, and the loader orders

## The problem

The rush hour had [failed on two fleets](fleets-before-0.8.md). All rows of a table passed through its [loader](ticks.md), and late batches became jobs, which cost more.
Timelines from 96 one-core machines (466d64c3) gave the limits. A node's process gets about 0.4 of its core, and the tunnel and the hypervisor the rest. Such a node sends some 30 MB or 500 calls a second.
A rush hour is 20 MB of entries a second. Beside a night, a loader on 400 machines took up to 3.3 s to assemble one tick of a busy hour.

## Options

| Who carries the rows | Calls a second at rush hour, for N nodes | Outcome |
|---|---|---|
| The loader forwards what gateways have routed | 50 + 2N | Built first, and kept below 16 nodes. It needs 20 MB in and 20 out, which is more than one of those machines has. |
| Each gateway sends to each node | 50N + 2N | Not built. On 400 nodes the calls alone would take a batch most of a second. |
| √N relays | 50√N + 2N | Chosen. Each has 2 MB a second on 96 nodes, and the loader makes about 30 calls a tick. |
| The same, with the night's segments | | Not built. The entries compress 1.6 times with S2, and would about three times so. It is what the largest batches need next. |

A parcel that a gateway sends ahead is only a cache: a relay fetches what it lacks. So nobody need agree on who the relays are. A tester cut one link between a gateway and a relay, and every tick failed. The loader now stands in then too.

The ledger's transaction takes seven round trips to the staging's two, and several calls for each file. So up to √N nodes share it.

## Questions for a fleet

Do the batches of a rush hour pass when statements leave room? With the statements too, do fewer ticks and earlier refusals keep the cluster serving? Is the busy hour no worse than before?
All runs had 96 one-core nodes and a quarter of the statements, unless the row says otherwise. Each is one run, and only those after the first two share their machines.

| Rush hour | Batches with no job | Batches beside jobs | Night, corrections, expiry, s |
|---|---|---|---|
| 466d64c3, before | | Ticks of up to 15 s and more | 58; stopped |
| d54634c5, relays | Collapse | 6,306 of 9,000 failed, and so did 470,000 reads | 84, 223, 26 |
| 5a30b5aa, with a fifth of those statements | 99% in 2.2 to 2.7 s | About 35 a second taken; collapse beside the index | 37, 25, 14 |
| 4b94707e, shedding | 99% in 2.8 to 5.9 s | About 15 a second taken, and the rest refused | 60, 31, 4.5 |
| 5339901f, no keys at the loader, and 192 shards for 768 | 99% in 1.8 to 3.9 s | About 24 a second taken, 99% of those in 7 to 20 s | 68, 29, 13 |

The last three rows are from the audit logs, by ten seconds, and count no time before a refusal. None reached its sums. The last built its index in 106 s, and had not ended 150 s later, for a reason that was not looked into.

| Busy hour: the job's s, and the batches' median and 99% | No job | The night | Corrections | The expiry | The index |
|---|---|---|---|---|---|
| 466d64c3 | 1.3, 4.1 | 37; 2.6, 5.4 | 22; 1.8, 3.5 | 6.7; 1.6, 2.6 | With faults |
| 4b94707e | 0.8, 1.4 | 36; 1.5, 3.9 | 13; 1.9, 4.6 | 2.1; 0.9, 1.3 | 29; 1.4, 5.4 |

Those two are of different fleets, whose nights alone took 20 to 22 s in both. Corrections and expiries had changes of their own in between. The sums and CHECK TABLE passed. **The goals are met with no job, and missed beside one.**

## Why the first fleet collapsed

| Cause | Change |
|---|---|
| A batch that became late during its lookup was taken for a bad one, and staged alone. | It is late, and may be refused (5ae07d24). |
| Three ticks overlapped. One that took 15 s began again under another loader, so up to nine were at work on machines that were full. | A second tick begins only beside one that takes twice as long as the last. One that times out, now after 30 s, refuses its members (f27701b4). |
| The loader refused only by bytes, and knew nothing of the batches that were still looking rows up. | It counts those, and takes the fewer the slower its ticks are. A gateway remembers a refusal for a second (f27701b4). |
| The loader still hashed every unique key. With the cache misses of such a machine, that left gaps of 4 s between ticks. | It gets 32 keys of each batch, and the shards find any other clash (5339901f). |

The first three went in together, so I cannot say what each gave. A fault test then showed that one tick which had waited out an outage passed for overload.
Now only two slow ones in a row count, and a small cluster forgets a refusal sooner. No fleet has run that.

## What a tick waits for

Each slow tick logs its slowest node. Beside a night that node takes 1 to 2 s to pack what needs some 30 ms of a quiet core, and as long again to prepare and check. With the rush hour's statements it does so with no job too.
A trace of one showed no lock in the way, but was probably taken in a calm moment. Some publications take 2 to 7 s, and I have not found why.

Holding bulk work back could not have worked as it was. It lapsed 10 ms after the last pause of the work that goes ahead, which on such a core is not even run again by then. And it let a scan have 30 µs in every 40 ms, which may be what slowed corrections.
Bulk work now stays back for all of a routing or a packing, and runs for 4 ms in every 100. It does not hold back a night's streams, which are most of a core on a fleet.
It was measured by itself only on 16 pinned cores, in a busy hour, three runs each in turn. It is kept for what it gives beside an index, and costs the night and the corrections about a tenth.

| s | The night | 99% of batches | Corrections | 99% of batches | The index | 99% of batches | Of inserts |
|---|---|---|---|---|---|---|---|
| With it (5cdf69ef) | 6.4, 3.8, 3.9 | 2.7, 0.4, 0.9 | 3.8, 2.2, 2.0 | 2.0, 0.5, 0.6 | 5.9, 4.5, 3.3 | 1.6, 0.7, 1.3 | 0.1 |
| Without | 3.2, 3.6, 3.7 | 0.9, 0.8, 1.0 | 1.7, 1.9, 1.9 | 0.9, 0.8, 0.7 | 5.1, 6.2, 6.3 | 2.5, 2.0, 1.9 | 1.2 to 1.3 |

## Wrong guesses

- Forty nanoseconds for each key were to be nothing. They were 200, on a core that the loader had a tenth of.
- Slow ticks were to be waiting, so that more of them would cost little. They were short of processor time.
- Six pinned cores carried the whole rush hour beside a night, with 99% of batches in 1.8 s. They have no tunnel and no slow machine.

## What is left

- A tick waits for the leader of every shard. To need only a majority, the slowest machines would have to give up their leads.
- Each correction's lookup calls nearly all nodes, and a batch with a duplicate costs a load of its own.
- A batch of 100,000 rows is read, routed and sent by one node.
