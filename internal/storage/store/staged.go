package store

import (
	"context"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
)

// checkStagedCall answers with what is left of the request, so that a long check shows progress.
const checkStagedCall = wire.Method[stagedFiles, stagedFiles]("store.check-staged")

// checkStagedFor is how long one call goes on to further files.
const checkStagedFor = time.Second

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
func (s *Store) CheckStaged(ctx context.Context, ids []int, table schema.TableID, version mvcc.Timestamp, progressed func()) error {
	if len(ids) == 0 {
		return nil
	}
	return s.remote.OnShards(ctx, ids, func(ctx context.Context, addr string, ids []int) (err error) {
		left := stagedFiles{Load: shard.LoadID{Table: table, Version: version}, Shards: ids}
		for len(left.Shards) > 0 {
			if left, err = checkStagedCall.Call(ctx, s.client, addr, left); err != nil {
				return err
			}
			progressed()
		}
		return nil
	})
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
