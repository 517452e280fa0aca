package backend

import (
	"bytes"
	"io"
	"slices"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/table"
)

// Point reads some columns of the row that has a whole primary or unique key. It outlasts its statement, and holds for as
// long as the definitions and the session's settings do. It takes only values that can mean nothing but that key.
type Point struct {
	table *Table
	index int
	// given has, for each of the index's columns, the number of its value among the statement's.
	given []int
	// outputs are positions, and want marks those and the key's.
	outputs []int
	want    []bool
}

// NewPoint takes columns by name. It returns nil unless those of the key are exactly a unique index's.
func (p *Provider) NewPoint(ctx *sql.Context, stored *schema.Table, key, outputs []string) *Point {
	t, err := newTable(ctx, p, p.layout(stored), access{})
	if err != nil || t.access.Lock {
		return nil
	}
	keyed, isKnown := t.positionsOf(key)
	shown, areKnown := t.positionsOf(outputs)
	if !isKnown || !areKnown {
		return nil
	}
	for _, index := range t.readable {
		point := &Point{table: t, index: index, outputs: shown, want: make([]bool, len(stored.Columns))}
		for _, position := range stored.Indexes[index].Columns {
			point.given = append(point.given, slices.Index(keyed, position))
		}
		if index > 0 && !stored.Indexes[index].Unique || len(point.given) != len(key) || slices.Contains(point.given, -1) {
			continue
		}
		for _, position := range slices.Concat(keyed, shown) {
			point.want[position] = true
		}
		return point
	}
	return nil
}

func (t *Table) positionsOf(names []string) (positions []int, ok bool) {
	for _, name := range names {
		ordinal := t.schema.IndexOfColName(name)
		if ordinal < 0 {
			return nil, false
		}
		positions = append(positions, t.stored.Visible[ordinal])
	}
	return positions, true
}

// Read returns the row, if there is one. It reports false if the statement must be planned after all.
func (p *Point) Read(ctx *sql.Context, values []sqltypes.Value) (rows []sql.Row, answered bool, _ error) {
	t, columns := p.table, p.table.stored.Indexes[p.index].Columns
	if session.Locks(ctx, false) {
		return nil, false, nil
	}
	key := make([]codec.Value, len(columns))
	for n, position := range columns {
		var plain bool
		if key[n], plain = plainValue(ctx, t.stored.Columns[position].Type, values[p.given[n]]); !plain {
			return nil, false, nil
		}
	}
	stored, err := t.reader(ctx)
	if err != nil {
		return nil, false, err
	}
	path := table.Path{Index: p.index, Keys: [][]byte{t.codec.AppendKey(nil, p.index, key)}}
	found := make([]codec.Value, len(t.stored.Columns))
	if err := stored.Open(table.Read{Path: path, Want: p.want}).Next(ctx, found); err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	for n, position := range columns {
		if found[position].Int != key[n].Int || !bytes.Equal(found[position].Bytes, key[n].Bytes) { // the collation decides
			return nil, false, nil
		}
	}
	session.CountRows(ctx, 1)
	isShown := func(ordinal int) bool { return slices.Contains(p.outputs, t.stored.Visible[ordinal]) }
	if err := t.documents(ctx, p, isShown).reserve(ctx, found); err != nil {
		return nil, false, err
	}
	row := make(sql.Row, len(p.outputs))
	for n, position := range p.outputs {
		row[n] = t.scanned(ctx, position, found[position])
	}
	return []sql.Row{row}, true, nil
}

// plainValue takes an integer that its column can hold, or printable ASCII for a text. Nothing converts or rounds those.
func plainValue(ctx *sql.Context, typ schema.Type, value sqltypes.Value) (_ codec.Value, ok bool) {
	switch text := value.Raw(); {
	case typ.Kind == schema.Int && value.IsIntegral():
		n, err := strconv.ParseInt(string(text), 10, 64)
		if err != nil || n < 0 && typ.Unsigned {
			return codec.Value{}, false
		}
		stored, err := sqltype.Convert(ctx, typ, n)
		return stored, err == nil && stored.Int == n
	case typ.Kind == schema.Text && value.IsText():
		isOther := func(b byte) bool { return b < ' ' || b > '~' }
		return codec.Value{Bytes: text}, len(text) > 0 && text[len(text)-1] != ' ' && !slices.ContainsFunc(text, isOther)
	}
	return codec.Value{}, false
}
