package dialect

import (
	"bytes"
	"encoding/json"
	"strconv"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/fault"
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
	return fault.New(fault.BadInput, "Invalid JSON text: %w", cause).WithCode(3140)
}

// readNumbers makes each number a float64, which the engine's functions expect, unless that would change an integer.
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
		return v.Float64()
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
