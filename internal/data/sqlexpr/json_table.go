package sqlexpr

import (
	"fmt"
	"math"
	"strconv"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
)

// JSONTable gives the rows of a JSON_TABLE. The engine's has paths of its own, and multiplies nested ones.
type JSONTable struct {
	document sql.Expression
	root     *jsonRows
	width    int
}

// jsonRows are the rows at a path: the table's own, or those of a NESTED PATH.
type jsonRows struct {
	path    jsonPath
	columns []jsonColumn
	nested  []*jsonRows
	// first and end bound the places of its columns, the nested ones too.
	first, end int
}

type jsonColumn struct {
	*plan.JSONTableColOpts
	path  jsonPath
	place int
}

// NewJSONTable takes what the engine has bound.
func NewJSONTable(ctx *sql.Context, n *plan.JSONTable) (_ *JSONTable, err error) {
	t := &JSONTable{document: asDocument(ctx, n.DataExpr)}
	t.root, err = t.rowsAt(n.RootPath, n.Cols)
	return t, err
}

func (t *JSONTable) rowsAt(path string, columns []plan.JSONTableCol) (_ *jsonRows, err error) {
	rows := &jsonRows{first: t.width}
	rows.path, err = parseBoundedPath(path)
	for i := 0; i < len(columns) && err == nil; i++ {
		if columns[i].Opts == nil {
			var nested *jsonRows
			nested, err = t.rowsAt(columns[i].Path, columns[i].NestedCols)
			rows.nested = append(rows.nested, nested)
			continue
		}
		column := jsonColumn{JSONTableColOpts: columns[i].Opts, place: t.width}
		if t.width++; !column.ForOrd {
			column.path, err = parseBoundedPath(columns[i].Path)
		}
		rows.columns = append(rows.columns, column)
	}
	rows.end = t.width
	return rows, err
}

// Each calls emit with each row, which is valid until that returns. The document is read from frame.
func (t *JSONTable) Each(ctx *sql.Context, frame sql.Row, emit func(sql.Row) error) error {
	document, err := t.document.Eval(ctx, frame)
	if err == nil && document != nil {
		_, err = t.root.each(ctx, jsonOf(document), make(sql.Row, t.width), emit)
	}
	return err
}

// each gives the rows of each nested path in turn, with NULLs for the others. A value that has none gives one row.
func (r *jsonRows) each(ctx *sql.Context, parent any, row sql.Row, emit func(sql.Row) error) (matched bool, err error) {
	defer clear(row[r.first:r.end])
	values := r.path.find(parent)
	for n, value := range values {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		for _, c := range r.columns {
			if row[c.place], err = c.value(ctx, value, n+1); err != nil {
				return false, err
			}
		}
		alone := true
		for _, nested := range r.nested {
			found, err := nested.each(ctx, value, row, emit)
			if alone = alone && !found; err != nil {
				return false, err
			}
		}
		if alone {
			if err := emit(row); err != nil {
				return false, err
			}
		}
	}
	return len(values) > 0, nil
}

func (c jsonColumn) value(ctx *sql.Context, parent any, ordinal int) (any, error) {
	if c.ForOrd {
		return c.convert(ctx, int64(ordinal))
	}
	found := c.path.find(parent)
	switch {
	case c.Exists:
		return c.convert(ctx, int64(truth(len(found) > 0)))
	case len(found) == 0 && c.ErrorOnEmpty:
		return nil, fault.New(fault.BadInput, "Missing value for JSON_TABLE column '%s'", c.Name).WithCode(3665)
	case len(found) == 0:
		return c.fallback(ctx, c.DefEmptyVal)
	case len(found) > 1: // they count as an array
		found = []any{found}
	}
	value, err := c.convert(ctx, found[0])
	if err != nil && !c.ErrorOnError {
		return c.fallback(ctx, c.DefErrorVal)
	}
	return value, err
}

// fallback reads the DEFAULT of ON EMPTY or ON ERROR, which is the text of a document.
func (c jsonColumn) fallback(ctx *sql.Context, e sql.Expression) (any, error) {
	value, err := e.Eval(ctx, nil)
	if err != nil || value == nil {
		return nil, err
	}
	if document, err := ParseJSON(fmt.Append(nil, scalar(value))); err == nil {
		value = document.Val
	}
	return c.convert(ctx, value)
}

func (c jsonColumn) convert(ctx *sql.Context, value any) (any, error) {
	switch {
	case value == nil:
		return nil, nil
	case types.IsJSON(c.Type):
		return types.JSONDocument{Val: value}, nil
	case !isScalar(value):
		return nil, fault.New(fault.BadInput, "Can't store an array or an object in the scalar JSON_TABLE column '%s'", c.Name).WithCode(3666)
	}
	switch v := value.(type) {
	case bool:
		if isText(c.Type) {
			value = strconv.FormatBool(v)
		}
	case float64:
		if types.IsInteger(c.Type) {
			value = math.RoundToEven(v)
		} else if isText(c.Type) {
			value = jsonText(ctx, v)
		}
	}
	converted, inRange, err := c.Type.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, c.Type)
	}
	if number, ok := converted.(*apd.Decimal); ok && types.IsDecimal(c.Type) {
		converted = padded(number, int(c.Type.(sql.DecimalType).Scale()))
	}
	return converted, err
}
