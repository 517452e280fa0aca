// Package placement says which nodes hold each shard, and works out which should.
// It does no I/O: the elected meta stores its answers, and the shards' leaders act on them.
//
// # Balance
//
// A shard's replicas spread over zones first, and then over machines.
//
// Replicas are spread by count while the disks have room. A disk that is half full, and a tenth fuller than the
// cluster, gives replicas to the others once that has lasted 30 s, so disks may differ in size. No move or rebuild
// takes a disk past about three quarters full, unless you drain or give up a node. A shard that has a replica down is
// not moved for balance. An Overtaxed node gives all its replicas away, and gets only those that no other can take.
//
// Moving replicas takes only the bandwidth that is spare: the copies slow down once they delay other traffic by 5 ms,
// but not below 2 MiB/s a node. bulk_rate_limit caps them too. A copy that a shard needs for its majority is never held
// back.
//
// A node's zone and machine only say what fails together. Nodes share cores and disks if they have the same running
// kernel and the same advertised host. While a lost zone is rebuilt elsewhere, a shard still survives the loss of any
// one node. Five replicas in three zones are two, two and one. No shard is added while too few nodes are up for all its
// replicas.
package placement
