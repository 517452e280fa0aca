package sqlexpr

import (
	"fmt"
	"math"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// JSONTable gives the rows of a JSON_TABLE. The engine's has paths of its own, and multiplies nested ones.
type JSONTable struct {
	document sql.Expression
	root     *jsonRows
	width    int
	scales   []int
}

// jsonRows are the rows at a path: the table's own, or those of a NESTED PATH.
type jsonRows struct {
	path    sqljson.Path
	columns []jsonColumn
	nested  []*jsonRows
	// first and end bound the places of its columns, the nested ones too.
	first, end int
}

type jsonColumn struct {
	*plan.JSONTableColOpts
	path  sqljson.Path
	place int
	scale int
}

// NewJSONTable takes what the engine has bound, and the columns as they were written.
func NewJSONTable(ctx *sql.Context, n *plan.JSONTable, written *sqlparser.JSONTableSpec) (_ *JSONTable, err error) {
	t := &JSONTable{document: asDocument(ctx, n.DataExpr), scales: timeScales(written)}
	t.root, err = t.rowsAt(n.RootPath, n.Cols)
	return t, err
}

// timeScales gives for each column the digits of a second in a TIME, which its type does not tell.
func timeScales(written *sqlparser.JSONTableSpec) (scales []int) {
	for _, c := range written.Columns {
		switch {
		case c.Spec != nil:
			scales = append(scales, timeScales(c.Spec)...)
		case strings.EqualFold(c.Type.Type, "time") && c.Type.Length != nil:
			scales = append(scales, min(sqlvalue.Atoi(string(c.Type.Length.Val)), sqlvalue.MicroDigits))
		default:
			scales = append(scales, 0)
		}
	}
	return scales
}

// Scale returns the digits of a second in the TIME column at a place.
func (t *JSONTable) Scale(place int) int { return t.scales[place] }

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
		column := jsonColumn{JSONTableColOpts: columns[i].Opts, place: t.width, scale: t.scales[t.width]}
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
		_, err = t.root.each(ctx, sqljson.ValueOf(document), make(sql.Row, t.width), 0, emit)
	}
	return err
}

// each gives the rows of each nested path in turn, with NULLs for the others. A value that has none gives one row.
// Each column may copy a text of the document, and outer is the length of those that the row has already.
func (r *jsonRows) each(ctx *sql.Context, parent any, row sql.Row, outer int, emit func(sql.Row) error) (matched bool, err error) {
	defer clear(row[r.first:r.end])
	values := r.path.Find(parent)
	for n, value := range values {
		if err := ctx.Err(); err != nil {
			return false, err
		}
		copied := outer
		for _, c := range r.columns {
			if row[c.place], err = c.value(ctx, value, n+1); err == nil && !types.IsJSON(c.Type) {
				copied += HeapSize(row[c.place])
				err = memory.CheckDocument(copied)
			}
			if err != nil {
				return false, err
			}
		}
		alone := true
		for _, nested := range r.nested {
			found, err := nested.each(ctx, value, row, copied, emit)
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
	found := c.path.Find(parent)
	switch {
	case c.Exists:
		return c.convert(ctx, int64(sqlvalue.Truth(len(found) > 0)))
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
	if document, err := sqljson.Parse(fmt.Append(nil, sqlvalue.Scalar(value))); err == nil {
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
	case !sqljson.IsScalar(value):
		return nil, fault.New(fault.BadInput, "Can't store an array or an object in the scalar JSON_TABLE column '%s'", c.Name).WithCode(3666)
	}
	value, ok := c.read(ctx, value)
	if !ok {
		return nil, fault.New(fault.BadInput, "Invalid JSON value for CAST to %s from column %s", c.Type, c.Name).WithCode(3156)
	}
	converted, inRange, err := c.Type.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, c.Type)
	}
	if number, ok := converted.(*apd.Decimal); ok && types.IsDecimal(c.Type) {
		converted = sqlvalue.Padded(number, int(c.Type.(sql.DecimalType).Scale()))
	}
	return converted, err
}

var (
	jsonInteger = regexp.MustCompile(`^\s*[+-]?\d+$`)
	jsonNumeral = regexp.MustCompile(`^\s*[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
)

// read gives a scalar the form that the column's type converts as MySQL does, if it has one. The engine also reads "" and "0x10" as numbers.
func (c jsonColumn) read(ctx *sql.Context, value any) (_ any, ok bool) {
	text, isString := value.(string)
	_, isBool := value.(bool)
	switch t := c.Type; {
	case types.IsTime(t):
		at, _, ok := sqlvalue.ReadInstant(withoutWarnings(ctx), value)
		return at, ok
	case types.IsTimespan(t):
		d, ok := sqlvalue.DurationOf(withoutWarnings(ctx), value)
		return sqlvalue.Timespan(d.Round(sqlvalue.LastDigit(c.scale))), ok && !isBool
	case isString && isWhole(t):
		return strings.TrimSpace(text), jsonInteger.MatchString(text)
	case isString && types.IsDecimal(t):
		return strings.TrimSpace(text), jsonNumeral.MatchString(strings.TrimSpace(text))
	case isString && types.IsFloat(t):
		return text, text == "" || jsonNumeral.MatchString(text)
	case isText(t) && !isString:
		return jsonText(ctx, value), true
	case t.Type() == sqltypes.Char && isString:
		return strings.TrimRight(text, " "), true
	case isText(t):
		if most := int(t.(sql.StringType).Length()); len(text) > most && utf8.RuneCountInString(strings.TrimRight(text, " ")) <= most {
			return string([]rune(text)[:min(most, utf8.RuneCountInString(text))]), true // spaces may be cut
		}
	case isBool && types.IsYear(t):
		return sqlvalue.Scalar(value), true
	}
	if f, ok := value.(float64); ok && isWhole(c.Type) {
		return math.RoundToEven(f), true
	}
	return value, true
}

// withoutWarnings is for a conversion whose failure ON ERROR answers. A warning would fail a write.
func withoutWarnings(ctx *sql.Context) *sql.Context {
	quiet := ctx.WithContext(ctx.Context)
	quiet.Session = unwarned{ctx.Session}
	return quiet
}

type unwarned struct{ sql.Session }

func (unwarned) Warn(*sql.Warning) {}
