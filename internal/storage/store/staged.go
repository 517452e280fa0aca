package store

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// checkStagedCall answers with what is left of the request, so that a long check shows progress.
const checkStagedCall = wire.Method[stagedFiles, stagedFiles]("store.check-staged")

// checkStagedFor is how long one call goes on to further files. It answers before a relay of the call is given up.
const checkStagedFor = 600 * time.Millisecond

// stagedFiles are those of a load on some shards, but for the first few of the first shard.
type stagedFiles struct {
	Load    shard.LoadID
	Shards  []int
	Checked int
}

// StagedRows is that of shard.Machine, for a load that the shard is known to have prepared.
func (s *Store) StagedRows(ctx context.Context, id int, table schema.TableID, version mvcc.Timestamp) (added, deleted []packed.File, _ error) {
	load, err := s.Prepared(ctx, id, table, version)
	if err != nil {
		return nil, nil, err
	} else if load == nil {
		return nil, nil, fault.New(fault.Fenced, "shard %d no longer has the files that were staged", id)
	}
	return s.machine.StagedRows(id, load)
}

// CheckStaged reads a prepared load's files again, on one replica of each shard, which replaces any that are damaged.
// It is fault.Corrupt if no replica has a good copy of one. It calls progressed after each step.
//
// A shard's replica in known is asked first, since another may still be taking its copies. A whole cluster waits for
// the last answer, so a further replica is asked too once the first is late: see patienceAfter.
func (s *Store) CheckStaged(ctx context.Context, ids []int, known map[int]placement.NodeID, table schema.TableID, version mvcc.Timestamp, progressed func()) error {
	layout, _ := s.catalog.Map()
	groups := slices.Collect(maps.Values(byReplicas(layout, ids, known)))
	firsts := make([]wire.Addressed[stagedFiles], len(groups))
	for i, group := range groups {
		firsts[i].Addr = layout.Nodes[group.replicas[0]].Addr
		firsts[i].Request = stagedFiles{Load: shard.LoadID{Table: table, Version: version}, Shards: group.shards}
	}
	calls, ctx := goroutines.NewGroup(ctx)
	firstAnswer := checkStagedCall.CallMany(ctx, s.client, firsts)
	began, late := time.Now(), make(chan struct{})
	giveUp := sync.OnceFunc(func() { close(late) })
	var answered atomic.Int64
	for i, group := range groups {
		calls.Go(func() error {
			err := askInTurn(ctx, group.replicas, late, func(ctx context.Context, node placement.NodeID) (err error) {
				for left, isFirst := firsts[i].Request, node == group.replicas[0]; len(left.Shards) > 0; isFirst = false {
					if isFirst {
						left, err = firstAnswer(ctx, i)
					} else {
						left, err = checkStagedCall.Call(ctx, s.client, layout.Nodes[node].Addr, left)
					}
					if err != nil {
						return err
					}
					progressed()
				}
				return nil
			})
			if patience, begins := patienceAfter(int(answered.Add(1)), len(groups), time.Since(began)); begins {
				time.AfterFunc(patience, giveUp)
			}
			return err
		})
	}
	return calls.Wait()
}

// patienceAfter is how long the others get, once so many have answered. After half that is as long again.
// After nine in ten it is less, since few calls are then repeated, and a fleet always has a slow machine.
func patienceAfter(answered, asked int, took time.Duration) (_ time.Duration, begins bool) {
	switch answered {
	case (asked + 1) / 2:
		return max(took, 250*time.Millisecond), true
	case asked - asked/10:
		return max(took/5, 50*time.Millisecond), true
	}
	return 0, false
}

// shardGroup is some shards that have the same replicas, in the order in which those are to be asked.
type shardGroup struct {
	replicas []placement.NodeID
	shards   []int
}

func byReplicas(layout *placement.Map, ids []int, known map[int]placement.NodeID) map[string]*shardGroup {
	groups := map[string]*shardGroup{}
	for _, id := range ids {
		doubt := func(node placement.NodeID) int {
			switch {
			case !layout.Nodes[node].Prompt():
				return 2
			case node != known[id]:
				return 1
			}
			return 0
		}
		replicas := slices.SortedFunc(slices.Values(layout.Shards[id].Holders()), func(a, b placement.NodeID) int {
			return cmp.Or(doubt(a)-doubt(b), cmp.Compare(a, b))
		})
		key := fmt.Sprint(replicas)
		if groups[key] == nil {
			groups[key] = &shardGroup{replicas: replicas}
		}
		groups[key].shards = append(groups[key].shards, id)
	}
	return groups
}

// askInTurn returns the first answer. It asks the next node if one is out of service, and once more when late is closed.
func askInTurn(ctx context.Context, nodes []placement.NodeID, late <-chan struct{}, ask func(context.Context, placement.NodeID) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := make(chan error, len(nodes))
	for asked, failed := 0, 0; failed < len(nodes); {
		if asked < len(nodes) {
			node := nodes[asked]
			asked++
			go func() { answers <- ask(ctx, node) }()
		}
		select {
		case <-late:
			late = nil
		case err = <-answers:
			if failed++; !fault.Is(err, fault.Unavailable, fault.NotLeader) {
				return err
			}
		}
	}
	return fault.New(fault.Unavailable, "no replica could check a shard's staged files: %w", err)
}

func (s *Store) checkStaged(ctx context.Context, left stagedFiles) (_ stagedFiles, err error) {
	for began := time.Now(); len(left.Shards) > 0 && time.Since(began) < checkStagedFor; {
		id := left.Shards[0]
		load := s.machine.PreparedAs(id, left.Load)
		if load == nil {
			if load, err = s.Prepared(ctx, id, left.Load.Table, left.Load.Version); err != nil {
				return left, err
			} else if load == nil {
				return left, fault.New(fault.Corrupt, "shard %d no longer has the files that were staged", id)
			}
		}
		if files := load.Attached(); left.Checked >= len(files) {
			left.Shards, left.Checked = left.Shards[1:], 0
		} else if err := s.host.RecheckFile(ctx, id, files[left.Checked]); err != nil {
			return left, err
		} else {
			left.Checked++
		}
	}
	return left, nil
}
