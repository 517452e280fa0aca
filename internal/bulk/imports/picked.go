package imports

import (
	"context"
	"errors"
	"io"
	"runtime"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// pickerFor runs a copy's tasks on this node, for a statement that has no job, and keeps only the origins of their rows.
func (s *Service) pickerFor(statement Import) loaded.Picker {
	return func(ctx context.Context, at mvcc.Timestamp, sought schema.OriginSet) (none loaded.Brought, found bool, _ error) {
		tx, err := s.Txns.BeginAt(ctx, at)
		if err != nil {
			return none, false, err
		}
		defer tx.Rollback()
		from, exists := tx.View().TableByID(statement.From.ID)
		if !exists {
			return none, false, loaded.ErrTableIsGone
		}
		spec, recipe, err := statement.recipe()
		if err != nil {
			return none, false, err
		}
		recipe.Options.DryRun, recipe.Origin = true, at // so that no bad row ends a task early
		p := plan.Copy(recipe)
		if err := p.CopyFrom(spec, from, at); err != nil {
			return none, false, err
		}
		var mu sync.Mutex
		var origins plan.Origins
		table := codec.New(p.Table)
		group, ctx := goroutines.NewGroup(ctx)
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, task := range p.Tasks {
			group.Go(func() error {
				hasSought := false
				scan := func(visit func(*columns.Batch) error) error { return scanShard(ctx, tx, from, task.ID, visit) }
				result, err := encode.Copy(ctx, scan, *p.Source(), &p.Recipe, table, plan.Assignment{Task: task, FirstID: 1}, func(rows encode.Rows) error {
					isSought := func(origin int64) bool { return sought.Has(schema.Origin(origin)) }
					hasSought = hasSought || rows.Len > 0 && slices.ContainsFunc(table.ProvenanceOf(rows.Batch).Origins.Numbers, isSought)
					return nil
				})
				if err == nil && result.Failure != nil {
					return fault.New(fault.BadInput, "table %s now has rows that this copy cannot take: %s", from.Name, result.Failure.Cause)
				}
				mu.Lock()
				defer mu.Unlock()
				origins.Merge(result.Origins)
				found = found || hasSought
				return err
			})
		}
		err = group.Wait()
		return origins.Brought(), found, err
	}
}

func scanShard(ctx context.Context, tx *txn.Txn, t *schema.Table, shard int, visit func(*columns.Batch) error) error {
	batcher := codec.New(t).NewBatcher(visit)
	for rows := tx.Scan(txn.Range{Table: t.ID, Index: schema.PrimaryID, Shards: []int{shard}}); ; {
		key, payload, err := rows.Next(ctx)
		if errors.Is(err, io.EOF) {
			return batcher.Flush()
		} else if err != nil {
			return err
		}
		if err := batcher.Add(key[codec.PrefixLen:], payload); err != nil {
			return err
		}
	}
}
