// Package damage finds the damage that Pebble would overlook, remembers that a node's store is damaged,
// and empties the store's folder at the next start once that has been found safe.
//
// # When a node repairs itself
//
// A damaged node passes the reads of that file to other nodes. It empties its store only once these hold for each of
// its shards:
//
//   - Every other replica answers and has caught up, since a confirmed write may be on only two disks. If one was given
//     up, another must have all of this node's log.
//   - One of them has read its whole copy without error.
//   - Every disk has room.
//
// It also waits if it has more entries, over all tables, than the other replicas, and those may be copies of each
// other. They could then both lack the same rows. Run CHECK TABLE on every table to settle that.
//
// If two nodes' stores do not open, but their logs are undamaged and one holds all that the third node has missed, they
// pass those writes to it, and both are rebuilt. Otherwise both are kept.
//
// A store is set aside, not emptied, if:
//
//   - the other replicas agree with each other and not with it;
//   - it is damaged, and the other replicas may be copies of each other; or
//   - it returns with newer writes after its loss was accepted.
//
// # Votes
//
// A copied replica may share its source's damage. So the two count as one vote until a scrub, 15 minutes later, finds
// all replicas equal. Replicas from before 0.4 count that way too, unless the indexes speak against the third. No
// majority outvotes a replica that has more entries, unless the majority's own indexes match its rows.
//
// A node's first scrub is 15 minutes after its first start. A scrub gives way to jobs, for six hours at most. A shard's
// replicas are also compared before it moves.
//
// A block that the disk cannot read counts as damaged. If no replica has a good copy, nothing is discarded, and a scrub
// starts within 15 minutes, which clears a fault that has passed. A running job whose file has no good copy fails.
// Deleting WATERMARKS does not help a store whose MANIFEST has lost track of a file.
package damage
