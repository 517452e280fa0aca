package worker

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// undo is the task of one shard. It fails if one of the load's rows has changed by the undo's own version. Nothing
// keeps writers off those rows until the undo has staged its files, so the shard looks again after that.
func (t *task) undo(ctx context.Context, undo plan.UndoLoad) (plan.Result, error) {
	load := undo.Load
	testhook.Wait(ctx, "before-undo-scan")
	t.partitioner.CheckKeys = true // an index may be newer than the rows that come back
	return t.correct(ctx, func(c *corrector) error {
		if err := c.refusePutBack(ctx, undo); err != nil {
			return err
		}
		var hasher verify.Hasher
		comparer := &rowComparer{table: c.table}
		going := c.table.NewBatcher(func(rows *columns.Batch) error {
			c.noteLongest(rows)
			return c.remove(ctx, rows)
		})
		coming := c.table.NewBatcher(func(rows *columns.Batch) error {
			c.result.Rows.Merge(hasher.Rows(rows))
			c.result.Origins.Count(c.table.ProvenanceOf(rows).Origins.Numbers)
			return c.add(rows)
		})
		scan := c.wholeShard(ctx, c.table.Schema, c.snapshot.At, c.shard)
		err := c.scanOwnRows(ctx, scan, undo, func(row store.LoadedRow) error {
			key := row.Key[codec.PrefixLen:]
			if err := c.checkUnchanged(load, comparer, row); err != nil {
				return err
			}
			c.result.Longest = max(c.result.Longest, len(row.Before.Payload))
			switch {
			case row.Before.Live && row.Now.Live:
				c.result.Corrected.Replaced++
				return errors.Join(going.Add(key, row.Now.Payload), coming.Add(key, row.Before.Payload))
			case row.Before.Live:
				return coming.Add(key, row.Before.Payload)
			case row.Now.Live:
				return going.Add(key, row.Now.Payload)
			}
			return nil
		})
		if err != nil {
			return err
		}
		return errors.Join(going.Flush(), coming.Flush())
	})
}

// scanOwnRows is scanUndone, and fails at a row that a later job has written, unless that job has been undone.
// Such a row is the later job's, even if it has the same values.
func (c *corrector) scanOwnRows(ctx context.Context, now store.LocalScan, undo plan.UndoLoad, visit func(store.LoadedRow) error) error {
	load, table := undo.Load, c.table.Schema
	tables, scans := []schema.TableID{table.ID}, []store.LocalScan{now}
	for _, id := range slices.Backward(table.Lineage.FormerIDs) {
		if id >= load.Table {
			former := &schema.Table{ID: id, LastLoad: now.Snapshot.At}
			tables, scans = append(tables, id), append(scans, c.wholeShard(ctx, former, now.Snapshot.At, c.shard))
		}
	}
	standingLoads := sync.OnceValues(func() (map[mvcc.Timestamp][]fence.PastLoad, error) {
		return c.Catalog.StandingLoads(ctx, tables, load.Version)
	})
	rows := &rowComparer{table: c.table}
	yields, err := c.Catalog.Yields(ctx, tables, load.Version)
	if err != nil {
		return err
	}
	yielded := yieldedIn(yields)
	return c.Store.WithLaterLoads(ctx, scans, load.Version, func(ctx context.Context, laterLoads store.LaterLoads) error {
		return c.scanUndone(ctx, now, undo, func(row store.LoadedRow) error {
			if isOwn, err := rows.isOf(load, row.Key, row.After); !isOwn || err != nil {
				return err
			}
			versions, err := laterLoads(row.Key)
			if err != nil {
				return err
			}
			for _, version := range versions {
				standing, err := standingLoads()
				if err != nil {
					return err
				}
				writer, err := c.writerOf(ctx, row.Key, standing[version], scans)
				if err != nil {
					return err
				} else if writer != 0 {
					return c.rowChanged(load, row, fmt.Sprintf(", by job %d: undo that first", writer))
				}
			}
			if loser, err := yielded.loserOf(rows, row); err != nil {
				return err
			} else if loser != nil && loser.Job == 0 {
				return c.rowChanged(load, row, ": a LOAD DATA that counts as earlier has left out its own row for it. Use DELETE, and send that again")
			} else if loser != nil {
				return c.rowChanged(load, row, fmt.Sprintf(": job %d, which counts as earlier, has left out its own row for it. Undo that first", loser.Job))
			}
			return visit(row)
		})
	})
}

// writerOf returns the job that has written a key, of some loads with one version at which it was written. It is 0 if none has.
func (c *corrector) writerOf(ctx context.Context, key []byte, loads []fence.PastLoad, scans []store.LocalScan) (job uint64, _ error) {
	rows := &rowComparer{table: c.table}
	pick := func(written store.Row) error {
		for _, load := range loads {
			if isOwn, err := rows.isOf(load, key, written); isOwn || err != nil {
				job = load.Job
				return err
			}
		}
		return nil
	}
	if len(loads) == 0 || loads[0].Ticket == 0 {
		err := pick(store.Row{})
		return job, err
	}
	then := scans[slices.IndexFunc(scans, func(s store.LocalScan) bool { return codec.TableOf(s.Lo) == loads[0].Table })]
	then.Snapshot.At, then.Snapshot.LastLoad = loads[0].Version, loads[0].Version
	err := c.Store.WithFinder(ctx, then, func(_ context.Context, find store.Finder) error {
		written, err := find(key)
		if err != nil {
			return err
		}
		return pick(written)
	})
	return job, err
}

// checkUnchanged goes by values, so that a row which a user or a later undo has put back counts as the same.
// One that a LOAD DATA has brought again is that import's, even if it ran as a transaction and so left no load.
func (c *corrector) checkUnchanged(load fence.PastLoad, rows *rowComparer, row store.LoadedRow) error {
	if again, err := rows.isImportedAgain(row); err != nil {
		return err
	} else if again {
		return c.rowChanged(load, row, ", by a later import")
	}
	if same, err := rows.same(row.Key, row.Now, row.After); same || err != nil {
		return err
	}
	return c.rowChanged(load, row, "")
}

func (c *corrector) rowChanged(load fence.PastLoad, row store.LoadedRow, how string) error {
	which := "one of its rows"
	if _, hidden := c.table.Schema.RowIDColumn(); !hidden {
		which = "its row with primary key '" + c.table.Describe(0, row.Key) + "'"
	}
	return fault.New(fault.BadInput, "job %d cannot be undone: %s has changed since%s", load.Job, which, how).WithCode(shard.CodeRowChanged)
}
