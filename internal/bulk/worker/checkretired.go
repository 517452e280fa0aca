package worker

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/store"
)

// A retirement takes a row out of all indexes at once, so they agree even if it has taken the wrong one. A check
// therefore holds each retired row against its job's condition, and takes no bound's word for that. It reads the table
// as the job did or, once that is no longer kept, the rows that the retirement still hides. A purge ends both together.

// retiredRows judges those of one retirement.
type retiredRows struct {
	*packed.Retirement
	surveyor
	wrong   int64
	example string
}

func (c *checker) checkRetirements(history *catalog.Catalog) error {
	now := c.whole(schema.PrimaryID)
	now.Denied = nil
	retirements, err := c.store.Retirements(c.ctx, now)
	if err != nil {
		return err
	}
	var all, old []*retiredRows
	for _, retirement := range retirements {
		if len(retirement.Reason) == 0 { // 0.8.0 kept no condition to judge it by
			continue
		}
		r, err := c.newRetiredRows(retirement)
		if err != nil {
			return err
		}
		all = append(all, r)
		if err := c.judgeAsOf(history, now, r); fault.Is(err, fault.TooOld) {
			old = append(old, r)
		} else if err != nil {
			return err
		}
	}
	err = c.judgeHidden(now, old)
	for _, r := range all {
		if r.wrong > 0 {
			const problem = "a removal has taken %d rows of shard %d that do not meet its condition, such as %s"
			c.Problems = append(c.Problems, fmt.Sprintf(problem, r.wrong, c.req.Shard, r.example))
		}
	}
	return err
}

func (c *checker) newRetiredRows(r *packed.Retirement) (*retiredRows, error) {
	var reason plan.Reason
	if err := wire.Unmarshal(r.Reason, &reason); err != nil {
		return nil, err
	} else if reason.Table == nil {
		return nil, fault.New(fault.Corrupt, "shard %d does not know why a removal has taken rows", c.req.Shard)
	}
	matcher, err := reason.Matcher(reason.Table)
	if err != nil {
		return nil, err
	}
	table := codec.New(reason.Table)
	return &retiredRows{Retirement: r, surveyor: surveyor{table: table, selection: encode.SelectionBy(c.ctx, table, matcher), store: c.store}}, nil
}

// judgeAsOf notes nothing if it is TooOld.
func (c *checker) judgeAsOf(history *catalog.Catalog, now store.LocalScan, r *retiredRows) error {
	then, err := history.TableAt(c.ctx, c.req.Table.ID, r.UpTo)
	if err != nil {
		return err
	} else if then == nil {
		return fault.New(fault.TooOld, "the table is not known as it was")
	}
	scan := store.LocalScan{Snapshot: then.Snapshot(r.UpTo), Lo: now.Lo, Hi: now.Hi, Fields: r.selection.Fields(nil)}
	var wrong, example int64
	err = r.judgeWithin(c.ctx, scan, r.Ranks, func(rank int64, goes bool) {
		if !goes {
			wrong, example = wrong+1, rank
		}
	})
	if err == nil {
		r.wrong, r.example = wrong, fmt.Sprint("one whose key ranks ", example)
	}
	return err
}

// judgeHidden reads the shard once for all.
func (c *checker) judgeHidden(now store.LocalScan, old []*retiredRows) error {
	if len(old) == 0 {
		return nil
	}
	var hulls []columns.Interval
	byVersion := map[mvcc.Timestamp]*retiredRows{}
	for _, r := range old {
		hulls, byVersion[r.Version] = append(hulls, r.Ranks.Hull()), r
	}
	return c.store.ScanRetired(c.ctx, within(now, c.table, columns.Unite(hulls).Hull()), func(by mvcc.Timestamp, key, payload []byte) error {
		r := byVersion[by]
		if r == nil {
			return nil
		}
		goes, err := r.selection.Has(key, payload)
		if !goes && err == nil {
			r.wrong, r.example = r.wrong+1, "the one with primary key '"+r.table.Describe(0, key)+"'"
		}
		return err
	})
}

// judgeWithin is judge for the rows of some ranks. It reads on through a gap until a new scan would have been quicker.
func (s surveyor) judgeWithin(ctx context.Context, scan store.LocalScan, ranks columns.Intervals, visit func(rank int64, goes bool)) error {
	for len(ranks) > 0 {
		part, passed := within(scan, s.table, ranks.Hull()), 0
		if bytes.Compare(part.Lo, part.Hi) >= 0 {
			break
		}
		_, err := s.judge(ctx, part, func(rank int64, goes bool) error {
			if rank > ranks[0].Most {
				ranks = ranks.Touching(columns.Interval{Least: rank, Most: math.MaxInt64})
			}
			if rank >= ranks[0].Least {
				passed = 0
				visit(rank, goes)
			} else if passed++; passed >= rowsPerScan {
				return errEnough
			}
			return nil
		})
		if !errors.Is(err, errEnough) {
			return err
		}
	}
	return nil
}
