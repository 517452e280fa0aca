package txn

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

// prewriteSize bounds one log entry, so that a large transaction doesn't hold up a shard.
const prewriteSize = 256 << 10

// ErrUnknown is in the error of a commit that may or may not have happened.
// Running the transaction again could apply it twice.
var ErrUnknown = errors.New("the outcome of the commit is unknown")

// Tables finds a table as of some moment, or returns nil.
type Tables func(schema.TableID) *schema.Table

// Protocol makes the decisions of one two-phase commit, and does no I/O. Its driver:
//
//  1. proposes all of Prewrites;
//  2. once they have all succeeded, takes a timestamp, has the shards check Txn.Validation, and calls Decision;
//  3. proposes the decision, which is the commit point, and calls Decided;
//  4. whatever happened, and wherever it stopped, proposes Cleanup.
//
// The driver may vanish at any step: whoever meets a lock asks the primary.
type Protocol struct {
	txn       shard.Txn
	mutations map[group][]shard.Mutation
	shards    []int
	began     map[schema.TableID]*schema.Table
	// passed has the loads that the transaction's earlier snapshots saw, the oldest first.
	passed []passedLoad
	blind  bool
	// proposed is set once a decision to commit may have reached the primary.
	proposed   bool
	outcome    shard.Outcome
	background bool
	// size is that of the writes, as their limit counts it.
	size int
}

// passedLoad is a table's last load in the snapshots up to some time.
type passedLoad struct {
	table          schema.TableID
	version, until mvcc.Timestamp
}

// group is what the mutations of one prewrite have in common.
type group struct {
	shard  int
	readAt mvcc.Timestamp
}

// NewProtocol plans the commit of at least one mutation, by a transaction that
// wrote to the given tables. readAt gives the snapshot of each mutation, unless all are of the start.
func NewProtocol(start mvcc.Timestamp, tables Tables, mutations []shard.Mutation, readAt ...mvcc.Timestamp) (*Protocol, error) {
	p := &Protocol{
		txn:       shard.Txn{Start: start, Primary: codec.ShardOf(mutations[0].Key)},
		mutations: map[group][]shard.Mutation{},
		began:     map[schema.TableID]*schema.Table{},
	}
	for i, m := range mutations {
		id, table := group{shard: codec.ShardOf(m.Key)}, codec.TableOf(m.Key)
		if len(readAt) > 0 && readAt[i] != start {
			id.readAt = readAt[i]
		}
		if p.mutations[id] == nil {
			p.shards = append(p.shards, id.shard)
		}
		p.mutations[id] = append(p.mutations[id], m)
		if p.began[table] == nil {
			if p.began[table] = tables(table); p.began[table] == nil {
				return nil, fault.New(fault.Conflict, "table %d did not exist when the transaction began", table)
			}
		}
	}
	slices.Sort(p.shards)
	p.shards = slices.Compact(p.shards)
	return p, nil
}

// Txn names the transaction.
func (p *Protocol) Txn() shard.Txn { return p.txn }

// slots are those of the mutations, each once.
func (p *Protocol) slots() (slots []metarpc.Slot) {
	var listed [metarpc.Slots]bool
	for id, mutations := range p.mutations {
		for i := range mutations {
			if slot := metarpc.SlotOf(codec.TableOf(mutations[i].Key), id.shard); !listed[slot] {
				listed[slot], slots = true, append(slots, slot)
			}
		}
	}
	return slots
}

// Prewrites returns the commands that lock the keys. They can go in any order.
func (p *Protocol) Prewrites() []remote.Proposal {
	var unfinished []shard.Index
	for _, id := range slices.Sorted(maps.Keys(p.began)) {
		for _, index := range p.began[id].Indexes {
			if index.WriteOnly && index.Unique {
				unfinished = append(unfinished, shard.Index{Table: id, Index: index.ID})
			}
		}
	}
	var proposals []remote.Proposal
	inOrder := func(a, b group) int { return cmp.Or(cmp.Compare(a.shard, b.shard), cmp.Compare(a.readAt, b.readAt)) }
	for _, id := range slices.SortedFunc(maps.Keys(p.mutations), inOrder) {
		lastLoad := p.lastLoadsAt(cmp.Or(id.readAt, p.txn.Start))
		for rest := p.mutations[id]; len(rest) > 0; {
			n := 0
			for size := 0; n < len(rest) && size < prewriteSize; n++ {
				size += sizeOf(&rest[n])
			}
			prewrite := &shard.Prewrite{Txn: p.txn, LastLoad: lastLoad, Mutations: rest[:n], Vacant: p.blind, ReadAt: id.readAt, Unfinished: unfinished}
			proposals, rest = append(proposals, remote.Proposal{Shard: id.shard, Command: shard.Command{Prewrite: prewrite, Background: p.background}}), rest[n:]
		}
	}
	return proposals
}

// lastLoadsAt completes the snapshot that the transaction had at some time.
func (p *Protocol) lastLoadsAt(readAt mvcc.Timestamp) map[schema.TableID]mvcc.Timestamp {
	lastLoad := map[schema.TableID]mvcc.Timestamp{}
	for id, table := range p.began {
		lastLoad[id] = table.LastLoad
	}
	for _, load := range slices.Backward(p.passed) {
		if load.until >= readAt {
			lastLoad[load.table] = load.version
		}
	}
	return lastLoad
}

// Decision returns the command that commits at the given timestamp, as of which
// the tables are given. It refuses if a table that was written has changed its
// schema. A load that was published meanwhile is like another commit: the prewrites have met any key that it shares.
func (p *Protocol) Decision(at mvcc.Timestamp, tables Tables) (remote.Proposal, error) {
	for _, id := range slices.Sorted(maps.Keys(p.began)) {
		if err := unchanged(p.began[id], tables(id)); err != nil {
			return remote.Proposal{}, err
		}
	}
	p.proposed = true
	return p.decide(at), nil
}

// unchanged fails if what was written to a table as it was cannot be committed to it as it is.
func unchanged(was, is *schema.Table) error {
	switch {
	case is == nil || is.Generation != was.Generation:
		return schemaChanged(was)
	case is.FrozenBy != "":
		return fault.New(fault.Conflict, "a migration is putting a copy in the place of table %q", was.Name)
	case is.Removing != nil && !is.Removing.PicksNoRow() && (was.Removing == nil || was.Removing.Job != is.Removing.Job):
		return fault.New(fault.Conflict, "job %d began to remove rows of table %q during the transaction", is.Removing.Job, was.Name)
	}
	return nil
}

func (p *Protocol) decide(commit mvcc.Timestamp) remote.Proposal {
	decide := &shard.Decide{Start: p.txn.Start, Commit: commit}
	if commit != 0 {
		decide.Secondaries = p.secondaries()
	}
	return remote.Proposal{Shard: p.txn.Primary, Command: shard.Command{Decide: decide, Background: p.background}}
}

func (p *Protocol) secondaries() []int {
	return slices.DeleteFunc(slices.Clone(p.shards), func(id int) bool { return id == p.txn.Primary })
}

// Decided takes the primary's answer to the decision, and returns what to tell the client.
func (p *Protocol) Decided(result shard.Result, err error) error {
	if err != nil {
		return unknown(err)
	}
	if p.outcome = result.Outcome; p.outcome.Commit == 0 {
		return shard.ErrAbandoned
	}
	return nil
}

// unknown is for an error, if any, after which the transaction may have committed.
func unknown(err error) error {
	if err == nil {
		return nil
	}
	return fault.New(fault.Internal, "%w: %s", ErrUnknown, err.Error())
}

// Cleanup returns the commands that release the locks, in any order. While the
// outcome is unknown there are none.
func (p *Protocol) Cleanup() []remote.Proposal {
	var proposals []remote.Proposal
	if !p.proposed {
		proposals = append(proposals, p.decide(0))
	} else if !p.outcome.Decided {
		return nil
	}
	for _, id := range p.secondaries() {
		resolve := &shard.Resolve{Start: p.txn.Start, Commit: p.outcome.Commit}
		proposals = append(proposals, remote.Proposal{Shard: id, Command: shard.Command{Resolve: resolve, Background: p.background}})
	}
	return proposals
}
