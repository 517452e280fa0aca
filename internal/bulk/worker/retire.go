package worker

import (
	"context"
	"errors"
	"math"
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/storage/store"
)

// What a removal asks before its tasks, to learn which rows it can retire. A rank is always that of the first field of
// a row's primary key. Both answers follow from the rows at the job's version alone, so every coordinator gets the same.
const (
	// FindStretches returns the ranks at which nearly all of a shard's rows go.
	FindStretches = wire.Method[StretchesRequest, columns.Intervals]("bulk.findstretches")
	// Screen judges every row that a shard has in some stretches.
	Screen = wire.Method[ScreenRequest, Screened]("bulk.screen")
)

// StretchesRequest asks for those that have at least so many rows which go.
type StretchesRequest struct {
	Order
	Shard, LeastRows int
}

// ScreenRequest bounds the holes of the answer. The last then takes the rest of its stretch.
type ScreenRequest struct {
	Order
	Shard, MostHoles int
	Stretches        columns.Intervals
}

// Screened is what some stretches hold.
type Screened struct {
	// Holes cover all rows that stay, and Matches counts the others.
	Holes   []columns.Interval
	Matches int64
}

// surveyor reads one shard at the job's version.
type surveyor struct {
	table     *codec.Table
	selection *encode.Selection
	store     *store.Store
	whole     store.LocalScan
}

func (s *session) withSurveyor(ctx context.Context, order Order, shard int, use func(surveyor) error) error {
	release, err := s.reserve(ctx, readerMemory)
	if err != nil {
		return err
	}
	defer release()
	table, err := s.claimedTable(ctx)
	if err != nil {
		return err
	}
	doomed, err := order.Recipe.Doomed(table.Schema)
	if err != nil {
		return err
	}
	selection := encode.SelectionBy(ctx, table, doomed)
	whole := s.wholeShard(ctx, table.Schema, order.Version, shard)
	whole.Fields = selection.Fields(nil)
	return fault.AboutStored(use(surveyor{table, selection, s.Store, whole}))
}

// within narrows the scan of a whole shard's rows to some ranks.
func within(scan store.LocalScan, table *codec.Table, ranks columns.Interval) store.LocalScan {
	prefix, field := slices.Clip(scan.Lo[:codec.PrefixLen]), table.Layout(0).Key[0]
	if ranks.Least > math.MinInt64 {
		scan.Lo = columns.AppendRank(prefix, field, ranks.Least)
	}
	if ranks.Most < math.MaxInt64 {
		scan.Hi = columns.AppendRank(prefix, field, ranks.Most+1)
	}
	return scan
}

// judge visits the rows that have a rank, in order, and tells whether each goes. It returns how many rows it has read.
func (s surveyor) judge(ctx context.Context, scan store.LocalScan, visit func(rank int64, goes bool) error) (read int64, _ error) {
	err := s.store.ScanBatches(ctx, scan, s.table.Layout(0), func(rows *columns.Batch) error {
		read += int64(rows.Len)
		return s.selection.Judge(rows, func(part *columns.Batch, others []int) error {
			for i := range part.Len {
				stays := len(others) > 0 && others[0] == i
				if stays {
					others = others[1:]
				}
				if rank := part.Columns[0].Rank(i); rank.Least == rank.Most {
					if err := visit(rank.Least, !stays); err != nil {
						return err
					}
				}
			}
			return nil
		})
	})
	return read, err
}

func (s *session) findStretches(ctx context.Context, req StretchesRequest) (found columns.Intervals, _ error) {
	err := s.withSurveyor(ctx, req.Order, req.Shard, func(s surveyor) error {
		starts, err := s.sampleMatches(ctx, req.LeastRows)
		reached := columns.Nothing
		for i := 0; i < len(starts) && err == nil; i++ {
			if starts[i] <= reached.Most && reached != columns.Nothing {
				continue
			}
			var rows int
			if reached, rows, err = s.stretchFrom(ctx, starts[i]); rows >= req.LeastRows {
				found = append(found, reached)
			}
		}
		return err
	})
	return columns.Unite(found), err
}

// sampleMatches returns the ranks of evenly spread rows that go, from the first on, unless fewer than least go.
func (s surveyor) sampleMatches(ctx context.Context, least int) (ranks []int64, _ error) {
	const mostSamples = 64
	scan := s.whole
	scan.Lo, scan.Hi = s.selection.Span(codec.ShardOf(scan.Lo))
	if scan.Where = s.selection.Constraints(); slices.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil, nil
	}
	matches, every := 0, 1
	_, err := s.judge(ctx, scan, func(rank int64, goes bool) error {
		if !goes {
			return nil
		}
		if matches%every == 0 && len(ranks) == mostSamples {
			for i := range mostSamples / 2 {
				ranks[i] = ranks[2*i]
			}
			ranks, every = ranks[:mostSamples/2], 2*every
		}
		if matches%every == 0 {
			ranks = append(ranks, rank)
		}
		matches++
		return nil
	})
	if matches < least {
		return nil, err
	}
	return ranks, err
}

// stretchFrom reads on from a row that goes until too many stay, and counts those of the stretch that go. The stretch
// reaches a little further both ways, for the rows of other shards.
func (s surveyor) stretchFrom(ctx context.Context, first int64) (stretch columns.Interval, rows int, _ error) {
	// So many rows must go to make up for each that stays. The margin is as wide as that many rows lie apart.
	const perHole, mostDebt, marginRows = 16, 16 * 32, 32
	stretch = columns.Interval{Least: first, Most: math.MaxInt64}
	debt, gone := 0, 0
	_, err := s.judge(ctx, within(s.whole, s.table, stretch), func(rank int64, goes bool) error {
		if !goes {
			if debt == 0 {
				stretch.Most = max(rank, first+1) - 1
			}
			if debt += perHole; debt > mostDebt {
				return errEnough
			}
			return nil
		}
		if gone++; gone <= marginRows {
			stretch.Least = first - int64(min(uint64(rank-first), uint64(first-math.MinInt64)))
		}
		if debt = max(debt-1, 0); debt == 0 {
			stretch.Most, rows = math.MaxInt64, gone
		}
		return nil
	})
	if errors.Is(err, errEnough) {
		err = nil
	}
	return stretch, rows, err
}

// screen fails unless it has judged as many rows as the store counts by other means.
func (s *session) screen(ctx context.Context, req ScreenRequest) (found Screened, _ error) {
	err := s.withSurveyor(ctx, req.Order, req.Shard, func(s surveyor) error {
		for _, stretch := range req.Stretches {
			var counted int64
			scan, inHole := within(s.whole, s.table, stretch), false
			scan.Recount = &counted
			read, err := s.judge(ctx, scan, func(rank int64, goes bool) error {
				switch isFull := len(found.Holes) > req.MostHoles; {
				case goes:
					found.Matches++
				case inHole || isFull && found.Holes[len(found.Holes)-1].Most >= stretch.Least:
					found.Holes[len(found.Holes)-1].Most = rank
				default:
					found.Holes = append(found.Holes, columns.Interval{Least: rank, Most: rank})
				}
				inHole = !goes
				return nil
			})
			if err == nil {
				err = confirmScan(req.Shard, counted, read)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return found, err
}

// countRetired finds how many of the shard's rows the load retires, by counting them with and without that.
func (c *corrector) countRetired(ctx context.Context) error {
	retirement := c.retiring.For(c.table, c.snapshot.At)
	if retirement == nil {
		return nil
	}
	for _, stretch := range c.retiring.Stretches {
		scan := within(c.wholeShard(ctx, c.table.Schema, c.snapshot.At, c.shard), c.table, stretch)
		before, err := c.Store.CountLocal(ctx, scan)
		if err != nil {
			return err
		}
		scan.Retiring = retirement
		after, err := c.Store.CountLocal(ctx, scan)
		if err != nil {
			return err
		}
		c.result.Corrected.Retired += before - after
	}
	return nil
}

// dropRetired leaves the rows that need deletions, and counts those of them that the screening has counted too.
func (c *corrector) dropRetired(rows *columns.Batch) {
	if c.retiring == nil {
		return
	}
	left := make([]uint32, 0, rows.Len)
	for i := range rows.Len {
		rank := rows.Columns[0].Rank(i)
		if c.retiring.Ranks.Covers(rank) {
			c.result.Corrected.MetRetired++
			continue
		} else if c.retiring.Stretches.Covers(rank) {
			c.result.Corrected.InHoles++
		}
		left = append(left, uint32(i))
	}
	rows.Keep(left)
}

// checkRetirement returns 1 if a shard has logged one. That must be the order's, for every index that the catalog has.
func (s *session) checkRetirement(ctx context.Context, req StageRequest, load *store.Load) (shards int, _ error) {
	if load.Retires == nil && req.Retiring == nil {
		return 0, nil
	}
	table, err := s.claimedTable(ctx)
	if err != nil {
		return 0, err
	} else if !reflect.DeepEqual(load.Retires, req.Retiring.For(table, req.Version)) {
		return 0, fault.New(fault.Corrupt, "verification failed on shard %d: it would retire other rows than the job has found", req.Shard)
	}
	return 1, nil
}
