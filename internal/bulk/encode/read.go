package encode

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/pool"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Rows is a batch of a task's rows.
type Rows struct {
	*columns.Batch
	// Places says where each stands in the task.
	Places []Place
	// Filtered counts the rows that WHERE has left out since the last batch. A batch may have only those.
	Filtered int
	// Size is about how long they are, and Consumed how many of the task's bytes have been read so far.
	Size     int
	Consumed int64
	// SourceKey is nil for files. Otherwise it spells the primary key of the row that a place's line stands for.
	SourceKey func(line int64) string
}

// Place is a line, counted from the start of one of a task's pieces.
type Place struct {
	Piece int
	Line  int64
}

// batchBytes bounds a batch of rows, unless one is longer.
const batchBytes = 256 << 10

// mostUnreported ends a batch once WHERE has left out so many rows, so that a task that keeps none still shows progress.
const mostUnreported = 8 * columns.BatchLen

// Read calls visit with the rows of a task, in order. They are valid only during the call. Table is the recipe's.
//
// A fault in the input is part of the result, since a wrong guess of where a piece starts may be its cause.
// So is a task's need for generated ids: until it has its block of them, its rows are only counted.
func Read(ctx context.Context, sources *source.Sources, recipe *plan.Recipe, table *codec.Table, a plan.Assignment, visit func(Rows) error) (plan.Result, error) {
	r, err := newRows(ctx, recipe, table, a, visit)
	if err != nil {
		return plan.Result{}, err
	}
	defer r.builder.Close()
	defer r.converter.Close()
	target := recipe.Target()
	target.IsRow, target.SkipsBadRows = rowTest(recipe), recipe.Options.Tolerance() > 0
	target.SamplesAllRows = !recipe.GivesKeys(true)
	target.DefaultBytes = r.converter.DefaultBytes()
	r.reader = format.NewReader(sources.Under(recipe.Options.Profile), recipe.Options.Dialect, target)
	extents, err := r.reader.Read(ctx, a.Pieces, r)
	if err == nil {
		err = r.flush()
	}
	result := r.result
	result.Contents = r.reader.Contents()
	result.Sightings = slices.Concat(r.reader.Sightings(), r.converter.Sightings())
	for _, extent := range extents {
		extent.Lines += result.Extent.Lines
		extent.SkippedLines += result.Extent.SkippedLines
		result.Extent = extent
	}
	if failure, ok := errors.AsType[*format.Error](err); ok {
		result.Failure, err = failure, nil
	}
	return result, err
}

// rowTest has a converter of its own, so that asking it draws nothing from the rows' random defaults.
func rowTest(recipe *plan.Recipe) func([]format.Field) bool {
	newConverter := sync.OnceValues(recipe.Converter)
	return func(fields []format.Field) bool {
		converter, err := newConverter()
		return err == nil && converter.Row(make([]codec.Value, len(recipe.Table.Columns)), fields) == nil
	}
}

// rows is the format.Sink that turns a task's fields into batches of rows.
type rows struct {
	ctx        context.Context
	recipe     *plan.Recipe
	table      *codec.Table
	assignment plan.Assignment
	reader     *format.Reader
	converter  *convert.Converter
	generator  *codec.Generator // or nil
	visit      func(Rows) error
	// Positions of the hidden key and the AUTO_INCREMENT column, or -1.
	rowID, auto int

	piece   int
	vectors []codec.Vector
	bad     [format.BatchLen]*convert.BadValue
	refused [format.BatchLen]int
	// awaitMigration has the rows in the vectors for which a pending generated column has no value.
	awaitMigration []int
	// filtered counts the rows that WHERE has left out since the last flush.
	filtered int
	builder  *codec.RowBuilder
	// stamp gives a batch its provenance, with stamper.
	stamp   func(*columns.Batch)
	stamper *codec.Stamper
	// origins has one for each place. fileOrigin is the current piece's, which all rows get if byFile is set.
	origins    []int64
	fileOrigin schema.Origin
	byFile     bool
	// numbered lists the rows in the vectors that have got a generated id.
	numbered []int
	places   []Place
	hasher   verify.Hasher
	result   plan.Result
}

func newRows(ctx context.Context, recipe *plan.Recipe, table *codec.Table, a plan.Assignment, visit func(Rows) error) (*rows, error) {
	converter, err := recipe.Converter()
	if err != nil {
		return nil, err
	}
	if converter.StopWith(ctx); recipe.Merges() { // nothing may be derived from partial rows, whoever reads them
		table = codec.New(plan.Update.DraftTable(recipe.Table))
	}
	r := &rows{
		ctx: ctx, recipe: recipe, table: table, assignment: a, converter: converter, visit: visit, builder: table.NewRowBuilder(),
		rowID: -1, auto: -1, piece: -1, vectors: make([]codec.Vector, len(table.Schema.Columns)),
		generator: table.NewGenerator(), stamper: table.NewStamper(), byFile: recipe.OriginByFile(),
	}
	r.stamp = r.originate
	if position, ok := recipe.Table.RowIDColumn(); ok {
		r.rowID = position
	}
	if position, ok := recipe.Table.AutoIncrementColumn(); ok {
		r.auto = position
	}
	return r, nil
}

func (r *rows) Rows(fields *format.Batch) error {
	if fields.Piece != r.piece {
		r.begin(fields.Piece)
	}
	return r.add(fields.Lines, func(first int, bad []*convert.BadValue) bool {
		if len(bad) < len(fields.Lines) {
			return r.converter.Batch(r.vectors, fields.Row(first), bad) && r.generate(bad)
		}
		return r.converter.Batch(r.vectors, fields, bad) && r.generate(bad)
	})
}

func (r *rows) begin(piece int) {
	r.piece, r.fileOrigin = piece, r.originOfFile(piece)
	var file string
	if piece < len(r.assignment.Pieces) {
		file = r.assignment.Pieces[piece].Object.URL
	}
	r.converter.Begin(uint64(plan.PieceNumber(r.assignment.ID, piece)), file)
	if piece < len(r.assignment.Pieces) {
		r.converter.Locate(r.assignment.Pieces[piece])
	}
}

// filler puts in the vectors the values of all of a batch's rows, or only of the one at first. See convert.Converter.Batch.
type filler func(first int, bad []*convert.BadValue) (fits bool)

// add takes a row for each line.
func (r *rows) add(lines []int64, fill filler) error {
	if len(r.places)+len(lines) > columns.BatchLen {
		if err := r.flush(); err != nil {
			return err
		}
	}
	if fill(0, r.bad[:len(lines)]) {
		return r.addFilled(lines)
	}
	for i := range lines {
		fill(i, r.bad[:1])
		if err := r.addFilled(lines[i : i+1]); err != nil {
			return err
		}
	}
	return nil
}

// addFilled takes the rows that are in the vectors.
func (r *rows) addFilled(lines []int64) error {
	if err := r.ctx.Err(); err != nil { // the rows may be unfinished
		return err
	}
	bad := r.bad[:len(lines)]
	if r.recipe.Merges() {
		r.markPartial(lines, bad)
	}
	if err := r.judge(bad); err != nil {
		return err
	}
	refused, err := r.notePlaces(lines, bad)
	if err != nil {
		return err
	}
	for i := range r.vectors {
		if i != r.rowID { // the rows that stay are numbered with no gap
			r.vectors[i].Remove(refused)
		}
	}
	r.builder.Append(r.vectors, len(bad)-len(refused))
	r.noteOrigins(len(bad), refused, r.numbered)
	size := r.builder.Size()
	r.result.Longest = max(r.result.Longest, min(r.table.MostRowSize(r.vectors), size))
	for i := range r.vectors {
		r.vectors[i].Reset(0) // the reader may give back its lease next
	}
	if len(r.places) < columns.BatchLen && size < batchBytes && r.filtered < mostUnreported {
		return nil
	}
	return r.flush()
}

// notePlaces notes those of the rows that stay, and returns the positions of the others. It clears bad.
func (r *rows) notePlaces(lines []int64, bad []*convert.BadValue) (refused []int, _ error) {
	if !slices.ContainsFunc(bad, func(b *convert.BadValue) bool { return b != nil }) {
		places, piece := columns.Extend(&r.places, len(lines)), r.piece
		for i, line := range lines {
			places[i] = Place{piece, line}
		}
		return nil, nil
	}
	refused = r.refused[:0]
	for i, line := range lines {
		if bad[i] == nil {
			r.places = append(r.places, Place{r.piece, line})
			continue
		}
		if bad[i] == convert.Filtered {
			r.filtered++
		} else if err := r.refuseRow(r.piece, line, *bad[i]); err != nil {
			return nil, err
		}
		refused, bad[i] = append(refused, i), nil
	}
	return refused, nil
}

// checkSizes makes the entries of rows, one of which may have a key or a value that is too long.
// One that is too long only for this node's memory fails the job: skipping it would make the table's rows depend on that.
func (r *rows) checkSizes(bad []*convert.BadValue) error {
	row := make([]codec.Value, len(r.vectors))
	var key, value []byte
	for i := range bad {
		if bad[i] != nil {
			continue
		}
		for position := range r.vectors {
			if v := &r.vectors[position]; len(v.Ints) > 0 {
				row[position] = v.Value(i)
			}
		}
		key, value = r.table.AppendRow(key[:0], value[:0], row)
		err := r.table.CheckSize(key, value)
		for index := 1; index < len(r.table.Schema.Indexes) && err == nil; index++ {
			err = r.table.CheckSize(r.table.AppendEntry(key[len(key):], value[:0], index, row, key))
			if err != nil && r.table.Schema.Indexes[index].WriteOnly {
				if err = r.refusedByUnfinished("a key is too long for an index that is being built"); err != nil {
					return err
				}
			}
		}
		if err != nil {
			bad[i] = &convert.BadValue{Cause: err.Error()}
		} else if err := memory.CheckImportedRow(len(value)); err != nil {
			return err
		}
	}
	return nil
}

func (r *rows) flush() error {
	if len(r.places)+r.filtered == 0 {
		return nil
	}
	batch := Rows{Batch: r.builder.Batch(), Size: r.builder.Size(), Places: r.places, Filtered: r.filtered}
	r.result.Filtered += int64(r.filtered)
	r.filtered = 0
	if r.reader != nil {
		batch.Consumed = r.reader.Consumed()
	}
	if batch.Len > 0 {
		r.stamp(batch.Batch)
	}
	r.places, r.origins = r.places[:0], r.origins[:0]
	r.result.Rows.Merge(r.hasher.Rows(batch.Batch))
	if r.result.NeedIDs > 0 && r.assignment.FirstID == 0 {
		batch.Len = 0
	}
	err := r.visit(batch)
	r.builder.Reset()
	if batch.Size > 4*batchBytes {
		pool.SweepAfter(batch.Size)
	}
	return err
}

// giveRowIDs fills hidden keys from the rows' places in the plan, so that a retry repeats them.
func (r *rows) giveRowIDs(n int) {
	if r.rowID < 0 {
		return
	}
	v := &r.vectors[r.rowID]
	v.Reset(n)
	v.Origin = uint64(r.recipe.Origin)
	for i := range v.Ints {
		v.Ints[i] = rowNumber(r.assignment.ID, r.result.Rows.Count+uint64(len(r.places)+i))
	}
}

// rowNumber is the second half of the hidden key of a task's row.
func rowNumber(task int, row uint64) int64 {
	const rowBits = 40
	return int64(uint64(task)<<rowBits | row)
}

func (r *rows) BadRow(piece int, line int64, column, cause string) error {
	return r.refuseRow(piece, line, convert.BadValue{Column: column, Cause: cause})
}

func (r *rows) refuseRow(piece int, line int64, value convert.BadValue) error {
	bad := format.Error{Piece: piece, Line: line, Column: value.Column, Cause: value.Cause, Code: value.Code}
	if r.reader != nil {
		if refusal := r.reader.CheckSkip(line, bad.Column, bad.Cause); refusal != nil && !r.recipe.Options.DryRun {
			return refusal
		} else if refusal != nil {
			bad, r.result.Unskippable = *refusal, cmp.Or(r.result.Unskippable, refusal)
		}
		if r.result.ListsNext(&r.assignment) {
			bad.Text = r.reader.RowText(line, r.recipe.Options.LongestRowText())
		}
	}
	if r.result.AddBadRow(&r.assignment, bad); r.result.BadRowCount() > r.recipe.Options.Tolerance() {
		return &bad
	} else if r.result.BadRowCount()%columns.BatchLen == 0 {
		memory.MakeRoom(0) // every core that spells out causes would outrun the collector
	}
	return nil
}
