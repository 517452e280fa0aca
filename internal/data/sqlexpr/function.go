package sqlexpr

import (
	"slices"
	"strings"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
)

// constructor makes a function's expression from its arguments.
type constructor = func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error)

// correction builds on the engine's function, as earlier corrections have left it.
type correction = func(engine constructor) constructor

// definition makes a function of arguments whose number is right.
type definition func(ctx *sql.Context, args []sql.Expression) *call

// Function returns the function that takes the place of the engine's, if there is one.
func Function(name string) (sql.Function, bool) {
	f, ok := functions()[name]
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) { return f(ctx, args) }}, ok
}

// Hidden returns, by FunctionName, the conversions that another node can make again. None reads anything of the session.
func Hidden() map[string]func(*sql.Context, sql.Expression) sql.Expression {
	known := map[string]rewrite{"text": asText, "numeric": asNumeric, "double": asDouble, "integer": asInteger, "padded": Padded, "bytes": asBytes}
	for _, collation := range codec.Collations() {
		known[collation] = func(_ *sql.Context, e sql.Expression) sql.Expression { return collationKey(e, collation) }
	}
	return known
}

// lacking are MySQL's functions that the engine would call unknown, less the spatial ones and those of MySQL's own workings.
const lacking = `addtime subtime maketime period_add period_diff sec_to_time to_seconds aes_decrypt aes_encrypt
	benchmark current_role extractvalue updatexml format_bytes format_pico_time grouping`

// kept are the engine's functions that serve as they are, besides the spatial ones, st_…. Any other that is not corrected is refused.
const kept = `bin_to_uuid charset coercibility collation connection_id current_user database found_rows get_format gtid_subtract inet6_ntoa
	is_ipv4_compat is_ipv4_mapped isnull last_insert_id random_bytes row_count schema sleep uncompressed_length user uuid uuid_to_bin
	validate_password_strength point linestring polygon multipoint multilinestring multipolygon geometrycollection geomcollection ` +
	// The planner, the gateway or the tree's corrections take these over.
	`any_value char count extract json_table load_file timestampdiff values
	dense_rank first_value lag last_value lead ntile percent_rank rank row_number ` +
	// MySQL 8.4 has none of these.
	`datetime first last is_binary last_insert_uuid distance from_vector string_to_vector to_vector vector_to_string
	vec_distance vec_distance_cosine vec_distance_euclidean vec_distance_l2_squared vec_fromtext vec_totext`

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
	for _, group := range []map[string]builtin{numberFunctions(), textFunctions(), timeFunctions(), jsonFunctions(), regexpFunctions(), encodingFunctions()} {
		for names, b := range group {
			define(names, b.build)
		}
	}
	for _, group := range []map[string]definition{choiceFunctions(), searchFunctions()} {
		for names, body := range group {
			define(names, body)
		}
	}
	for name, printed := range clockFunctions {
		replaced[name] = readingClock(printed)
	}
	define("uuid_short", shortID)
	replaced["timestamp"] = timestamp
	replaced["makedate"] = makeDate
	change("json_value", jsonValue)
	change("mod", remainder)
	change("conv", func(engine constructor) constructor { // a BIT is its number, whatever base it is said to have
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if len(args) == 3 && types.IsBit(args[0].Type(ctx)) {
				args = []sql.Expression{BitsAsNumber(ctx, args[0]), expression.NewLiteral(int8(10), types.Int8), args[2]}
			}
			return engine(ctx, args)
		}
	})
	change("sum avg", onEach(BitsAsNumber))
	change("round truncate format", onArgument(0, asExactParameter))
	change("rand", seeded)
	change("nullif", nullIf)
	change("date_add adddate", shifting(false))
	change("date_sub subdate", shifting(true))
	change("md5 sha sha1 sha2 is_uuid compress", onArgument(0, asText))
	change("inet6_aton is_ipv4 is_ipv6", onArgument(0, func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return asString(ctx, asText(ctx, e), types.LongText) // the engine's take no bytes
	}))
	change(readBytes, onArgument(0, foreignBytes))
	change("min max", onEach(asLabel))
	change("min max", onEach(Padded))
	change("std stddev stddev_pop stddev_samp variance var_pop var_samp", onEach(asDouble))
	change("bit_and bit_or bit_xor", onEach(asBits))
	change("json_arrayagg", collecting("json_arrayagg", takes{asJSON}, newJSONCollector))
	change("json_objectagg", collecting("json_objectagg", takes{asText, asJSON}, newJSONCollector))
	replaced["group_concat"] = groupConcat
	missing := strings.Fields(lacking)
	for name := range registry {
		if replaced[name] == nil && !strings.HasPrefix(name, "st_") && !slices.Contains(strings.Fields(kept), name) {
			missing = append(missing, name)
		}
	}
	for _, name := range missing {
		replaced[name] = func(*sql.Context, []sql.Expression) (sql.Expression, error) {
			return nil, fault.NotSupported("%s()", strings.ToUpper(name))
		}
	}
	return replaced
})

// remainder is MOD().
func remainder(engine constructor) constructor {
	return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
		if len(args) != 2 {
			return engine(ctx, args)
		}
		return Arithmetic(ctx, args[0], args[1], "%")
	}
}

// redefined leaves it to the engine to count the arguments.
func redefined(name string, define definition) correction {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if _, err := engine(ctx, slices.Repeat([]sql.Expression{null}, len(args))); sql.ErrInvalidArgumentNumber.Is(err) {
				return nil, err
			}
			if err := singleValues(ctx, args...); err != nil {
				return nil, err
			}
			c := define(ctx, args)
			c.name = name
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
