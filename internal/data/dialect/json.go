package dialect

import (
	"bytes"
	"context"
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// ParseJSON reads a document as MySQL does. The engine's own parser reads every
// number as a float, which changes integers above 2^53.
func ParseJSON(text []byte) (document types.JSONDocument, err error) {
	if !json.Valid(text) {
		return document, invalidJSON(json.Unmarshal(text, new(any)))
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err = decoder.Decode(&document.Val); err == nil {
		document.Val, err = readNumbers(document.Val)
	}
	if err != nil {
		return document, invalidJSON(err)
	}
	return document, nil
}

func invalidJSON(cause error) error {
	return fault.New(fault.BadInput, "Invalid JSON text: %w", cause).WithCode(mysql.ERInvalidJSONText)
}

// readNumbers makes each number a float64, which the engine's functions expect, unless that would change
// an integer or print 1.0 as 1.
func readNumbers(v any) (_ any, err error) {
	switch v := v.(type) {
	case json.Number:
		const exactFloats = 1 << 53
		if i, err := v.Int64(); err == nil && (i > exactFloats || i < -exactFloats) {
			return i, nil
		}
		if u, err := strconv.ParseUint(v.String(), 10, 64); err == nil && u > exactFloats {
			return u, nil
		}
		f, err := v.Float64()
		if err == nil && f == math.Trunc(f) && math.Abs(f) < 1e15 && strings.ContainsAny(v.String(), ".eE") {
			whole := apd.New(int64(f)*10, -1)
			whole.Negative = math.Signbit(f)
			return whole, nil
		}
		return f, err
	case []any:
		for i := range v {
			if v[i], err = readNumbers(v[i]); err != nil {
				return nil, err
			}
		}
	case map[string]any:
		for key := range v {
			if v[key], err = readNumbers(v[key]); err != nil {
				return nil, err
			}
		}
	}
	return v, nil
}

// exactJSON reads text with ParseJSON. What is not valid is left to the engine to refuse.
func exactJSON(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !isText(e.Type(ctx)) {
		return e
	}
	return wrap("json", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
		if text, ok := value.(string); ok {
			if document, err := ParseJSON([]byte(text)); err == nil {
				return document, nil
			}
		}
		return value, nil
	})
}

// onDocument is for the functions whose first argument is a document.
func onDocument(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) > 0 {
			args = append([]sql.Expression{exactJSON(ctx, args[0])}, args[1:]...)
		}
		return engine(ctx, args)
	}
}

// copyJSON copies a document's value, with each DECIMAL as change gives it. The engine's own copy makes them null.
func copyJSON(v any, change func(*apd.Decimal) any) any {
	switch v := v.(type) {
	case *apd.Decimal:
		return change(v)
	case []any:
		copied := make([]any, len(v))
		for i := range v {
			copied[i] = copyJSON(v[i], change)
		}
		return copied
	case map[string]any:
		copied := make(map[string]any, len(v))
		for key := range v {
			copied[key] = copyJSON(v[key], change)
		}
		return copied
	default:
		return v
	}
}

// editable is a document that keeps its DECIMALs when the engine clones it for a change.
type editable struct{ types.JSONDocument }

func (e editable) Clone(context.Context) sql.JSONWrapper {
	return types.JSONDocument{Val: copyJSON(e.Val, func(number *apd.Decimal) any { return number })}
}

func asEditable(document types.JSONDocument) any { return editable{document} }

// withFloats is for the functions that know no other kind of fraction.
func withFloats(document types.JSONDocument) any {
	return types.JSONDocument{Val: copyJSON(document.Val, func(number *apd.Decimal) any {
		f, _ := number.Float64()
		return f
	})}
}

// withNumerals is for JSON_PRETTY, which would put a DECIMAL in quotes.
func withNumerals(document types.JSONDocument) any {
	return types.JSONDocument{Val: copyJSON(document.Val, func(number *apd.Decimal) any { return json.Number(number.Text('f')) })}
}

func changeDocument(ctx *sql.Context, e sql.Expression, change func(types.JSONDocument) any) sql.Expression {
	return wrap("document", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
		if document, ok := value.(types.JSONDocument); ok {
			return change(document), nil
		}
		return value, nil
	})
}

// jsonKey is for hashing, by which the engine would tell 1 from 1.0.
func jsonKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsJSON(e.Type(ctx)) {
		return e
	}
	return changeDocument(ctx, e, withFloats)
}

// onDocuments passes the first count arguments through change, if they are documents.
func onDocuments(count int, change func(types.JSONDocument) any) func(constructor) constructor {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			split := min(count, len(args))
			return engine(ctx, append(each(args[:split], func(e sql.Expression) sql.Expression {
				return changeDocument(ctx, e, change)
			}), args[split:]...))
		}
	}
}

// jsonType is for JSON_TYPE, to which the 1.0 of readNumbers is a DOUBLE.
func jsonType(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) == 1 {
			if cast, ok := args[0].(*expression.Convert); ok && !isText(cast.Child.Type(ctx)) {
				return engine(ctx, args)
			}
		}
		return onDocument(onDocuments(1, func(document types.JSONDocument) any {
			if number, ok := document.Val.(*apd.Decimal); ok && strings.HasSuffix(number.Text('f'), ".0") {
				document.Val = 0.5 // the engine takes any whole float for an INTEGER
			}
			return document
		})(engine))(ctx, args)
	}
}

// asNumber lets an integer and a document be compared as DECIMALs. As the engine's floats, 2^53 would equal 2^53 + 1.
// JSON's null is less than any number, and all its other values are greater.
func asNumber(e sql.Expression) sql.Expression {
	return wrap("number", e, types.InternalDecimalType, func(ctx *sql.Context, value any) (any, error) {
		const beyond = 30
		if document, ok := value.(types.JSONDocument); ok {
			switch value = document.Val; value.(type) {
			case nil:
				return apd.New(-1, beyond), nil
			case string, bool, []any, map[string]any:
				return apd.New(1, beyond), nil
			}
		}
		return decimal(ctx, value)
	})
}
