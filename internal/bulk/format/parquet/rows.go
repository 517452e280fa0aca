package parquet

import (
	"context"
	"errors"
	"slices"

	meta "github.com/parquet-go/parquet-go/format"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// usualPageMemory is what a column is granted up front, enough for a page of 1 MiB.
const usualPageMemory = 4 << 20

// Rows reads chosen columns of one row group after another.
type Rows struct {
	file   *File
	fields []*node
	leaves []*column
	// json holds each nested field's last value.
	json [][]byte
	// nested has the positions of the fields that are not flat.
	nested []int
	values []Values
}

// Select prepares to read the top-level columns at the given positions, each for a SQL column of a type. Only they are fetched.
func (f *File) Select(positions []int, types []schema.Type) (*Rows, error) {
	r := &Rows{file: f, json: make([][]byte, len(positions)), values: make([]Values, len(positions))}
	shared, periods := new(scratch), f.writer.periodColumns()
	for i, position := range positions {
		field := f.fields[position]
		if slices.Contains(positions[:i], position) {
			field = field.again(f)
		}
		if _, variant := field.logicalType().(*meta.VariantType); variant {
			return nil, &Error{Column: field.Name, Cause: "the Parquet type VARIANT can't be read: write it as JSON"}
		}
		if slices.Contains(periods, field.Name) {
			return nil, &Error{Column: field.Name, Cause: "it holds pandas periods, which the file has only as counts since 1970: " +
				"write them with to_timestamp() or astype(str)"}
		}
		for _, leaf := range field.leaves {
			var err error
			if leaf.spelling, err = f.spelling(leaf.node, field, types[i]); err != nil {
				return nil, &Error{Column: field.Name, Cause: err.Error()}
			}
			leaf.scratch = shared
		}
		if !field.isFlat() {
			r.nested = append(r.nested, i)
		}
		r.fields, r.leaves = append(r.fields, field), append(r.leaves, field.leaves...)
	}
	return r, nil
}

// Start begins a row group and returns its number of rows. Next reads them.
func (r *Rows) Start(ctx context.Context, group int) (rows int64, err error) {
	r.Close()
	f := r.file
	all, memory := source.Span{Start: f.Object.Size}, int64(0)
	for _, c := range r.leaves {
		chunk := &f.groups[group].Columns[c.position]
		c.chunk = &chunk.MetaData
		span := c.span()
		if chunk.FilePath != "" || span.Start < 0 || span.End < span.Start || span.End > f.Object.Size {
			return 0, damaged("column %q of row group %d lies outside the file", c.Name, group+1)
		}
		all = source.Span{Start: min(all.Start, span.Start), End: max(all.End, span.End)}
		c.memory = max(c.memory, min(pageMemory(span.End-span.Start, c.chunk.TotalUncompressedSize, c.chunk.NumValues), usualPageMemory))
		memory += c.memory
	}
	passes := f.passes(all)
	if passes {
		memory += all.End - all.Start
	}
	// Asking once for all columns keeps waiting readers from each holding a part.
	if err := f.reserve(ctx, memory); err != nil {
		return 0, err
	}
	if passes {
		err = f.pass(ctx, all)
	} else if len(r.leaves) > 0 && all.End-all.Start <= blockSize {
		_, err = f.fetch(ctx, all)
	}
	if err != nil {
		return 0, err
	}
	for _, c := range r.leaves {
		if err := c.start(ctx); err != nil {
			return 0, err
		}
	}
	return f.groups[group].NumRows, nil
}

func (c *column) span() source.Span {
	start := c.chunk.DataPageOffset
	if dictionary := c.chunk.DictionaryPageOffset; dictionary > 0 && (dictionary < start || start == 0) {
		start = dictionary
	}
	return source.Span{Start: start, End: start + c.chunk.TotalCompressedSize}
}

func (c *column) start(ctx context.Context) (err error) {
	f, span := c.file, c.span()
	c.at, c.count, c.left, c.pending, c.unread = 0, 0, c.chunk.NumValues, nil, 0
	c.dictionary.reset()
	if f.inBlock(span) {
		c.pending, err = f.fetch(ctx, span)
		return err
	}
	c.unread = span.End - span.Start
	if c.in = f.Sources.Prefetch(ctx, f.Object, span); c.in == nil {
		c.in, err = f.Sources.Open(ctx, f.Object, span)
	}
	if err == nil {
		c.in = f.ranges.Note(c.in, span)
	}
	return err
}

// again returns a node that reads the same values by itself.
func (n *node) again(f *File) *node {
	twin := new(*n)
	if twin.children, twin.leaves = nil, nil; n.isLeaf() {
		twin.leaves = []*column{{node: twin, file: f, position: n.leaves[0].position}}
	}
	for _, child := range n.children {
		child = child.again(f)
		twin.children, twin.leaves = append(twin.children, child), append(twin.leaves, child.leaves...)
	}
	twinOf := func(child *node) *node {
		if at := slices.Index(n.children, child); at >= 0 {
			return twin.children[at]
		}
		return nil
	}
	twin.members, twin.dropped = nil, nil
	for _, m := range n.members {
		twin.members = append(twin.members, member{m.name, twinOf(m.node)})
	}
	for _, child := range n.dropped {
		twin.dropped = append(twin.dropped, twinOf(child))
	}
	return twin
}

func (n *node) isFlat() bool { return n.isLeaf() && !n.repeated }

func inColumn(field *node, err error) error {
	if inFile, ok := errors.AsType[*Error](err); ok {
		inFile.Column = field.Name
	}
	return err
}

// Finish checks that the row group's rows used up its values.
func (r *Rows) Finish() error {
	for _, c := range r.leaves {
		if c.at < c.count || c.left > 0 {
			return inColumn(c.node, damaged("the column has more values than its row group has rows"))
		}
	}
	return nil
}

// Close ends the requests that are under way.
func (r *Rows) Close() {
	for _, c := range r.leaves {
		c.closeInput()
	}
}
