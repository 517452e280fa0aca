package worker

import (
	"bytes"
	"context"
	"errors"
	"math"
	"reflect"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/worklist"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// What a removal asks before its tasks, to learn which rows it can retire. A rank is always that of the first field of
// a row's primary key. Both answers follow from the rows at the job's version alone, so every coordinator gets the same.
const (
	// FindStretches judges the rows of one shard.
	FindStretches = wire.Method[StretchesRequest, Stretches]("bulk.findstretches")
	// Screen finds the rows that stay in some stretches of each shard.
	Screen = worklist.Method[ScreenRequest, int, Screened]("bulk.screen")
)

// StretchesRequest asks for those that have at least so many rows which go.
type StretchesRequest struct {
	Order
	Shard, LeastRows int
}

// Stretches are the Ranks at which nearly all of a shard's rows go.
type Stretches struct {
	Ranks columns.Intervals
	// Spans cover them, and the gaps that have too few rows to be worth another scan.
	Spans columns.Intervals
	// Near is about how far a few rows lie apart in the densest of them.
	Near uint64
	// Matches counts all of the shard's rows that go.
	Matches int64
}

// ScreenRequest bounds the holes of the answer. The last then takes the rest of its stretch.
type ScreenRequest struct {
	Order
	MostHoles int
	// Two rows that stay share a hole if they are Near.
	Stretches
}

// Screened is what the spans of some stretches hold.
type Screened struct {
	// Holes cover all rows of the stretches that stay, and Matches counts the rows of the spans that go.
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
	doomed, err := order.Recipe.Doom().Matcher(table.Schema)
	if err != nil {
		return err
	}
	selection := encode.SelectionBy(ctx, table, doomed)
	whole := s.wholeShard(ctx, table.Schema, order.Version, shard)
	whole.Fields, whole.Issued = selection.Fields(nil), true
	return fault.AboutStored(use(surveyor{table, selection, s.Store, whole}))
}

// within narrows a scan of a shard's rows to some ranks.
func within(scan store.LocalScan, table *codec.Table, ranks columns.Interval) store.LocalScan {
	prefix, field := slices.Clip(scan.Lo[:codec.PrefixLen]), table.Layout(0).Key[0]
	if ranks.Least > math.MinInt64 {
		scan.Lo = slices.MaxFunc([][]byte{scan.Lo, columns.AppendRank(prefix, field, ranks.Least)}, bytes.Compare)
	}
	if ranks.Most < math.MaxInt64 {
		scan.Hi = slices.MinFunc([][]byte{scan.Hi, columns.AppendRank(prefix, field, ranks.Most+1)}, bytes.Compare)
	}
	return scan
}

// judged counts the rows that a scan has read. Some are unranked, since their keys begin with too large a number.
type judged struct{ rows, matches, unranked int64 }

// judge visits the rows that have a rank, in order, and tells whether each goes.
func (s surveyor) judge(ctx context.Context, scan store.LocalScan, visit func(rank int64, goes bool) error) (read judged, _ error) {
	err := s.store.ScanBatches(ctx, scan, s.table.Layout(0), func(rows *columns.Batch) error {
		read.rows += int64(rows.Len)
		return s.selection.Judge(rows, func(part *columns.Batch, others []int) error {
			read.matches += int64(part.Len - len(others))
			for i := range part.Len {
				stays := len(others) > 0 && others[0] == i
				if stays {
					others = others[1:]
				}
				if rank := part.Columns[0].Rank(i); rank.Least != rank.Most {
					read.unranked++
				} else if err := visit(rank.Least, !stays); err != nil {
					return err
				}
			}
			return nil
		})
	})
	return read, err
}

func (s *session) findStretches(ctx context.Context, req StretchesRequest) (found Stretches, _ error) {
	found.Near = math.MaxUint64
	err := s.withSurveyor(ctx, req.Order, req.Shard, func(s surveyor) (err error) {
		var starts []int64
		starts, found.Matches, err = s.sampleMatches(ctx, req.LeastRows)
		reached := columns.Nothing
		for i := 0; i < len(starts) && err == nil; i++ {
			if starts[i] <= reached.Most && reached != columns.Nothing {
				continue
			}
			var rows int
			if reached, rows, err = s.stretchFrom(ctx, starts[i]); rows >= req.LeastRows {
				found.Ranks, found.Near = append(found.Ranks, reached), min(found.Near, uint64(starts[i]-reached.Least)/nearInMargin)
			}
		}
		if found.Ranks = columns.Unite(found.Ranks); err == nil {
			found.Spans, err = s.spansOf(ctx, found.Ranks)
		}
		return err
	})
	return found, err
}

// rowsPerScan is about how many rows are read in the time that it takes to begin a scan, which opens a page of each lane.
const rowsPerScan = 4096

func (s surveyor) spansOf(ctx context.Context, stretches columns.Intervals) (spans columns.Intervals, _ error) {
	for i, stretch := range stretches {
		rows := 0
		if i > 0 {
			gap := within(s.whole, s.table, columns.Interval{Least: stretches[i-1].Most, Most: stretch.Least})
			err := s.store.ScanBatches(ctx, gap, s.table.Layout(0), func(batch *columns.Batch) error {
				if rows += batch.Len; rows >= rowsPerScan {
					return errEnough
				}
				return nil
			})
			if err != nil && !errors.Is(err, errEnough) {
				return nil, err
			}
		}
		if i == 0 || rows >= rowsPerScan {
			spans = append(spans, stretch)
		}
		spans[len(spans)-1].Most = stretch.Most
	}
	return spans, nil
}

// A stretch's margin is as wide as marginRows lie apart, and nearInMargin times Stretches.Near.
const marginRows, nearInMargin = 32, 8

// sampleMatches returns the ranks of evenly spread rows that go, from the first on, unless fewer than least go.
// It also counts all that go.
func (s surveyor) sampleMatches(ctx context.Context, least int) (ranks []int64, all int64, _ error) {
	const mostSamples = 64
	scan := s.whole
	scan.Lo, scan.Hi = s.selection.Span(codec.ShardOf(scan.Lo))
	if scan.Where = s.selection.Constraints(); slices.Compare(scan.Lo, scan.Hi) >= 0 {
		return nil, 0, nil
	}
	matches, every := 0, 1
	read, err := s.judge(ctx, scan, func(rank int64, goes bool) error {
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
		ranks = nil
	}
	return ranks, read.matches, err
}

// stretchFrom reads on from a row that goes until too many stay, and counts those of the stretch that go. The stretch
// reaches a little further both ways, for the rows of other shards.
func (s surveyor) stretchFrom(ctx context.Context, first int64) (stretch columns.Interval, rows int, _ error) {
	// So many rows must go to make up for each that stays.
	const perHole, mostDebt = 16, 16 * 32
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

func (s *session) screen(ctx context.Context, req ScreenRequest, shard int) (found Screened, _ error) {
	err := s.withSurveyor(ctx, req.Order, shard, func(v surveyor) (err error) {
		for i := 0; i < len(req.Spans) && err == nil; i++ {
			err = v.screen(ctx, req, req.Spans[i], &found)
			if undo, is := req.Recipe.Correction.Kind.(plan.UndoLoad); is && err == nil {
				then := s.afterLoad(ctx, undo.Load, shard)
				err = v.screenMoved(ctx, req.Spans[i], undo.Load, then, found.holeMaker(req))
			}
		}
		return err
	})
	return found, err
}

// screen reads only the runs that may have a row which stays. It fails unless it has judged as many rows of those as the
// store counts by other means.
func (s surveyor) screen(ctx context.Context, req ScreenRequest, span columns.Interval, found *Screened) error {
	scan := within(s.whole, s.table, span)
	rows, err := s.store.CountRows(ctx, scan)
	if err != nil {
		return err
	}
	var counted int64
	scan.Recount, scan.Except = &counted, func(bounds *columns.Bounds) bool {
		return bounds.Of(s.table.Layout(0), 0) != columns.Everything && s.selection.TakesAll(bounds)
	}
	spare := found.holeMaker(req)
	read, err := s.judge(ctx, scan, func(rank int64, goes bool) error {
		if goes {
			return nil
		}
		rows--
		spare(rank)
		return nil
	})
	if found.Matches += rows - read.unranked; err != nil {
		return err
	}
	return confirmScan(codec.ShardOf(scan.Lo), counted, read.rows)
}

// holeMaker returns a function that takes the ranks of rows that stay, in order.
func (s *Screened) holeMaker(req ScreenRequest) func(rank int64) {
	holed := columns.Nothing // the stretch of the last hole
	return func(rank int64) {
		n, hole := len(s.Holes), columns.Interval{Least: rank, Most: rank}
		if holed.Overlaps(hole) && (n > req.MostHoles || uint64(rank-s.Holes[n-1].Most) <= req.Near) {
			s.Holes[n-1].Most = rank
		} else if stretch := req.Ranks.Touching(hole); len(stretch) > 0 {
			s.Holes, holed = append(s.Holes, hole), stretch[0]
		}
	}
}

// screenMoved spares the rows that have an undone load's ticket under a key that the load did not write, as a row does
// that was given another. It reads only those that have been written since.
func (s surveyor) screenMoved(ctx context.Context, span columns.Interval, load fence.PastLoad, then store.LocalScan, spare func(rank int64)) error {
	now := within(s.whole, s.table, span)
	now.Fields = nil
	since := shard.Since{Snapshot: then.Snapshot, Settled: load.Version, NoDeletions: true}
	rows, first := rowComparer{table: s.table}, packed.RowField{InKey: true, Layout: s.table.Layout(0).Key[:1]}
	var cutter columns.Cutter
	return s.store.WithFinder(ctx, then, func(ctx context.Context, findLoaded store.Finder) error {
		return s.store.ScanChanges(ctx, now, since, func(key, payload []byte, live bool) error {
			if ticket, err := rows.ticketOf(key, store.Row{Payload: payload, Live: live}); ticket != load.Ticket || err != nil {
				return err
			}
			loaded, err := findLoaded(key)
			if err != nil {
				return err
			} else if ticket, err := rows.ticketOf(key, loaded); ticket == load.Ticket || err != nil {
				return err
			}
			if rank := first.RankIn(&cutter, key[codec.PrefixLen:], nil); rank.Least == rank.Most {
				spare(rank.Least)
			}
			return nil
		})
	})
}

// besideRetired returns the parts of a scan that lie around the widest ranges which the load retires. The rows that are
// passed over must pay for each part.
func (c *corrector) besideRetired(scan store.LocalScan) (parts []store.LocalScan) {
	const mostPassed = 64
	left := columns.Intervals{columns.Everything}
	if c.retiring != nil {
		// The keys of unranked rows lie beyond both ends, and are never retired.
		ends := columns.Intervals{{Least: math.MinInt64, Most: math.MinInt64}, {Least: math.MaxInt64, Most: math.MaxInt64}}
		left = left.Without(c.retiring.Ranks.Widest(int(min(1+c.retiring.Witnessed/rowsPerScan, mostPassed))).Without(ends))
	}
	for _, ranks := range left {
		if part := within(scan, c.table, ranks); bytes.Compare(part.Lo, part.Hi) < 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// countRetired finds how many of the shard's rows the load retires, by counting them with and without that.
// That and the screening go by the heads of runs, so on one shard they must agree with a look at each row.
func (c *corrector) countRetired(ctx context.Context) error {
	retirement := c.retiring.For(c.table, c.snapshot.At)
	if retirement == nil {
		return nil
	}
	for _, span := range c.retiring.Spans {
		scan := within(c.wholeShard(ctx, c.table.Schema, c.snapshot.At, c.shard), c.table, span)
		scan.Issued = true
		before, err := c.Store.CountRows(ctx, scan)
		if err != nil {
			return err
		}
		scan.Retiring = retirement
		after, err := c.Store.CountRows(ctx, scan)
		if err != nil {
			return err
		}
		c.result.Corrected.Retired += before - after
	}
	if gone := c.result.Corrected.Retired + c.selected; c.shard == plan.WitnessShard && c.selection != nil && gone != c.retiring.Witnessed {
		const message = "verification failed on shard %d: %d rows would be removed, but %d meet the condition"
		return fault.New(fault.Corrupt, message, c.shard, gone, c.retiring.Witnessed)
	}
	return nil
}

// countInHoles is for rows that meet the condition and get deletions. The screening has counted those in its spans too.
func (c *corrector) countInHoles(matches *columns.Batch) {
	for i := 0; i < matches.Len && c.retiring != nil; i++ {
		if c.retiring.Spans.Covers(matches.Columns[0].Rank(i)) {
			c.result.Corrected.InHoles++
		}
	}
}

// dropRetired leaves the rows that need deletions.
func (c *corrector) dropRetired(rows *columns.Batch) {
	if c.retiring == nil {
		return
	}
	left := make([]uint32, 0, rows.Len)
	for i := range rows.Len {
		if c.retiring.Ranks.Covers(rows.Columns[0].Rank(i)) {
			c.result.Corrected.MetRetired++
		} else {
			left = append(left, uint32(i))
		}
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
	}
	ordered := req.Retiring.For(table, req.Version)
	if ordered != nil && load.Retires != nil {
		ordered.Reason = load.Retires.Reason
	}
	if !reflect.DeepEqual(load.Retires, ordered) {
		return 0, fault.New(fault.Corrupt, "verification failed on shard %d: it would retire other rows than the job has found", req.Shard)
	}
	return 1, nil
}
