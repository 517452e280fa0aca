package encode

import (
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// markPartial fills the columns that follow the table's own in the vectors.
func (r *rows) markPartial(lines []int64, bad []*convert.BadValue) {
	marks := r.vectors[len(r.recipe.Table.Columns):]
	r.converter.FindLacking(&marks[plan.LacksColumn], r.vectors, bad)
	marks[plan.PieceColumn].Reset(len(lines))
	lanes.Fill(marks[plan.PieceColumn].Ints, int64(plan.PieceNumber(r.assignment.ID, r.piece)))
	marks[plan.LineColumn].Reset(len(lines))
	copy(marks[plan.LineColumn].Ints, lines)
}

// Match says what a shard has under the key of a partial row.
type Match uint8

const (
	// Unstored is no row, so the partial one is added with its defaults.
	Unstored Match = iota
	// Updated is a row over which the partial one is laid.
	Updated
	// Stays is the row of a later import, so the partial one is left out.
	Stays
)

// Merge is one shard's work on a draft of partial rows.
type Merge struct {
	// Draft visits those, in key order.
	Draft Scan
	// Stored is asked for each of their keys in turn. The payload need last only until the next call.
	Stored func(key []byte) (_ Match, payload []byte)
	// Put takes the resulting rows, and the stored ones whose place some of them take. It may change the latter.
	Put func(rows, replaced *columns.Batch) error
}

// Run judges the resulting rows as Read does a file's. The Piece of a bad row is a plan.PieceNumber.
func (job Merge) Run(ctx context.Context, recipe *plan.Recipe, table *codec.Table, a plan.Assignment) (plan.Result, error) {
	whole := *recipe
	whole.Input.Kind, whole.Columns, whole.Transform, whole.Options.OnDuplicate = plan.ReadFiles{}, nil, nil, ""
	m := &merging{job: job, draft: codec.New(recipe.Options.OnDuplicate.DraftTable(table.Schema)), want: make([]bool, len(table.Schema.Columns))}
	var err error
	if m.rows, err = newRows(ctx, &whole, table, a, m.addMerged); err != nil {
		return plan.Result{}, err
	}
	defer m.builder.Close()
	defer m.converter.Close()
	m.merger, m.stamp, m.auto = convert.NewMerger(m.converter), m.inherit, -1
	m.writable = table.Schema.Writable()
	for position := range m.want {
		if m.want[position] = slices.Contains(m.writable, position) || table.Schema.IsProvenance(position); table.InValue(position) {
			m.inPayload = append(m.inPayload, position)
		}
	}
	m.backfiller = table.NewBackfiller(m.want)

	err = job.Draft(m.addBatch)
	result, found := m.result, &m.result.Corrected
	result.Filtered = 0
	if last, tooMany := errors.AsType[*format.Error](err); tooMany {
		if result.Failure, err = last, nil; result.Unlisted == 0 {
			result.Failure = &result.BadRows[len(result.BadRows)-1]
		}
	} else if made := result.Rows.Count + uint64(result.BadRowCount()) + found.Skipped.Count; err == nil && made != found.Edits.Before.Count {
		err = fault.New(fault.Corrupt, "verification failed: a draft has %d rows, but %d were merged or left out", found.Edits.Before.Count, made)
	}
	return result, err
}

// merging feeds rows from partial ones and those that they update.
type merging struct {
	*rows
	job    Merge
	draft  *codec.Table
	merger *convert.Merger
	// want marks the columns that a resulting row may take from a stored one.
	want       []bool
	backfiller *codec.Backfiller
	// writable has the positions of the columns that SQL may set, and inPayload that of each field of a payload.
	writable, inPayload []int

	// These describe some rows, each in the same order. Under has the stored row, or else the partial one without its marks.
	partial columns.Batch
	under   *columns.Batch
	matches []Match
	lacks   []convert.Lacks
	// kept has the positions among them of the rows that are being flushed, and updated those of them that are stored.
	kept, updated []int

	// Scratch space.
	joiner         columns.Joiner
	cutter         columns.Cutter
	waiting        []Match
	payload        []byte
	marks          [plan.PartialColumns]codec.Vector
	part, expected columns.Batch
	picked         []columns.Scratch
	lines          [format.BatchLen]int64
}

func (m *merging) addBatch(batch *columns.Batch) error {
	const cutBytes = 128 << 10
	m.result.Corrected.Edits.Before.Merge(m.hasher.Rows(batch))
	keys := m.joiner.Join(nil, batch.Key(), nil, batch.Len)
	for i, cell := range keys.Cells {
		key := cell.In(keys.Text)
		match, payload := m.job.Stored(key)
		if match != Updated {
			m.payload = columns.AppendEntry(m.payload[:0], batch.Payload()[:len(m.inPayload)], i)
			payload = m.payload
		}
		m.cutter.Add(key, payload)
		if m.waiting = append(m.waiting, match); i+1 < batch.Len && m.cutter.Len() < format.BatchLen && m.cutter.Size() < cutBytes {
			continue
		}
		if err := m.addCut(batch, i+1-m.cutter.Len()); err != nil {
			return err
		}
	}
	return nil
}

// addCut takes the rows in the cutter, which lie under those of a batch from one on.
func (m *merging) addCut(batch *columns.Batch, from int) error {
	matches := m.waiting
	m.waiting = m.waiting[:0]
	return m.backfiller.Each(m.ctx, m.cutter.Cut(m.table.Layout(0)), func(under *columns.Batch) error {
		batch.Slice(&m.partial, from, from+under.Len)
		m.under, m.matches = under, matches[:under.Len]
		from, matches = from+under.Len, matches[under.Len:]
		return m.addPart()
	})
}

func (m *merging) addPart() error {
	lines, found := m.lines[:m.partial.Len], &m.result.Corrected
	m.readMark(plan.LacksColumn)
	m.lacks = m.lacks[:0]
	for i := range lines {
		lines[i], m.lacks = int64(i), append(m.lacks, m.marks[plan.LacksColumn].Bytes(i))
		if m.matches[i] == Stays {
			m.partial.Slice(&m.part, i, i+1)
			left := m.hasher.Rows(&m.part)
			found.Skipped.Merge(left)
			found.Edits.After.Merge(left)
		}
	}
	known := len(m.result.BadRows)
	err := m.add(lines, m.fill)
	for i := known; i < len(m.result.BadRows); i++ {
		bad := &m.result.BadRows[i]
		row := int(bad.Line)
		bad.Piece, bad.Line = int(m.readMark(plan.PieceColumn)[row]), m.readMark(plan.LineColumn)[row]
		if bad.Cause += ", in the row with primary key " + m.draft.DescribePrimaryOf(&m.partial, row); m.matches[row] == Unstored {
			bad.Cause += ", which is new"
		}
	}
	if err != nil {
		return err
	}
	return m.flush()
}

func (m *merging) readMark(mark int) []int64 {
	m.draft.ReadVector(&m.marks[mark], &m.partial, len(m.want)+mark)
	return m.marks[mark].Ints
}

// fill is a filler.
func (m *merging) fill(first int, bad []*convert.BadValue) (fits bool) {
	for i := range bad {
		if m.matches[first+i] == Stays {
			bad[i] = convert.Filtered
		}
	}
	m.under.Slice(&m.part, first, first+len(bad))
	for _, position := range m.writable {
		m.table.ReadVector(&m.vectors[position], &m.part, position)
	}
	m.partial.Slice(&m.part, first, first+len(bad))
	m.merger.Merge(m.vectors, func(position int, v *codec.Vector) { m.draft.ReadVector(v, &m.part, position) }, m.lacks[first:], bad)
	return m.generate(bad)
}

// inherit leaves an updated row its ticket too, as UPDATE does. An earlier UPDATE of its other columns would otherwise pass it over.
func (m *merging) inherit(batch *columns.Batch) {
	m.kept, m.updated = m.kept[:0], m.updated[:0]
	for _, place := range m.places {
		if m.kept = append(m.kept, int(place.Line)); m.matches[place.Line] == Updated {
			m.updated = append(m.updated, int(place.Line))
		}
	}
	m.stamper.Inherit(batch, m.table, m.under, m.kept)
}

// addMerged puts the rows together once more, from the bytes of the two sides, which nothing has decoded.
// The job is published only if its files have those.
func (m *merging) addMerged(merged Rows) error {
	if merged.Len == 0 {
		return nil
	}
	merged.Slice(&m.expected, 0, merged.Len)
	columns.Resize(&m.picked, len(merged.Columns))
	for at := range merged.Columns {
		position := m.table.Schema.Indexes[0].Columns[0]
		if at >= merged.Keys {
			position = m.inPayload[at-merged.Keys]
		}
		if m.want[position] { // the others are generated, or hidden
			m.expected.Columns[at] = m.pick(merged.Batch, at, position)
		}
	}
	m.result.Corrected.Edits.After.Merge(m.hasher.Rows(&m.expected))
	m.result.Corrected.Replaced += int64(len(m.updated))
	return m.job.Put(merged.Batch, only(m.under, m.updated))
}

// pick returns the fields that one column of the merged rows should have.
func (m *merging) pick(merged *columns.Batch, at, position int) columns.Column {
	t := m.table.Schema
	isKept := slices.Contains(t.Indexes[0].Columns, position) || t.IsProvenance(position)
	sideOf := func(row int) *columns.Batch {
		switch {
		case isKept:
		case !m.lacks[row].Has(position):
			return &m.partial
		case t.Columns[position].OnUpdate != "":
			return merged
		}
		return m.under
	}
	side := sideOf(m.kept[0])
	if len(m.kept) == m.under.Len && !slices.ContainsFunc(m.kept, func(row int) bool { return sideOf(row) != side }) {
		return side.Columns[at]
	}
	picked := &m.picked[at]
	picked.Reset()
	for i, row := range m.kept {
		if side = sideOf(row); side == merged {
			row = i
		}
		picked.Add(side.Columns[at].AppendField(picked.Text, row))
	}
	return picked.Column(merged.Columns[at].Field)
}
