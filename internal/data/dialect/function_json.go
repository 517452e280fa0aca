package dialect

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// editable is a document that keeps its DECIMALs when the engine clones it for a change.
type editable struct{ types.JSONDocument }

func (e editable) Clone(context.Context) sql.JSONWrapper {
	return types.JSONDocument{Val: copyJSON(e.Val, func(number *apd.Decimal) any { return number })}
}

func asEditable(document types.JSONDocument) any { return editable{document} }

// withNumerals is for JSON_PRETTY, which would put a DECIMAL in quotes.
func withNumerals(document types.JSONDocument) any {
	return types.JSONDocument{Val: copyJSON(document.Val, func(number *apd.Decimal) any { return json.Number(number.Text('f')) })}
}

// forJSONType has JSON_TYPE call the 1.0 of readNumbers a DOUBLE.
func forJSONType(ctx *sql.Context, e sql.Expression) sql.Expression {
	if cast, ok := e.(*expression.Convert); ok && !isText(cast.Child.Type(ctx)) {
		return e
	}
	return changeDocument(func(document types.JSONDocument) any {
		if number, ok := document.Val.(*apd.Decimal); ok && strings.HasSuffix(number.Text('f'), ".0") {
			document.Val = 0.5 // the engine takes any whole float for an INTEGER
		}
		return document
	})(ctx, exactJSON(ctx, e))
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

// documentOf returns the value of a document, or of its text.
func documentOf(ctx *sql.Context, value any) (any, error) {
	if document, ok := value.(sql.JSONWrapper); ok {
		return document.ToInterface(ctx)
	}
	text, err := stringOf(ctx, value)
	document, parseErr := ParseJSON([]byte(text))
	return document.Val, errors.Join(err, parseErr)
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
