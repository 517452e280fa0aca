package worker

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/yield"
	"bulkhead/internal/bulk/lineup"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store"
)

// linedUp reads both sides of a Lineup on one shard, of which this node has a replica.
type linedUp struct {
	*session
	Lineup
	shard int
	// Each list of files ascends. Removed has keys of stored rows that go. Aside has added rows as they came: see heirs.
	added, aside, removed []packed.File
	// removes is the job's condition, or nil.
	removes *sqltype.Matcher
	// want marks the columns that are read of a stored row.
	want []bool
	// layout is that of the files, and fields are their provenance.
	layout columns.Layout
	fields pages.Fields
}

func (s *session) withLineup(ctx context.Context, of Lineup, id int, use func(*linedUp) error) (err error) {
	l := &linedUp{session: s, Lineup: of, shard: id, want: make([]bool, len(s.recipe.Table.Columns))}
	s.planned.WantProvenance(l.want)
	if of.Removes != nil {
		if l.removes, err = sqltype.NewMatcher(s.recipe.Table, *of.Removes); err != nil {
			return err
		}
		for _, position := range l.removes.Columns() {
			l.want[position] = true
		}
	}
	staged := codec.New(of.OnDuplicate.DraftTable(s.recipe.Table))
	want := make([]bool, len(staged.Schema.Columns))
	staged.WantProvenance(want)
	l.layout, l.fields = staged.Layout(0), staged.OwnFields(want)
	var draft shard.Draft
	switch {
	case of.DryRun && of.Keepers[id] != 0:
		var release func()
		draft, release, err = s.dryDraft(ctx, of.Keepers[id], draftRequest{Job: s.job, Snapshot: of.Snapshot, Shard: id})
		defer release()
	case of.DryRun:
	case of.OnDuplicate != "":
		draft, err = s.Store.Draft(ctx, id, s.job)
	case of.Staged.Has(id):
		l.added, l.removed, err = s.Store.StagedRows(ctx, id, s.recipe.Table.ID, of.Version)
	}
	if err != nil {
		return err
	}
	for _, file := range draft.Rows {
		if file.Aside {
			l.aside = append(l.aside, packed.File{Path: file.Path})
		} else {
			l.added = append(l.added, packed.File{Path: file.Path})
		}
	}
	if of.OnDuplicate.Overwrites() {
		l.removed = l.added
	}
	return fault.AboutStored(use(l))
}

// each visits the rows of one side that have some origins. They are valid only during the visit.
func (l *linedUp) each(ctx context.Context, side lineup.Side, origins schema.OriginSet, visit func(lineup.Row) error) error {
	if side == lineup.Kept {
		return l.eachKept(ctx, origins, nil, visit)
	}
	aside := newKeyWalk(func(visit func(key []byte) error) error { return l.eachKey(l.aside, visit) })
	err := l.eachAdded(ctx, l.added, origins, func(row lineup.Row) error {
		if l.OnDuplicate == plan.Replace && aside.has(row.Key) {
			return nil
		}
		return visit(row)
	})
	if err = cmp.Or(aside.close(), err); err != nil {
		return err
	}
	return l.eachAdded(ctx, l.aside, origins, visit)
}

func (l *linedUp) storedScan(ctx context.Context) store.LocalScan {
	scan := l.wholeShard(ctx, l.recipe.Table, 0, l.shard)
	scan.Snapshot, scan.Issued, scan.Fields = l.Snapshot, !l.DryRun, l.planned.Fields(0, l.want)
	return scan
}

// stopAtMoved is errEnough if an added row, or a kept one of some origins, has left its first key. Few rows ever do, so
// bounds rule nearly all runs out.
func (l *linedUp) stopAtMoved(ctx context.Context, origins schema.OriginSet) error {
	stop := func(row lineup.Row) error {
		if row.FirstKey != nil {
			return errEnough
		}
		return nil
	}
	for _, file := range slices.Concat(l.added, l.aside) {
		err := packed.ReadColumns(file, l.layout, l.fields, func(rows *columns.Batch) error {
			p := l.planned.ProvenanceOf(rows)
			for i := range rows.Len {
				if !p.FirstKeys.InAll() || p.FirstKey(i) != nil {
					return errEnough
				}
			}
			return yield.Pause(ctx)
		})
		if err != nil {
			return err
		}
	}
	return l.eachKept(ctx, origins, l.planned.MovedConstraints(), stop)
}

// eachKept skips the runs whose bounds rule the origins out, and may skip the rows that fail some other constraints.
// It fails unless it has seen as many rows as the store counts.
//
// For a replace_where it visits only the rows of later imports. Its user has said which of the others may stay.
func (l *linedUp) eachKept(ctx context.Context, origins schema.OriginSet, also []columns.Constraint, visit func(lineup.Row) error) error {
	var seen, counted int64
	scan, table := l.storedScan(ctx), l.planned
	scan.Where, scan.Recount = append(table.OriginConstraints(origins), also...), &counted
	if l.Removes != nil {
		scan.Where = append(scan.Where, table.LaterConstraints(l.Removes.Line)...)
	}
	removed := newKeyWalk(func(visit func(key []byte) error) error { return l.eachKey(l.removed, visit) })
	backfiller, hasOld := table.NewBackfiller(l.want), origins.Has(table.Schema.OldOrigin())
	var joiner columns.Joiner
	err := l.Store.ScanBatches(ctx, scan, table.Layout(0), func(rows *columns.Batch) error {
		if seen += int64(rows.Len); !hasOld && table.ProvenanceOf(rows).Origins.Absent() {
			return nil
		}
		return backfiller.Each(ctx, rows, func(rows *columns.Batch) error {
			return l.eachOf(rows, origins, &joiner, func(i int, row lineup.Row) error {
				ticket := mvcc.Timestamp(table.ProvenanceOf(rows).Tickets.Numbers[i])
				if removed.has(row.Key) && (l.OnDuplicate == "" || !schema.IsLater(ticket, l.Ticket)) {
					return nil
				} else if l.Removes != nil && !schema.IsLater(ticket, l.Removes.Line) {
					return nil
				}
				return visit(row)
			})
		})
	})
	if err = cmp.Or(removed.close(), err); err != nil {
		return err
	}
	return confirmScan(l.shard, counted, seen)
}

// eachAdded leaves out the rows that on_duplicate skips.
func (l *linedUp) eachAdded(ctx context.Context, files []packed.File, origins schema.OriginSet, visit func(lineup.Row) error) (err error) {
	for i := 0; i < len(files) && err == nil; i++ {
		err = l.eachAddedBy(ctx, files[i], origins, visit)
	}
	return err
}

func (l *linedUp) eachAddedBy(ctx context.Context, file packed.File, origins schema.OriginSet, visit func(lineup.Row) error) error {
	taken := newKeyWalk(func(visit func(key []byte) error) error { return l.eachTaken(ctx, file, visit) })
	var joiner columns.Joiner
	err := packed.ReadColumns(file, l.layout, l.fields, func(rows *columns.Batch) error {
		if err := yield.Pause(ctx); err != nil {
			return err
		}
		return l.eachOf(rows, origins, &joiner, func(_ int, row lineup.Row) error {
			if row.Replaces = taken.has(row.Key); row.Replaces && l.OnDuplicate == plan.Skip {
				return nil
			}
			return visit(row)
		})
	})
	return cmp.Or(taken.close(), err)
}

// eachTaken visits the keys of a draft's file that stored rows have, unless the job's condition removes those anyway.
func (l *linedUp) eachTaken(ctx context.Context, file packed.File, visit func(key []byte) error) error {
	if l.OnDuplicate == "" {
		return nil
	}
	row := make([]codec.Value, len(l.want))
	return l.Store.ScanShared(ctx, l.storedScan(ctx), file.Path, func(key, payload []byte) error {
		if l.removes != nil {
			if err := l.planned.DecodeRow(row, key, payload, l.want); err != nil {
				return err
			} else if goes, err := l.removes.Matches(row); goes || err != nil {
				return err
			}
		}
		return visit(key[codec.PrefixLen:])
	})
}

// eachOf visits the rows of a batch that have some origins, with their positions.
func (l *linedUp) eachOf(rows *columns.Batch, origins schema.OriginSet, joiner *columns.Joiner, visit func(int, lineup.Row) error) error {
	p := l.planned.ProvenanceOf(rows)
	if p.Origins.Numbers == nil || !p.FirstKeys.InAll() {
		return fault.New(fault.Corrupt, "some rows on shard %d have no origin", l.shard)
	}
	var keys *columns.Column
	for i, origin := range p.Origins.Numbers {
		if !origins.Has(schema.Origin(origin)) {
			continue
		} else if keys == nil {
			keys = joiner.Join(nil, rows.Key(), nil, rows.Len)
		}
		row := lineup.Row{Origin: schema.Origin(origin), Key: keys.Cells[i].In(keys.Text), FirstKey: p.FirstKey(i)}
		if err := visit(i, row); err != nil {
			return err
		}
	}
	return nil
}

func (l *linedUp) eachKey(files []packed.File, visit func(key []byte) error) (err error) {
	var joiner columns.Joiner
	for i := 0; i < len(files) && err == nil; i++ {
		err = packed.ReadColumns(files[i], l.layout, make(pages.Fields, len(l.layout.Payload)), func(rows *columns.Batch) error {
			l.advance(1)
			keys := joiner.Join(nil, rows.Key(), nil, rows.Len)
			for _, cell := range keys.Cells {
				if err := visit(cell.In(keys.Text)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return err
}

// keyWalk follows a scan of ascending keys, beside another. It begins that scan only when it is first asked.
type keyWalk struct {
	next    func() ([]byte, bool)
	stop    func()
	current []byte
	ended   bool
	err     error
}

func newKeyWalk(scan func(visit func(key []byte) error) error) *keyWalk {
	w := new(keyWalk)
	w.next, w.stop = iter.Pull(func(yield func([]byte) bool) {
		w.err = scan(func(key []byte) error {
			if !yield(key) {
				return errEnough
			}
			return nil
		})
	})
	return w
}

// has must be given ascending keys. Its answers hold only if close then returns nil.
func (w *keyWalk) has(key []byte) bool {
	for !w.ended && bytes.Compare(w.current, key) < 0 {
		var more bool
		w.current, more = w.next()
		w.ended = !more
	}
	return !w.ended && slices.Equal(w.current, key)
}

func (w *keyWalk) close() error {
	if w.stop(); errors.Is(w.err, errEnough) {
		return nil
	}
	return w.err
}
