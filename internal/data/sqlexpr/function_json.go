package sqlexpr

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

func jsonFunctions() map[string]builtin {
	aDocument := always(types.JSON)
	// at is for a function of a document, or of the part at a path.
	at := func(typ sql.Type, f func(any) any) builtin {
		return builtin{takes: takes{asGivenDocument, asText}, gives: always(typ), body: func(a *arguments) any {
			return a.atPath(1, f)
		}}
	}
	return map[string]builtin{
		"json_extract": {takes: takes{asGivenDocument, asText}, gives: aDocument, body: jsonExtract},
		"json_unquote": {takes: takes{asUnquoted}, gives: always(jsonTextType), body: spelling(jsonUnquote)},
		"json_quote":   {takes: takes{asText}, gives: always(jsonTextType), body: spelling(func(a *arguments) any { return jsonText(a.ctx, a.text(0)) })},
		"json_type": {takes: takes{asGivenDocument}, gives: always(jsonTextType), body: func(a *arguments) any {
			if cast, ok := a.call.args[0].(*call); ok && strings.HasPrefix(cast.format, "convert(") && castKind(a.ctx, cast) != "" {
				return castKind(a.ctx, cast)
			}
			if _, isString := a.json(0).(string); isString && holdsTime(a.ctx, a.call.args[0]) {
				return fault.NotSupported("JSON_TYPE of a string from a document that is made with a date or time")
			}
			return jsonType(a.json(0))
		}},
		"json_depth":         at(types.Int64, func(v any) any { return sqljson.DepthOf(v) }),
		"json_contains_path": {takes: takes{asGivenDocument, asText}, gives: anInteger, body: jsonContainsPath},
		"json_search":        {takes: takes{asGivenDocument, asText}, gives: aDocument, seesNull: true, body: jsonSearch},
		"json_length": {takes: takes{asGivenDocument, asText}, gives: anInteger, body: func(a *arguments) any {
			found := a.values[0]
			if a.has(1) {
				found = jsonExtract(a)
			}
			if _, ok := found.(sql.JSONWrapper); !ok {
				return found
			} else if sqljson.IsScalar(sqljson.ValueOf(found)) {
				return 1
			}
			return len(sqljson.ChildrenOf(sqljson.ValueOf(found)))
		}},
		"json_keys": at(types.JSON, func(v any) any {
			object, ok := v.(map[string]any)
			if !ok {
				return nil
			}
			keys := []any{}
			for _, key := range sqljson.KeysOf(object) {
				keys = append(keys, key)
			}
			return types.JSONDocument{Val: keys}
		}),
		"json_contains": {takes: takes{asGivenDocument, asGivenDocument, asText}, gives: anInteger, body: func(a *arguments) any {
			return a.atPath(2, func(v any) any { return sqlvalue.Truth(contains(v, a.json(1), a.ctx.Value(flatKey{}) != nil)) })
		}},
		"json_overlaps": {takes: takes{asGivenDocument}, gives: anInteger, body: func(a *arguments) any { return sqlvalue.Truth(overlaps(a.json(0), a.json(1))) }},
		"json_valid": {takes: takes{asItIs}, gives: anInteger, seesNull: true, body: func(a *arguments) any {
			t := a.call.args[0].Type(a.ctx)
			if a.values[0] == nil && (isText(t) || isBytes(t) || types.IsJSON(t) || t == types.Null) {
				return nil
			}
			return sqlvalue.Truth(types.IsJSON(t) || isText(t) && json.Valid([]byte(a.text(0))))
		}},
		"json_pretty": {takes: takes{asGivenDocument}, gives: always(jsonTextType), body: func(a *arguments) any {
			var pretty bytes.Buffer
			text, err := printJSON(a.ctx, a.json(0))
			if err != nil || !a.fits(sqljson.DepthOf(a.json(0)), bytes.Count(text, []byte(","))) || json.Indent(&pretty, text, "", "  ") != nil {
				return nil
			}
			return pretty.String()
		}},
		"json_array": {takes: takes{asJSON}, gives: aDocument, seesNull: true, body: func(a *arguments) any {
			cells := make([]any, len(a.values))
			for i := range cells {
				cells[i] = a.json(i)
			}
			return a.document(cells)
		}},
		"json_object": {takes: takes{asText, asJSON}, repeats: 2, gives: aDocument, seesNull: true, body: func(a *arguments) any {
			object := map[string]any{}
			for i := 0; a.has(i); i += 2 {
				if a.values[i] == nil {
					return errNullKey
				}
				object[a.text(i)] = a.json(i + 1)
			}
			return a.document(object)
		}},
		"json_merge_patch": {takes: takes{asGivenDocument}, gives: aDocument, seesNull: true, body: mergePatches},
		"json_merge_preserve json_merge": {takes: takes{asGivenDocument}, gives: aDocument, body: func(a *arguments) any {
			merged := a.json(0)
			for i := 1; a.has(i); i++ {
				merged = preserve(merged, a.json(i))
			}
			return a.document(merged)
		}},
		"json_set":          editing(2, setting(true, true)),
		"json_insert":       editing(2, setting(true, false)),
		"json_replace":      editing(2, setting(false, true)),
		"json_remove":       editing(1, remove),
		"json_array_insert": editing(2, insertCell),
		"json_array_append": editing(2, func(document any, path sqljson.Path, value any) any {
			return path.Change(document, func(old any) any { return slices.Concat(asArray(old), []any{value}) })
		}),
	}
}

// jsonTextType is that of text that comes from a document.
var jsonTextType = types.CreateLongText(sql.Collation_utf8mb4_bin)

var (
	errNullKey  = fault.New(fault.BadInput, "JSON documents may not contain NULL member names.").WithCode(3158)
	errWildcard = fault.New(fault.BadInput, "In this situation, path expressions may not contain the * and ** tokens or an array range.").WithCode(3149)
)

func (a *arguments) json(i int) any { return sqljson.ValueOf(a.values[i]) }

// document returns a result that may be larger or deeper than the arguments.
func (a *arguments) document(value any) any {
	if sqljson.DepthOf(value) > sqljson.MaxDepth {
		return fault.New(fault.BadInput, "The JSON document exceeds the maximum depth.").WithCode(3157)
	} else if !a.fits(1, sqljson.SizeOf(value)) {
		return nil
	}
	return types.JSONDocument{Val: value}
}

// atPath applies f to the part of the first argument at the path in another, if the call has that one.
func (a *arguments) atPath(i int, f func(any) any) any {
	if !a.has(i) {
		return f(a.json(0))
	}
	path, err := a.path(i)
	if err != nil {
		return err
	} else if path.Many() {
		return errWildcard
	} else if found := path.Find(a.json(0)); len(found) > 0 {
		return f(found[0])
	}
	return nil
}

// path remembers the last path of a call, which is nearly always a constant.
func (a *arguments) path(i int) (sqljson.Path, error) {
	type parsed struct {
		text string
		path sqljson.Path
	}
	if last, ok := a.call.memo.Load().(parsed); ok && last.text == a.text(i) {
		return last.path, nil
	}
	path, err := parseBoundedPath(a.text(i))
	if err == nil {
		a.call.memo.Store(parsed{a.text(i), path})
	}
	return path, err
}

// parseBoundedPath refuses a path that could take exponential time.
func parseBoundedPath(text string) (sqljson.Path, error) {
	path, err := sqljson.ParsePath(text)
	if err == nil && strings.Count(text, "**") > 1 {
		err = fault.NotSupported("more than one ** in a JSON path")
	}
	return path, err
}

func jsonExtract(a *arguments) any {
	found, many := []any{}, a.has(2)
	for i := 1; a.has(i); i++ {
		path, err := a.path(i)
		if err != nil {
			return err
		}
		found, many = append(found, path.Find(a.json(0))...), many || path.Many()
	}
	if len(found) == 0 {
		return nil
	} else if many {
		return a.document(found)
	}
	return types.JSONDocument{Val: found[0]}
}

func jsonContainsPath(a *arguments) any {
	all, err := a.wantsAll()
	if err != nil {
		return err
	}
	for i := 2; a.has(i); i++ {
		if path, err := a.path(i); err != nil {
			return err
		} else if found := len(path.Find(a.json(0))) > 0; found != all {
			return sqlvalue.Truth(found)
		}
	}
	return sqlvalue.Truth(all)
}

func asUnquoted(ctx *sql.Context, e sql.Expression) sql.Expression {
	if types.IsJSON(e.Type(ctx)) {
		return e
	}
	return asText(ctx, e)
}

// spelling keeps a function from giving bytes that are no UTF-8 as text, which a driver cannot decode.
func spelling(run body) body {
	return func(a *arguments) any {
		if bytes, ok := a.values[0].([]byte); ok && !utf8.Valid(bytes) {
			return fault.New(fault.BadInput, "Cannot create a JSON value from a string with CHARACTER SET 'binary'.").WithCode(3144)
		}
		return run(a)
	}
}

// jsonText returns a value's text, or an error.
func jsonText(ctx *sql.Context, value any) any {
	text, err := printJSON(ctx, value)
	if err != nil {
		return err
	}
	return string(text)
}

func unquoted(ctx *sql.Context, value any) any {
	if text, ok := value.(string); ok {
		return text
	}
	return jsonText(ctx, value)
}

// jsonValue is JSON_VALUE without a type to return, which gives text.
func jsonValue(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 2 {
			return engine(ctx, args)
		}
		return ranked(operator("json_value(%s, %s)", types.CreateLongText(sql.Collation_utf8mb4_0900_bin), func(a *arguments) any {
			return a.atPath(1, func(value any) any {
				if value == nil {
					return nil
				}
				return unquoted(a.ctx, value)
			})
		}, asGivenDocument(ctx, args[0]), asText(ctx, args[1])), constantCoercibility), nil
	}
}

func jsonUnquote(a *arguments) any {
	if _, ok := a.values[0].(sql.JSONWrapper); ok {
		return unquoted(a.ctx, a.json(0))
	}
	text := a.text(0)
	if len(text) > 1 && text[0] == '"' && text[len(text)-1] == '"' {
		if err := json.Unmarshal([]byte(text), &text); err != nil {
			return sqljson.InvalidJSON(err)
		}
	}
	return text
}

// castKind names the SQL type from which CAST made a document, if the document's value does not tell it.
func castKind(ctx *sql.Context, e sql.Expression) string {
	for c, ok := e.(*call); ok && (c.hidden || c == e) && c.name != "document"; c, ok = c.args[0].(*call) {
		switch t := c.args[0].Type(ctx); {
		case types.IsDecimal(t) || isTemporal(t):
			return t.Type().String()
		case isUnsigned(t):
			return "UNSIGNED INTEGER"
		}
	}
	return ""
}

func jsonType(value any) any {
	switch v := value.(type) {
	case nil:
		return "NULL"
	case bool:
		return "BOOLEAN"
	case string:
		return "STRING"
	case []any:
		return "ARRAY"
	case map[string]any:
		return "OBJECT"
	case uint64:
		return "UNSIGNED INTEGER"
	case int64:
		if v > math.MaxUint32 {
			return "UNSIGNED INTEGER"
		}
	case float64:
		if v != math.Trunc(v) || math.Abs(v) >= sqljson.LongNumber {
			return "DOUBLE"
		} else if v > math.MaxUint32 {
			return "UNSIGNED INTEGER"
		}
	case *apd.Decimal:
		if strings.HasSuffix(v.Text('f'), ".0") { // see jsonDouble
			return "DOUBLE"
		}
		return "DECIMAL"
	}
	return "INTEGER"
}

type flatKey struct{}

// WithFlatContains evaluates JSON_CONTAINS as releases before 0.5.0 did, which looked into an inner array only for an array.
func WithFlatContains(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, flatKey{}, true))
}

func contains(target, candidate any, flat bool) bool {
	switch t := target.(type) {
	case map[string]any:
		members, ok := candidate.(map[string]any)
		for key, value := range members {
			if have, found := t[key]; !found || !contains(have, value, flat) {
				return false
			}
		}
		return ok
	case []any:
		scalars, composite := keySet(t), slices.DeleteFunc(slices.Clone(t), sqljson.IsScalar)
		return !slices.ContainsFunc(asArray(candidate), func(wanted any) bool {
			_, wantsArray := wanted.([]any)
			return (!sqljson.IsScalar(wanted) || !scalars[sqljson.OrderKey(wanted)]) && !slices.ContainsFunc(composite, func(have any) bool {
				_, isArray := have.([]any)
				return (isArray == wantsArray || isArray && !flat) && contains(have, wanted, flat)
			})
		})
	default:
		return sqljson.OrderKey(target) == sqljson.OrderKey(candidate)
	}
}

func keySet(cells []any) map[string]bool {
	set := map[string]bool{}
	for _, value := range cells {
		set[sqljson.OrderKey(value)] = true
	}
	return set
}

func overlaps(left, right any) bool {
	if one, ok := left.(map[string]any); ok {
		if other, ok := right.(map[string]any); ok {
			return slices.ContainsFunc(sqljson.KeysOf(one), func(key string) bool {
				value, ok := other[key]
				return ok && sqljson.OrderKey(value) == sqljson.OrderKey(one[key])
			})
		}
	}
	have := keySet(asArray(left))
	return slices.ContainsFunc(asArray(right), func(value any) bool { return have[sqljson.OrderKey(value)] })
}

// edit returns a changed copy of a document, or an error.
type edit func(document any, path sqljson.Path, value any) any

// editing is a function that takes a document, and then a path, or a path and a value, for each change.
func editing(width int, change edit) builtin {
	return builtin{takes: takes{asGivenDocument, asText, asJSON}[:1+width], repeats: width, gives: always(types.JSON), seesNull: true, body: func(a *arguments) any {
		document := a.json(0)
		for i := 1; a.has(i); i += width {
			if a.values[0] == nil || a.values[i] == nil {
				return nil
			}
			path, err := a.path(i)
			if err != nil {
				return err
			} else if path.Many() {
				return errWildcard
			}
			document = change(document, path, a.json(i+width-1))
			if err, failed := document.(error); failed {
				return err
			}
		}
		return a.document(document)
	}}
}

func setting(adds, replaces bool) edit {
	return func(document any, path sqljson.Path, value any) any {
		if exists := len(path.Find(document)) > 0; exists && replaces {
			return path.Change(document, func(any) any { return value })
		} else if exists || !adds {
			return document
		}
		return path.InParent(document, func(parent any, last sqljson.Leg) any {
			if last.Kind == sqljson.OneCell {
				return withCell(asArray(parent), last, value)
			} else if object, ok := parent.(map[string]any); ok {
				object = maps.Clone(object)
				object[last.Key] = value
				return object
			}
			return parent
		})
	}
}

func withCell(cells []any, at sqljson.Leg, value any) []any {
	return slices.Insert(slices.Clone(cells), max(min(sqljson.CellAt(at.First, len(cells)), len(cells)), 0), value)
}

func insertCell(document any, path sqljson.Path, value any) any {
	if len(path) == 0 || path[len(path)-1].Kind != sqljson.OneCell {
		return fault.New(fault.BadInput, "A path expression is not a path to a cell in an array.").WithCode(3165)
	}
	return path.InParent(document, func(parent any, last sqljson.Leg) any {
		if cells, ok := parent.([]any); ok {
			return withCell(cells, last, value)
		}
		return parent
	})
}

func remove(document any, path sqljson.Path, _ any) any {
	if len(path) == 0 {
		return fault.New(fault.BadInput, "The path expression '$' is not allowed in this context.").WithCode(3153)
	}
	return path.InParent(document, func(parent any, last sqljson.Leg) any {
		cells, _ := parent.([]any)
		if object, ok := parent.(map[string]any); ok && last.Kind == sqljson.OneMember {
			object = maps.Clone(object)
			delete(object, last.Key)
			return object
		} else if at := sqljson.CellAt(last.First, len(cells)); last.Kind == sqljson.OneCell && at >= 0 && at < len(cells) {
			return slices.Delete(slices.Clone(cells), at, at+1)
		}
		return parent
	})
}

// mergePatches gives NULL if an argument is, unless a later one that is no object replaces the whole.
func mergePatches(a *arguments) any {
	merged, unknown := a.json(0), a.values[0] == nil
	for i := 1; a.has(i); i++ {
		_, isObject := a.json(i).(map[string]any)
		merged, unknown = patch(merged, a.json(i)), a.values[i] == nil || unknown && isObject
	}
	if unknown {
		return nil
	}
	return a.document(merged)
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
