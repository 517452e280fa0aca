package loaded

import (
	"context"
	"slices"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/txn"
)

// Between two snapshots, what Export gives usually only grows, by the Loads and labels of the jobs that were published.
// It also changes with what fence.HistoryChanged reports, and when the table takes the name of a source.

// loadsAtOnce are resolved together.
const loadsAtOnce = 1024

// resolving returns a function that takes stored Loads and visits those that count, and one that ends them.
func (r *reader) resolving(ctx context.Context, visit func(Load) error) (add func(storedLoad) error, finish func() error) {
	var batch []storedLoad
	var files int
	finish = func() error {
		var jobs []uint64
		for _, stored := range batch {
			jobs = append(jobs, stored.By.Job)
		}
		err := r.readJobs(ctx, jobs)
		for i := 0; i < len(batch) && err == nil; i++ {
			var counts bool
			load := batch[i].Load
			if load.Holding, counts = r.resolve(batch[i].By, load.Holding); counts {
				err = visit(load)
			}
		}
		if batch, files = nil, 0; len(r.jobs) > loadsAtOnce { // a table may have had millions
			clear(r.jobs)
		}
		return err
	}
	return func(stored storedLoad) error {
		batch, files = append(batch, stored), files+len(stored.Load.Files)
		if len(batch) < loadsAtOnce && files < 4*digestsAtOnce {
			return nil
		}
		return finish()
	}, finish
}

// eachLoad visits those that count, and whose last origins are not below one.
func (r *reader) eachLoad(ctx context.Context, from schema.Origin, visit func(Load) error) error {
	if err := r.readState(ctx); err != nil {
		return err
	}
	add, finish := r.resolving(ctx, visit)
	err := scan(ctx, r, r.spreadRangeOf(kindLoad, bigEndian(uint64(from))), func(_ []byte, stored storedLoad) error { return add(stored) })
	if err != nil {
		return err
	}
	return finish()
}

// Export visits the table's Loads, and its labels as more, as of a timestamp that the safe point has not passed.
func (l Ledger) Export(ctx context.Context, at mvcc.Timestamp, visit func(Load) error) (Summary, error) {
	state, err := l.export(ctx, at, 0, true, visit)
	if err != nil || len(state.pending) == 0 {
		return state.Summary, err
	}
	// A restored table has no donors to ask.
	e, err := l.eachInherited(ctx, state.pending, visit)
	return Summary{Gap: state.join(e.Summary.Gap), Former: state.Former || e.Summary.Former, Converted: state.Converted, Pending: true}, err
}

func (l Ledger) export(ctx context.Context, at mvcc.Timestamp, from schema.Origin, withLabels bool, visit func(Load) error) (state State, _ error) {
	if withLabels {
		if err := l.visitLabels(ctx, at, 0, visit); err != nil {
			return state, err
		}
	}
	err := l.viewAt(ctx, at, func(r *reader) (err error) {
		state, err = l.exportLoads(ctx, r, from, visit)
		return err
	})
	return state, err
}

// exportLoads is eachLoad for a table that may still have an earlier release's records.
func (l Ledger) exportLoads(ctx context.Context, r *reader, from schema.Origin, visit func(Load) error) (State, error) {
	if err := r.readState(ctx); err != nil {
		return State{}, err
	}
	state := r.state
	if !state.unconverted {
		return state, r.eachLoad(ctx, from, visit)
	}
	former, err := l.readFormer(ctx, r)
	if err == nil {
		state.Summary, err = former.eachLoad(ctx, func(_ uint64, load Load) error { return visit(load) })
	}
	return state, err
}

// Record is a key of a table's ledger, without its prefix, and its value.
type Record struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
}

// Size is about what it takes in memory.
func (r Record) Size() int {
	const overhead = 64
	return len(r.Key) + len(r.Value) + overhead
}

// LoadKeys spans the keys of the Records that a Growth needs.
func LoadKeys() txn.Span { return txn.Span{Lo: []byte{kindLoad}, Hi: []byte{kindLoad + 1}} }

// AllKeys spans those of all Records that a job can write.
func AllKeys() txn.Span { return txn.Span{Hi: []byte{kindFormerMarks}} }

// Growth is what a ledger has gained since an earlier snapshot.
type Growth struct {
	// After is that snapshot.
	After mvcc.Timestamp
	// Records visits some within LoadKeys. They include all that were written since the first claim of a job that had
	// not been published by then.
	Records func(visit func([]Record) error) error
}

// Summarize is Export without the Loads.
func (l Ledger) Summarize(ctx context.Context, at mvcc.Timestamp) (summary Summary, _ error) {
	err := l.persist(ctx, func() (err error) {
		summary, err = l.ExportGrowth(ctx, at, Growth{}, nil)
		return err
	})
	return summary, err
}

// ExportGrowth is Export for a Growth alone. It may repeat some Loads that the earlier snapshot had.
func (l Ledger) ExportGrowth(ctx context.Context, at mvcc.Timestamp, g Growth, visit func(Load) error) (summary Summary, _ error) {
	err := l.viewAt(ctx, at, func(r *reader) error {
		if err := r.readState(ctx); err != nil {
			return err
		}
		state := r.state
		if state.unconverted {
			former, err := l.readFormer(ctx, r)
			if err != nil {
				return err
			}
			state.Summary = former.convertedSummary()
		}
		summary = state.Summary
		if g.Records == nil {
			return nil
		}
		if err := l.visitLabels(ctx, at, g.After, visit); err != nil {
			return err
		}
		add, finish := r.resolving(ctx, visit)
		err := g.Records(func(page []Record) error {
			for _, record := range page {
				var stored storedLoad
				if err := wire.Unmarshal(record.Value, &stored); err != nil {
					return err
				}
				if err := add(stored); err != nil {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return finish()
	})
	return summary, err
}

// Adopt gives a restored table the Loads that export passes to add. They count once the job has been published as Sealed.
// It may be repeated.
func (l Ledger) Adopt(ctx context.Context, job catalog.Job, export func(add func(Load) error) (Summary, error)) error {
	var summary Summary
	w := writer{Ledger: l, job: job}
	err := w.write(ctx, func(add func(stamp, Load) error) (err error) {
		summary, err = export(func(load Load) error { return add(stamp{Job: job.ID, Epoch: job.Epoch}, load) })
		return err
	})
	if err != nil {
		return err
	}
	return l.update(ctx, func(r *reader) error { return r.putEvent(event{Summary: summary}) })
}

// Continues reports whether a table's Loads still count as they did when it had an earlier definition and Summary, and
// it has inherited none since.
func Continues(earlier, t *schema.Table, summary Summary) bool {
	isSame := func(a, b schema.Donor) bool { return a.Key() == b.Key() }
	return slices.Equal(earlier.Lineage.Replaced(), t.Lineage.Replaced()) && slices.EqualFunc(earlier.Inheritance(), t.Inheritance(), isSame) &&
		earlier.Lineage.Revived == t.Lineage.Revived && !summary.Pending
}
