package dialect

import (
	"errors"
	"math"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
)

type constructor = func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error)

// definition gives a function's type and body, or nil if the engine's is right for such arguments.
type definition func(ctx *sql.Context, args []sql.Expression) *call

// Function returns the function that takes the place of the engine's, if there is one.
func Function(name string) (sql.Function, bool) {
	f, ok := functions()[name]
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) { return f(ctx, args) }}, ok
}

// Hidden returns, by FunctionName, the calls that Correct adds and that another node can make again.
func Hidden() map[string]func(*sql.Context, sql.Expression) sql.Expression {
	known := map[string]func(*sql.Context, sql.Expression) sql.Expression{"text": asText}
	for _, collation := range codec.Collations() {
		known[collation] = func(_ *sql.Context, e sql.Expression) sql.Expression { return collated(e, collation) }
	}
	return known
}

var functions = sync.OnceValue(func() map[string]constructor {
	registry, replaced := function.NewRegistry(), map[string]constructor{}
	change := func(names string, how func(engine constructor) constructor) {
		for name := range strings.FieldsSeq(names) {
			if replaced[name] == nil {
				replaced[name] = registry[name].NewInstance
			}
			replaced[name] = how(replaced[name])
		}
	}
	for name, define := range map[string]definition{
		"round": round, "greatest": extreme(1), "least": extreme(-1), "lpad": pad(true), "rpad": pad(false), "insert": splice,
		"locate": locate(0, 1), "instr": locate(1, 0),
		"hour": ofDuration(hours), "minute": ofDuration(minutes), "second": ofDuration(seconds), "time_to_sec": ofDuration(allSeconds),
		"str_to_date": strToDate, "datediff": dateDiff, "date": dateOf, "sign": signOf, "truncate": cut(apd.RoundDown), "coalesce": coalesce, "ifnull": coalesce, "if": either,
		"find_in_set": findInSet, "json_merge_patch": merging(patch), "json_merge_preserve": merging(preserve), "json_merge": merging(preserve),
	} {
		change(name, func(engine constructor) constructor { return redefined(name, engine, define) })
	}
	change("ceil ceiling", whole(1))
	change("floor", whole(-1))
	change("format", formatExactly)
	change("round truncate ceil ceiling floor format", onEach(Unrounded))
	change("mod", remainder)
	change("abs", onEach(asDouble))
	change(`json_object json_array json_arrayagg json_objectagg json_set json_insert json_replace json_array_append json_array_insert
		hex field strcmp elt`, onText(misprinted))
	change("regexp_replace", withoutGroups)
	change("ascii ord microsecond", signed)
	change("json_set json_insert json_replace json_remove json_array_append json_array_insert", onDocuments(1, asEditable))
	change("json_extract json_set json_insert json_replace json_remove json_array_append json_array_insert", onDocument)
	change("json_contains json_overlaps", onDocuments(math.MaxInt, withFloats))
	change("json_pretty", onDocuments(1, withNumerals))
	change("json_type", jsonType)
	change("week", week)
	change("time_format", withinDay)
	change("min max", onText(types.IsEnum))
	change("coalesce ifnull if", choosing)
	change(`concat concat_ws crc32 md5 sha sha1 sha2 length char_length upper lower ucase lcase left right
		substring substr mid substring_index replace reverse lpad rpad insert locate instr ltrim rtrim repeat quote ascii ord
		to_base64 find_in_set regexp_replace regexp_substr regexp_instr regexp_like`, onEach(asText))
	return replaced
})

func redefined(name string, engine constructor, define definition) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		e, err := engine(ctx, args)
		if sql.ErrInvalidArgumentNumber.Is(err) {
			return nil, err
		}
		c := define(ctx, args)
		if c == nil {
			return e, err
		}
		c.name, c.args = name, args
		return c, nil
	}
}

// onEach passes every argument through change.
func onEach(change func(*sql.Context, sql.Expression) sql.Expression) func(constructor) constructor {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return engine(ctx, keys(ctx, args, change))
		}
	}
}

// onText passes the arguments of the chosen types as text.
func onText(chosen func(sql.Type) bool) func(constructor) constructor {
	return onEach(func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if chosen(e.Type(ctx)) {
			return asText(ctx, e)
		}
		return e
	})
}

// choosing is for functions that return one of their arguments. The engine's give an ENUM's
// number for its label, and a time of day to a DATE that stands beside text.
func choosing(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		return engine(ctx, each(args, func(e sql.Expression) sql.Expression {
			if t := e.Type(ctx); types.IsEnum(t) || types.IsDateType(t) && hasType(ctx, args, isText) {
				return asText(ctx, e)
			}
			return e
		}))
	}
}

// signed is for functions that the engine takes for unsigned.
func signed(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		e, err := engine(ctx, args)
		if err != nil {
			return nil, err
		}
		return converted(e, types.Int64), nil
	}
}

var groupReference = regexp.MustCompile(`\$\d|\\`)

// withoutGroups is for REGEXP_REPLACE, which would copy a $1 as it stands.
func withoutGroups(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if args = slices.Clone(args); len(args) > 2 {
			args[2] = wrap("replacement", args[2], args[2].Type(ctx), func(_ *sql.Context, value any) (any, error) {
				if text, _ := value.(string); groupReference.MatchString(text) {
					return nil, fault.NotSupported("a $n or a backslash in the replacement of REGEXP_REPLACE")
				}
				return value, nil
			})
		}
		return engine(ctx, args)
	}
}

// findInSet follows the collation. The engine's always ignores case.
func findInSet(ctx *sql.Context, args []sql.Expression) *call {
	order := Ordered(types.LongText, collationOf(ctx, args...))
	return &call{typ: types.Int64, apply: func(ctx *sql.Context, values []any) (any, error) {
		list, err := characters(ctx, values[1])
		if err != nil || len(list) == 0 {
			return int64(0), err
		}
		return int64(1 + slices.IndexFunc(strings.Split(string(list), ","), func(element string) bool {
			side, err := order.Compare(ctx, element, values[0])
			return err == nil && side == 0
		})), nil
	}}
}

// maxPadded is the longest result of LPAD or RPAD. Past it they give NULL, as MySQL does past its largest packet.
const maxPadded = codec.MaxRowSize

// The engine's LPAD, RPAD, INSERT and LOCATE count bytes.

func pad(left bool) definition {
	return onCharacters(func(ctx *sql.Context, values []any) (any, error) {
		text, textErr := characters(ctx, values[0])
		length, lengthErr := integer(ctx, values[1])
		filler, fillerErr := characters(ctx, values[2])
		if err := errors.Join(textErr, lengthErr, fillerErr); err != nil || length < 0 || length > maxPadded {
			return nil, err
		}
		missing := length - len(text)
		if missing <= 0 {
			return string(text[:length]), nil
		} else if len(filler) == 0 {
			return "", nil
		}
		padding := string(slices.Repeat(filler, missing/len(filler)+1)[:missing])
		if left {
			return padding + string(text), nil
		}
		return string(text) + padding, nil
	})
}

var splice = onCharacters(func(ctx *sql.Context, values []any) (any, error) {
	text, textErr := characters(ctx, values[0])
	at, atErr := integer(ctx, values[1])
	length, lengthErr := integer(ctx, values[2])
	part, partErr := characters(ctx, values[3])
	if err := errors.Join(textErr, atErr, lengthErr, partErr); err != nil || at < 1 || at > len(text) {
		return string(text), err
	}
	if rest := len(text) - at + 1; length < 0 || length > rest {
		length = rest
	}
	return string(slices.Replace(text, at-1, at-1+length, part...)), nil
})

func onCharacters(apply func(*sql.Context, []any) (any, error)) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		if hasType(ctx, args, types.IsBinaryType) {
			return nil
		}
		return &call{typ: types.LongText, apply: apply}
	}
}

// locate finds one argument in another, under their collation. The engine's LOCATE always ignores case, and its INSTR never.
func locate(needle, haystack int) definition {
	return func(ctx *sql.Context, args []sql.Expression) *call {
		if hasType(ctx, args, types.IsBinaryType) {
			return nil
		}
		collation, _ := coercibility(ctx, args)
		weight := collation.Sorter()
		return &call{typ: types.Int32, apply: func(ctx *sql.Context, values []any) (any, error) {
			part, partErr := characters(ctx, values[needle])
			text, textErr := characters(ctx, values[haystack])
			at, atErr := integer(ctx, append(values, 1)[2])
			for ; at >= 1 && at-1 <= len(text)-len(part); at++ {
				if slices.EqualFunc(text[at-1:][:len(part)], part, func(a, b rune) bool { return weight(a) == weight(b) }) {
					return int32(at), errors.Join(partErr, textErr, atErr)
				}
			}
			return int32(0), errors.Join(partErr, textErr, atErr)
		}}
	}
}
