package dialect

import (
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/codec"
)

// constructor makes a function's expression from its arguments.
type constructor = func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error)

// correction builds on the engine's function, as earlier corrections have left it.
type correction = func(engine constructor) constructor

// definition gives a function's type and body, or nil if the engine's is right for such arguments.
type definition func(ctx *sql.Context, args []sql.Expression) *call

// Function returns the function that takes the place of the engine's, if there is one.
func Function(name string) (sql.Function, bool) {
	f, ok := functions()[name]
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) { return f(ctx, args) }}, ok
}

// Hidden returns, by FunctionName, the calls that Correct adds and that another node can make again.
func Hidden() map[string]func(*sql.Context, sql.Expression) sql.Expression {
	known := map[string]rewrite{"text": asText}
	for _, collation := range codec.Collations() {
		known[collation] = func(_ *sql.Context, e sql.Expression) sql.Expression { return collated(e, collation) }
	}
	return known
}

// functions are those that differ from the engine's. A later correction of a name sees the arguments first.
var functions = sync.OnceValue(func() map[string]constructor {
	registry, replaced := function.NewRegistry(), map[string]constructor{}
	change := func(names string, how correction) {
		for name := range strings.FieldsSeq(names) {
			if replaced[name] == nil {
				replaced[name] = registry[name].NewInstance
			}
			replaced[name] = how(replaced[name])
		}
	}
	define := func(names string, body definition) {
		for name := range strings.FieldsSeq(names) {
			change(name, redefined(name, body))
		}
	}

	define("coalesce ifnull", coalesce)
	define("if", either)
	define("greatest", extreme(1))
	define("least", extreme(-1))
	change("coalesce ifnull if", choosing)
	change("min max", onText(types.IsEnum))

	define("round", round)
	define("truncate", cut(apd.RoundDown))
	define("sign", signOf)
	change("ceil ceiling", onArgument(0, toWhole(1)))
	change("floor", onArgument(0, toWhole(-1)))
	change("format", formatExactly)
	change("round truncate ceil ceiling floor format", onEach(Unrounded))
	change("mod", remainder)
	change("abs", onEach(asDouble))
	change("ascii ord microsecond", signed)

	define("hour", ofDuration(hours))
	define("minute", ofDuration(minutes))
	define("second", ofDuration(seconds))
	define("time_to_sec", ofDuration(allSeconds))
	define("date", dateOf)
	define("datediff", dateDiff)
	define("str_to_date", strToDate)
	change("week", week)
	change("time_format", onArgument(0, withinDay))

	define("json_merge_patch", merging(patch))
	define("json_merge_preserve json_merge", merging(preserve))
	const jsonSetters = "json_set json_insert json_replace json_array_append json_array_insert"
	change("json_object json_array json_arrayagg json_objectagg "+jsonSetters, onText(misprinted))
	change("json_remove "+jsonSetters, onArgument(0, changeDocument(asEditable)))
	change("json_extract json_remove "+jsonSetters, onArgument(0, exactJSON))
	change("json_contains json_overlaps", onEach(changeDocument(withFloats)))
	change("json_pretty", onArgument(0, changeDocument(withNumerals)))
	change("json_type", onArgument(0, forJSONType))

	define("lpad", pad(true))
	define("rpad", pad(false))
	define("insert", onCharacters(splice))
	define("locate", locate(0, 1))
	define("instr", locate(1, 0))
	define("find_in_set", findInSet)
	change("regexp_replace", onArgument(2, withoutGroups))
	change("hex field strcmp elt", onText(misprinted))
	change(`concat concat_ws crc32 md5 sha sha1 sha2 length char_length upper lower ucase lcase left right
		substring substr mid substring_index replace reverse lpad rpad insert locate instr ltrim rtrim repeat quote ascii ord
		to_base64 find_in_set regexp_replace regexp_substr regexp_instr regexp_like`, onEach(asText))
	return replaced
})

// redefined leaves it to the engine to count the arguments.
func redefined(name string, define definition) correction {
	return func(engine constructor) constructor {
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
}

// onArgument passes one argument through change, if the call has it.
func onArgument(at int, change rewrite) correction {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if args = slices.Clone(args); at < len(args) {
				args[at] = change(ctx, args[at])
			}
			return engine(ctx, args)
		}
	}
}

// onEach passes every argument through change.
func onEach(change rewrite) correction {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			return engine(ctx, mapped(ctx, args, change))
		}
	}
}

// onText passes the arguments of the chosen types as text.
func onText(chosen func(sql.Type) bool) correction {
	return onEach(func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if chosen(e.Type(ctx)) {
			return asText(ctx, e)
		}
		return e
	})
}
