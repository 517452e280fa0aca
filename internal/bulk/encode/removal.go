package encode

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Selection finds the stored rows that meet a condition. It belongs to one goroutine.
type Selection struct {
	ctx              context.Context
	table            *codec.Table
	matcher          *sqltype.Matcher
	reads            []bool // by column
	backfiller       *codec.Backfiller
	reader           *codec.RowReader
	row              []codec.Value
	others, extremes []int
}

// NewSelection binds a condition to the table. It stops between any two rows once ctx ends, since a condition can be costly.
func NewSelection(ctx context.Context, table *codec.Table, where schema.Condition) (*Selection, error) {
	matcher, err := sqltype.NewMatcher(table.Schema, where)
	if err != nil {
		return nil, err
	}
	return SelectionBy(ctx, table, matcher), nil
}

// SelectionBy is NewSelection for a matcher of the table's.
func SelectionBy(ctx context.Context, table *codec.Table, matcher *sqltype.Matcher) *Selection {
	width := len(table.Schema.Columns)
	s := &Selection{ctx: ctx, table: table, matcher: matcher, reads: make([]bool, width), reader: table.NewRowReader(matcher.Columns()), row: make([]codec.Value, width)}
	for _, position := range matcher.Columns() {
		s.reads[position] = true
	}
	s.backfiller = table.NewBackfiller(s.reads)
	return s
}

// Fields are those of a row's payload that it reads, and those of the columns that also marks.
func (s *Selection) Fields(also []bool) pages.Fields {
	want := make([]bool, len(s.reads))
	copy(want, also)
	s.Want(want)
	return s.table.Fields(0, want)
}

// Want marks the columns that it reads.
func (s *Selection) Want(want []bool) {
	for position, reads := range s.reads {
		want[position] = want[position] || reads
	}
}

// Others returns the positions of the rows that do not meet the condition, until the next call. The batch must have all that it reads.
func (s *Selection) Others(rows *columns.Batch) ([]int, error) {
	err := s.findOthers(rows)
	return s.others, err
}

// Span returns the keys of a shard's rows that all matches lie among. It may be empty.
func (s *Selection) Span(shard int) (lo, hi []byte) {
	t := s.table.Schema
	lo, hi = codec.IndexBounds(shard, t.ID, schema.PrimaryID)
	least, most := s.matcher.Bounds(t.Indexes[0].Columns[0])
	if most != nil {
		if after := codec.After(s.table.AppendValues(nil, 0, []codec.Value{*most})); after != nil {
			hi = slices.Concat(lo, after)
		}
	}
	if least != nil {
		lo = s.table.AppendValues(lo, 0, []codec.Value{*least})
	}
	return lo, hi
}

// Constraints lets a scan skip rows that do not meet the condition.
func (s *Selection) Constraints() []columns.Constraint {
	return s.table.Constraints(0, s.matcher.Bounds)
}

// Each visits the rows of a batch that meet the condition, in parts, and tells how many were judged for each.
func (s *Selection) Each(rows *columns.Batch, visit func(matches *columns.Batch, judged int) error) error {
	return s.backfiller.Each(s.ctx, rows, func(part *columns.Batch) error {
		judged := part.Len
		if err := s.narrow(part); err != nil {
			return err
		}
		return visit(part, judged)
	})
}

// Judge visits a batch in parts, each with the positions of its rows that do not meet the condition.
func (s *Selection) Judge(rows *columns.Batch, visit func(part *columns.Batch, others []int) error) error {
	return s.backfiller.Each(s.ctx, rows, func(part *columns.Batch) error {
		if err := s.findOthers(part); err != nil {
			return err
		}
		return visit(part, s.others)
	})
}

func failsOnRow(cause error) error {
	err := fault.New(fault.BadInput, "the condition fails on a stored row: %v", fault.AboutStored(cause))
	return err.WithCode(fault.From(cause).Code)
}

// allMatch judges only a few rows, and may report false though all match.
func (s *Selection) allMatch(rows *columns.Batch) (all bool) {
	if !s.matcher.IsBox() {
		return false
	}
	s.extremes, all = s.reader.Extremes(s.extremes[:0], rows)
	for i := 0; i < len(s.extremes) && all; i++ {
		all, _ = s.matcher.Matches(s.reader.Read(rows, s.extremes[i])) // a row that fails it does not match
	}
	return all && len(s.extremes) > 0
}

// TakesAll reports whether some bounds prove that all rows within them meet the condition.
func (s *Selection) TakesAll(bounds *columns.Bounds) bool {
	t := s.table.Schema
	mayBeNull := func(position int) bool { // a ticket never is
		return t.Columns[position].Nullable && !t.IsProvenance(position)
	}
	if t.Unproven != nil || slices.ContainsFunc(s.matcher.Columns(), mayBeNull) {
		return false
	}
	var corners columns.Batch
	return s.reader.Corners(&corners, s.table.Layout(0), bounds) && s.allMatch(&corners)
}

// findOthers lists the rows that do not meet the condition.
func (s *Selection) findOthers(rows *columns.Batch) error {
	s.others = s.others[:0]
	if s.allMatch(rows) {
		return s.ctx.Err()
	}
	for i := range rows.Len {
		if err := s.ctx.Err(); err != nil {
			return err
		} else if matches, err := s.matcher.Matches(s.reader.Read(rows, i)); err != nil {
			return failsOnRow(err)
		} else if !matches {
			s.others = append(s.others, i)
		}
	}
	return nil
}

func (s *Selection) narrow(rows *columns.Batch) error {
	if err := s.findOthers(rows); err != nil {
		return err
	}
	if len(s.others) == rows.Len {
		rows.Len = 0
	} else {
		rows.Remove(s.others)
	}
	return nil
}

// Has reports whether one stored row meets the condition.
func (s *Selection) Has(key, payload []byte) (bool, error) {
	if err := s.ctx.Err(); err != nil {
		return false, err
	} else if err := s.table.DecodeRow(s.row, key, payload, s.reads); err != nil {
		return false, err
	}
	matches, err := s.matcher.Matches(s.row)
	if err != nil {
		return false, failsOnRow(err)
	}
	return matches, nil
}

// Removal turns stored rows of one shard into what their deletions hold: the indexed columns, and NULL for the others.
// So the deletions of every index follow from those of the rows, as a load's entries do from its rows. It belongs to one goroutine.
type Removal struct {
	tally      *verify.LoadTally
	backfiller *codec.Backfiller
	// nulls has a whole batch of them for each field of the payload that no index has.
	nulls  []columns.Column
	hasher verify.Hasher
	rows   verify.Digest
}

// NewRemoval returns one that has seen no rows.
func NewRemoval(table *codec.Table, shard int) *Removal {
	r := &Removal{tally: verify.NewLoadTally(table, shard, nil)}
	r.backfiller = table.NewBackfiller(r.Columns())
	for i, indexed := range table.OwnFields(r.Columns()) {
		var made columns.Scratch
		made.Reset()
		for n := 0; n < columns.BatchLen && !indexed; n++ {
			made.Add(append(made.Text, codec.Null))
		}
		r.nulls = append(r.nulls, made.Column(table.Layout(0).Payload[i]))
	}
	return r
}

// Columns marks those that it reads.
func (r *Removal) Columns() []bool { return r.tally.Columns() }

// Reduce changes a batch of stored rows into their deletions.
func (r *Removal) Reduce(ctx context.Context, rows *columns.Batch) error {
	if err := r.backfiller.Fill(ctx, rows); err != nil {
		return err
	}
	if err := r.tally.Want(rows); err != nil {
		return err
	}
	for i, null := range r.nulls {
		if len(null.Cells) == 0 {
			continue
		}
		if null.Cells = null.Cells[:rows.Len]; null.Numbers != nil {
			null.Numbers = null.Numbers[:rows.Len]
		}
		rows.Payload()[i] = null
	}
	r.rows.Merge(r.hasher.Rows(rows))
	return nil
}

// Report has the digest of those deletions, and the entries that the stored rows call for.
func (r *Removal) Report() verify.Report {
	return verify.Report{Want: r.tally.Report().Want, Have: map[schema.IndexID]verify.Digest{schema.PrimaryID: r.rows}}
}
