package dialect

import (
	"bytes"
	"encoding/json"
	"math"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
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

// changeDocument passes the values that are documents through change.
func changeDocument(change func(types.JSONDocument) any) rewrite {
	return func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return wrap("document", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
			if document, ok := value.(types.JSONDocument); ok {
				return change(document), nil
			}
			return value, nil
		})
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

// withFloats is for the functions that know no other kind of fraction.
func withFloats(document types.JSONDocument) any {
	return types.JSONDocument{Val: copyJSON(document.Val, func(number *apd.Decimal) any {
		f, _ := number.Float64()
		return f
	})}
}
