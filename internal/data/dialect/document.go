package dialect

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/json"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// documentOf returns the value of a document, or of its text.
func documentOf(ctx *sql.Context, value any) (any, error) {
	if document, ok := value.(sql.JSONWrapper); ok {
		return document.ToInterface(ctx)
	}
	text, err := types.ConvertToString(ctx, value, types.LongText, nil)
	document, parseErr := ParseJSON([]byte(text))
	return document.Val, errors.Join(err, parseErr)
}

// merging folds documents from the left. The engine's functions lose digits, change their arguments, and keep a patch's nested nulls.
func merging(merge func(base, added any) any) definition {
	return func(*sql.Context, []sql.Expression) *call {
		return &call{typ: types.JSON, apply: func(ctx *sql.Context, values []any) (_ any, err error) {
			for i := range values {
				if values[i], err = documentOf(ctx, values[i]); err != nil {
					return nil, err
				} else if i > 0 {
					values[0] = merge(values[0], values[i])
				}
			}
			return types.JSONDocument{Val: values[0]}, nil
		}}
	}
}

// patch follows RFC 7396.
func patch(base, added any) any {
	changes, ok := added.(map[string]any)
	if !ok {
		return added
	}
	merged := map[string]any{}
	if old, ok := base.(map[string]any); ok {
		maps.Copy(merged, old)
	}
	for key, value := range changes {
		if merged[key] = patch(merged[key], value); value == nil {
			delete(merged, key)
		}
	}
	return merged
}

func preserve(base, added any) any {
	old, isObject := base.(map[string]any)
	more, addsObject := added.(map[string]any)
	if !isObject || !addsObject {
		return append([]any{}, slices.Concat(asArray(base), asArray(added))...)
	}
	merged := maps.Clone(old)
	for key, value := range more {
		if have, ok := old[key]; ok {
			value = preserve(have, value)
		}
		merged[key] = value
	}
	return merged
}

func asArray(v any) []any {
	if array, ok := v.([]any); ok {
		return array
	}
	return []any{v}
}

// correctJSONTable reads the document exactly, and makes one row of an array that a path without * names.
func correctJSONTable(ctx *sql.Context, n *plan.JSONTable) (_ sql.Node, err error) {
	table := *n
	table.DataExpr, table.Cols = exactJSON(ctx, n.DataExpr), cells(n.Cols)
	if !strings.Contains(n.RootPath, "*") {
		found, err := json.NewJSONExtract(ctx, table.DataExpr, expression.NewLiteral(n.RootPath, types.LongText))
		if err != nil {
			return nil, err
		}
		table.RootPath, table.DataExpr = "$[*]", changeDocument(ctx, found, func(d types.JSONDocument) any { return types.JSONDocument{Val: []any{d.Val}} })
	}
	return &table, nil
}

func cells(columns []plan.JSONTableCol) []plan.JSONTableCol {
	columns = slices.Clone(columns)
	for i, column := range columns {
		if columns[i].NestedCols = cells(column.NestedCols); column.Opts != nil && column.Opts.Type != nil {
			options := *column.Opts
			options.Type, columns[i].Opts = cell{options.Type}, &options
		}
	}
	return columns
}

// cell is the type of a column of JSON_TABLE. What it fails to convert becomes the column's ON ERROR.
type cell struct{ engineType }

func (c cell) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	if value != nil && types.IsJSON(c.engineType) {
		return types.JSONDocument{Val: value}, sql.InRange, nil
	}
	switch v := value.(type) {
	case map[string]any, []any:
		return nil, sql.InRange, errors.New("an object or array is no scalar")
	case bool:
		if isText(c.engineType) {
			value = strconv.FormatBool(v)
		}
	case float64:
		if types.IsInteger(c.engineType) {
			value = math.RoundToEven(v)
		}
	}
	converted, inRange, err := c.engineType.Convert(ctx, value)
	if err == nil && inRange != sql.InRange {
		err = sql.ErrValueOutOfRange.New(value, c.engineType)
	}
	if number, ok := converted.(*apd.Decimal); ok && types.IsDecimal(c.engineType) {
		converted = padded(number, int(c.engineType.(sql.DecimalType).Scale()))
	}
	return converted, inRange, err
}
