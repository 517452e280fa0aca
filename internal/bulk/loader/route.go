package loader

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/encode"
	"bulkhead/internal/bulk/stage"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog/skips"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

var (
	errAlone       = errors.New("the batch must stage its own rows")
	errInterrupted = errors.New("the batch has run out of time, or its job has ended")
)

// router does all of a batch's work on rows that comes before its shards'. It runs on the batch's gateway.
type router struct {
	*Service
	in    *Input
	tx    *txn.Txn
	codec *codec.Table
	rows  []row
	settlement
	out routing
	// held is the bytes of its entries and of the stored rows that it has met.
	held int64

	// added has the hashes of the unique keys that it adds, and others of those that it deletes or guards.
	added, others []uint64

	// sought are the keys to look up, if it isWary: see wary.go.
	isWary bool
	sought [][]byte

	streams *encode.Streams
	cutter  columns.Cutter
	scratch []byte
}

// routing is a batch's routed rows, with what only its gateway needs of them.
type routing struct {
	routed
	began             time.Time
	generation        uint64
	replaced, leftOut int
	skipped           skips.Keys
}

// Route may come before Deliver, while the Files and the Member's Publication are still being filled in.
func (s *Service) Route(ctx context.Context, in *Input) {
	ctx, cancel := in.Bound(ctx)
	defer cancel()
	defer func(began time.Time) { in.routingTook += time.Since(began) }(time.Now())
	in.failure = s.route(ctx, in)
	if errors.Is(in.failure, errNeedsRoom) {
		if in.failure = in.Memory.takeExcess(ctx, s.room(in.Shards)); in.failure == nil {
			in.failure = s.route(ctx, in)
		}
	}
	if in.failure == nil {
		in.Memory.keepExcess(in.routing.Size - in.allowance())
	} else if in.Memory.keepExcess(0); ctx.Err() != nil {
		in.failure = errInterrupted
	}
}

func (s *Service) route(ctx context.Context, in *Input) error {
	r := &router{Service: s, in: in, out: routing{began: time.Now()}}
	if err := r.route(s.Store.Gate().Ahead(ctx)); err != nil {
		return err
	}
	r.out.replaced, r.out.leftOut, r.out.skipped = len(r.replaced), len(r.isLeftOut), r.skippedKeys
	layout, _ := s.Catalog.Map()
	r.out.ID, r.out.Gateway = rand.Text(), layout.Nodes[s.Node].Addr
	in.routing = new(r.out)
	return nil
}

func (r *router) route(ctx context.Context) (err error) {
	defer goroutines.Recover("routing a batch", &err)
	in := r.in
	r.rows = in.Rows.split(int(in.Digest.Count))
	// The older a correction's snapshot, the likelier that a writer changes one of its rows and spoils its tick.
	const fresh = 250 * time.Millisecond
	if r.tx, in.First = in.First, nil; r.tx != nil && (in.OnDuplicate == "" || time.Since(in.SentAt) < fresh) {
		r.out.began = in.SentAt
	} else if r.tx, err = r.Txns.Begin(ctx); err != nil {
		return err
	}
	defer r.tx.Rollback()
	table, found := r.tx.View().TableByID(in.Table)
	if !found || !in.fits(table) {
		return errStale
	}
	r.codec, r.out.generation = r.tables.at(table), table.Generation
	r.out.Read, r.out.Ticket = r.tx.Snapshot(table), in.Ticket
	var sampling goroutines.Group
	if r.isWary = r.repeaters.areCommon(in.Table); in.OnDuplicate != "" {
		err = r.settle(ctx)
	} else {
		sampling.Go(func() error { return r.checkSample(ctx) })
	}
	if err == nil {
		err = cmp.Or(r.routeAll(ctx), sampling.Wait())
	}
	if err != nil {
		return err
	}
	return r.checkSought(ctx)
}

func (r *router) routeAll(ctx context.Context) error {
	defer r.Store.Gate().Precede()()
	table := r.codec.Schema
	indexes := make([]int, len(table.Indexes))
	for i := range indexes {
		indexes[i] = i
	}
	r.streams, r.out.Parts = encode.NewStreams(r.codec, indexes), newParts(table.Shards, len(r.in.Rows))
	for _, step := range []func(context.Context) error{r.checkUnproven, r.addRows, r.addDeletions, r.addGuards} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	const sampled = 32
	if slices.Sort(r.added); len(slices.Compact(r.added)) < len(r.added) {
		return errAlone
	}
	lowest := append(r.others, r.added[:min(len(r.added), sampled)]...)
	slices.Sort(lowest)
	r.out.Sample = slices.Clone(lowest[:min(len(lowest), sampled)])
	for shard, p := range r.out.Parts {
		if r.out.Size += int64(len(p)); len(p) > 0 {
			r.out.Reached.Add(shard)
		}
	}
	return nil
}

func (r *router) addRows(ctx context.Context) error {
	var received verify.Digest
	var hasher verify.Hasher
	var leftOut []int
	var operations []operation
	var origins []int64
	first, stamper := 0, r.codec.NewStamper()
	err := eachBatch(&r.cutter, r.codec.Layout(0), r.rows, func(rows *columns.Batch) error {
		received.Merge(hasher.Rows(rows))
		leftOut, operations = leftOut[:0], operations[:0]
		for i := range rows.Len {
			switch {
			case r.isLeftOut[first+i]:
				leftOut = append(leftOut, i)
			case r.heirs[first+i] != nil:
				operations = append(operations, inherits)
			default:
				operations = append(operations, adds)
			}
		}
		origins = append(origins[:0], r.codec.ProvenanceOf(rows).Origins.Numbers...)
		stamper.Originate(rows, origins, r.out.Ticket)
		if next := first - 1; len(r.heirs) > 0 {
			stamper.Replace(rows, func([]byte) []codec.Value {
				next++
				return r.heirs[next]
			})
		}
		first += rows.Len
		if rows.Remove(leftOut); rows.Len == 0 {
			return nil
		}
		r.out.Added.Merge(hasher.Rows(rows))
		return cmp.Or(r.place(rows, adds, operations), yield.Pause(ctx))
	})
	if err == nil && (received != r.in.Digest || int(r.out.Added.Count)+len(r.isLeftOut) != len(r.rows)) {
		return stage.NotVerified(errors.New("the rows of a batch differ from those that its tasks read"))
	}
	return err
}

func (r *router) addDeletions(ctx context.Context) error {
	if len(r.replaced) == 0 {
		return nil
	}
	removal := encode.NewRemoval(r.codec, encode.AnyShard)
	going := r.codec.NewBatcher(func(rows *columns.Batch) error {
		if err := removal.Reduce(ctx, rows); err != nil {
			return err
		}
		return r.place(rows, deletes, nil)
	})
	for _, stored := range r.replaced {
		if err := going.Add(stored.key, stored.payload); err != nil {
			return err
		}
	}
	err := going.Flush()
	r.out.Removed = removal.Report()
	return err
}

// addGuards keeps writers off the stored rows that the batch has skipped its own for.
func (r *router) addGuards(context.Context) error {
	return eachBatch(&r.cutter, r.codec.Layout(0), r.skipped, func(rows *columns.Batch) error {
		return r.place(rows, guards, nil)
	})
}

// checkUnproven leaves a row that breaks a constraint which is being added to a job, which can wait for that migration.
func (r *router) checkUnproven(ctx context.Context) error {
	if r.codec.Schema.Unproven == nil {
		return nil
	}
	table := codec.New(r.codec.Schema.AsConstrained())
	for _, constraint := range r.codec.Schema.Unproven.Constraints {
		breach, err := encode.NewBreach(ctx, table, constraint)
		if err == nil {
			err = eachBatch(&r.cutter, table.Layout(0), r.rows, func(rows *columns.Batch) error {
				return breach.Find(rows, func(*columns.Batch) error { return errAlone })
			})
		}
		if err != nil {
			return errAlone
		}
	}
	return nil
}

// place gives each shard the entries of some rows, in all indexes. The rows themselves may each have their own operation.
func (r *router) place(rows *columns.Batch, op operation, ofRows []operation) error {
	hashes := &r.others
	if op == adds {
		hashes = &r.added
	}
	return r.streams.Each(rows, encode.AnyShard, func(position int, entries *columns.Batch, shards []uint16) error {
		if op == guards && position > 0 {
			return nil
		}
		if op == adds && codec.CheckKeys(entries) != nil { // the index may be newer than the batch
			return errAlone
		}
		index, f := r.codec.Schema.Indexes[position], fileOf(op, position)
		bytes := 0
		for i, shard := range shards {
			if position == 0 && ofRows != nil {
				f = fileOf(ofRows[i], 0)
			}
			key := columns.AppendEntry(r.scratch[:0], entries.Key(), i)
			r.scratch = columns.AppendEntry(key, entries.Payload(), i)
			bytes += r.out.Parts[shard].add(f, len(key), r.scratch)
			if position == 0 || index.Unique {
				*hashes = append(*hashes, hashOf(index.ID, key))
				if op == adds {
					r.seek(shard, index.ID, key)
				}
			}
		}
		return r.spend(bytes, len(shards))
	})
}

func hashOf(index schema.IndexID, key []byte) uint64 { return xxh3.HashSeed(key, uint64(index)) }
