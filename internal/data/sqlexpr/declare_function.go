package sqlexpr

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"

	"bulkhead/internal/data/sqlvalue"
)

// declaration derives the type of a call.
type declaration func(declaring) Declared

// integerLengths has the functions that give a narrower integer than most do.
var integerLengths = map[int64]string{
	1:  "isnull is_ipv4 is_ipv6 is_ipv4_compat is_ipv4_mapped is_uuid json_overlaps regexp_like get_lock release_lock is_free_lock",
	2:  "strcmp quarter dayofweek weekday",
	3:  "ascii find_in_set field month day dayofmonth week weekofyear minute second",
	4:  "dayofyear hour",
	7:  "yearweek",
	8:  "to_days",
	9:  "datediff",
	10: "length octet_length bit_length char_length character_length coercibility time_to_sec uncompressed_length validate_password_strength",
	11: "locate instr position",
}

// stringLengths has the functions whose string's length does not depend on their arguments.
var stringLengths = map[int64]string{
	9: "dayname monthname", 16: "inet6_aton uuid_to_bin", 17: "json_type get_format", 31: "inet_ntoa", 32: "md5", 36: "uuid bin_to_uuid",
	39: "inet6_ntoa", 40: "sha sha1", 64: "charset collation database schema version", 65: "bin oct conv", 288: "user current_user", 1024: "random_bytes",
}

// declarations has the rule for each function whose type is not the widest of its family. An operator goes by the start of its format.
var declarations = map[string]declaration{}

// The rules read the table themselves, so it cannot be their initializer's result.
func init() {
	add := func(names string, rule declaration) {
		for name := range strings.FieldsSeq(names) {
			declarations[name] = rule
		}
	}
	addString := func(names string, length func(declaring) int64) {
		add(names, func(f declaring) Declared { return declaredString(length(f), f.binary()) })
	}
	for length, names := range integerLengths {
		add(names, func(declaring) Declared { return declaredInteger(length, false) })
	}
	for length, names := range stringLengths {
		addString(names, func(declaring) int64 { return length })
	}
	for names, length := range stringRules() {
		addString(names, length)
	}
	for _, group := range []map[string]declaration{numberDeclarations(), choiceDeclarations(), otherDeclarations()} {
		for names, rule := range group {
			add(names, rule)
		}
	}
}

func numberDeclarations() map[string]declaration {
	// ofNumber is for a function that gives a DOUBLE unless its argument is exact.
	ofNumber := func(rule func(f declaring, number Declared) Declared) declaration {
		return func(f declaring) Declared {
			if number := f.arg(0); number.isExact() {
				return rule(f, number)
			}
			return declaredDouble()
		}
	}
	total := func(moreDigits, morePlaces int) declaration {
		return func(f declaring) Declared {
			if number := f.arg(0); number.countsExactly() {
				return declaredDecimal(number.precision()+moreDigits, min(number.scale+morePlaces, types.DecimalTypeMaxScale)).by(byAggregate)
			}
			return declaredDouble()
		}
	}
	return map[string]declaration{
		"sum": total(22, 0),
		"avg": total(QuotientDigits, QuotientDigits),
		"-": ofNumber(func(f declaring, number Declared) Declared {
			if number.isWhole() && !types.IsDecimal(f.e.Type(f.Context)) {
				return wholeNumber(number.precision(), false)
			}
			return declaredDecimal(number.precision(), number.scale)
		}),
		"abs": ofNumber(func(_ declaring, number Declared) Declared {
			if number.isWhole() {
				return declaredInteger(number.length, number.unsigned)
			}
			return number.by(byFunction)
		}),
		"round":    ofNumber(func(f declaring, number Declared) Declared { return declareRounded(f, number, 1) }),
		"truncate": ofNumber(func(f declaring, number Declared) Declared { return declareRounded(f, number, 0) }),
		"ceil ceiling floor": ofNumber(func(_ declaring, number Declared) Declared {
			const mostInBigint = 18
			if digits := number.wholeDigits() + min(number.scale, 1); !number.isWhole() && digits > mostInBigint {
				return declaredDecimal(digits, 0)
			}
			return declaredInteger(bigintLength, number.unsigned)
		}),
		"unix_timestamp": func(f declaring) Declared {
			if scale := Scale(f.Context, f.e); scale > 0 {
				return declaredDecimal(11+scale, scale)
			}
			return f.widest(f.e)
		},
	}
}

// declareRounded has room for a carry, if the result may have fewer places than the number.
func declareRounded(f declaring, number Declared, carry int) Declared {
	if number.isWhole() {
		return declaredInteger(bigintLength, number.unsigned)
	}
	places, known := f.count(1)
	if len(f.args) > 1 && (!known || places > 0 && places >= int64(number.scale)) {
		return number.by(byFunction)
	}
	scale := int(max(places, 0))
	return declaredDecimal(min(number.wholeDigits()+carry+scale, types.DecimalTypeMaxPrecision), scale)
}

func choiceDeclarations() map[string]declaration {
	choice := func(f declaring, results []sql.Expression) Declared {
		return f.DeclareChoice(f.e.Type(f.Context), results...)
	}
	nullIf := func(d Declared) Declared {
		if d.isTemporal() || d.kind == sqltypes.Year {
			return declaredString(d.length, false)
		}
		return d.Selected().by(byFunction)
	}
	return map[string]declaration{
		"coalesce ifnull": func(f declaring) Declared { return choice(f, f.args) },
		"greatest least":  declareExtreme,
		"if case": func(f declaring) Declared {
			if f.e.(*call).spellsNullIf {
				return nullIf(f.arg(len(f.args) - 1))
			}
			return choice(f, resultsOf(f.args))
		},
		"once": func(f declaring) Declared {
			if body, ok := f.args[len(f.args)-1].(*call); ok && body.spellsNullIf {
				return nullIf(f.arg(0))
			}
			return f.arg(len(f.args) - 1)
		},
		"min max": func(f declaring) Declared {
			d := f.arg(0)
			if d.viewed {
				return d.by(byAggregate)
			}
			d.maker = byAggregate
			return d
		},
	}
}

// declareExtreme is for GREATEST and LEAST, which print a time that is compared with something else with the digits of a second of either.
func declareExtreme(f declaring) Declared {
	args := f.declareEach(f.args)
	d := mergeDeclared(args, f.binary())
	if d.kind == sqltypes.TypeJSON {
		return declaredString(d.length, false)
	} else if !d.isString() || !slices.ContainsFunc(args, Declared.isTemporal) {
		return d
	}
	length, scale := d.length, 0
	for _, arg := range args {
		scale = max(scale, min(arg.scale, sqlvalue.MicroDigits))
	}
	for _, arg := range args {
		if arg.isTemporal() && arg.kind != sqltypes.Date {
			length = max(length, declaredTime(arg.kind, scale).length)
		}
	}
	return declaredString(length, f.binary())
}

func otherDeclarations() map[string]declaration {
	return map[string]declaration{
		"year":                           func(declaring) Declared { return DeclareColumn(types.Year, 0).by(byFunction) },
		"crc32":                          func(declaring) Declared { return declaredInteger(10, true) },
		"is_used_lock release_all_locks": func(declaring) Declared { return declaredInteger(bigintLength, true) },
		"extract": func(f declaring) Declared {
			unit, _, _ := strings.Cut(strings.TrimPrefix(f.e.(*call).format, "extract("), " ")
			length, narrow := map[string]int64{
				"YEAR": 5, "YEAR_MONTH": 7, "QUARTER": 2, "MONTH": 3, "WEEK": 3, "DAY": 3, "HOUR": 4, "MINUTE": 3, "SECOND": 3, "MICROSECOND": 7,
			}[unit]
			if !narrow {
				length = bigintLength
			}
			return declaredInteger(length, false)
		},
		"date_add date_sub": func(f declaring) Declared {
			if isText(f.e.Type(f.Context)) {
				return Declared{kind: sqltypes.Char, length: 29, scale: anyPlaces}
			}
			return f.widest(f.e)
		},
		"date_format time_format from_unixtime": func(f declaring) Declared {
			if len(f.args) == 1 {
				return f.widest(f.e)
			} else if format, ok := f.args[1].(*expression.Literal); ok && isText(format.Typ) && !isUntyped(format) {
				text, _ := format.Value().(string)
				return declaredString(formattedLength(text), false)
			}
			return declaredString(f.length(1)*10, false)
		},
		"convert binary": func(f declaring) Declared {
			if c := f.e.(*call); c.castLength != nil {
				return declaredString(int64(*c.castLength), f.binary())
			} else if isString(c.typ) {
				return declaredString(f.length(0), f.binary())
			}
			return f.widest(f.e)
		},
		"group_concat": func(f declaring) Declared {
			setting, _ := f.Context.GetSessionVariable(f.Context, "group_concat_max_len") // the engine defines it
			d := declaredString(int64(sqlvalue.IntegerOf(nil, setting)), f.binary())
			if d.length > longestComputedVarChar { // MySQL counts its bytes as characters
				d.kind, d.length, d.concatenates = sqltypes.Text, d.bytes(), true
			}
			return d.by(byAggregate)
		},
	}
}

// stringRules give the most characters, or bytes, in the results of functions.
func stringRules() map[string]func(declaring) int64 {
	counted := func(at int) func(declaring) int64 {
		return func(f declaring) int64 {
			if count, known := f.count(at); known {
				return count
			}
			return longLength
		}
	}
	longest := func(f declaring, from, to int) (most int64) {
		for i := from; i < to; i++ {
			most = max(most, f.length(i))
		}
		return most
	}
	return map[string]func(declaring) int64{
		"upper ucase lower lcase ltrim rtrim trim reverse substring_index regexp_substr json_unquote": func(f declaring) int64 { return f.length(0) },

		"concat":      func(f declaring) int64 { return f.lengths(0) },
		"concat_ws":   func(f declaring) int64 { return f.length(0)*int64(len(f.args)-2) + f.lengths(1) },
		"make_set":    func(f declaring) int64 { return int64(len(f.args)-2) + f.lengths(1) },
		"elt":         func(f declaring) int64 { return longest(f, 1, len(f.args)) },
		"insert":      func(f declaring) int64 { return f.length(0) + f.length(3) },
		"replace":     func(f declaring) int64 { return f.length(0) * max(min(f.length(2), longLength)-1, 1) },
		"quote":       func(f declaring) int64 { return max(2*f.length(0)+2, int64(len("NULL"))) },
		"json_quote":  func(f declaring) int64 { return 6*f.length(0) + 2 },
		"json_value":  func(declaring) int64 { return 512 },
		"soundex":     func(f declaring) int64 { return max(f.length(0), 4) },
		"char":        func(f declaring) int64 { return 4 * int64(len(f.args)) },
		"unhex":       func(f declaring) int64 { return (f.arg(0).bytes() + 1) / 2 },
		"from_base64": func(f declaring) int64 { return f.arg(0).bytes() * 3 / 4 },
		"space":       counted(0),
		"lpad rpad":   counted(1),
		"repeat":      func(f declaring) int64 { return min(min(counted(1)(f), longLength)*f.length(0), longLength) },
		"left right":  func(f declaring) int64 { return min(f.length(0), counted(1)(f)) },
		"format": func(f declaring) int64 {
			length := f.length(0)
			return length + length/3 + 1 + anyPlaces
		},
		"export_set": func(f declaring) int64 {
			if len(f.args) > 3 {
				return 64*longest(f, 1, 3) + 63*f.length(3)
			}
			return 64*longest(f, 1, 3) + 63
		},
		"substring substr mid": func(f declaring) int64 {
			length := f.length(0)
			if start, known := f.count(1); known && start < 0 && -start <= length {
				length = -start
			} else if known && start <= 0 {
				length = 0
			} else if known {
				length -= start - 1
			}
			if count, known := f.count(2); known {
				return min(length, count)
			}
			return length
		},
		"hex": func(f declaring) int64 {
			if d := f.arg(0); !d.isExact() && !d.isFloat() {
				return 2 * d.bytes()
			}
			return 16
		},
		"to_base64": func(f declaring) int64 {
			length := (f.arg(0).bytes() + 2) / 3 * 4
			return length + max(length-1, 0)/76
		},
		"compress": func(f declaring) int64 { // zlib's bound, a length and a full stop
			size := f.arg(0).bytes()
			return size + size>>12 + size>>14 + size>>25 + 13 + 5
		},
		"sha2": func(f declaring) int64 {
			if bits, known := f.count(1); known && bits == 0 {
				return 256 / 4
			} else if known && bits > 0 && bits < 512 {
				return bits / 4
			}
			return 512 / 4
		},
	}
}

// formattedLength is the most that DATE_FORMAT makes of a format.
func formattedLength(format string) (length int64) {
	widths := map[int64]string{64: "MW", 32: "ab", 11: "r", 8: "T", 7: "Hk", 6: "f", 4: "DYXx", 3: "j", 2: "dmyIhilSspUuVvce"}
	for i := 0; i < len(format); i++ {
		width := int64(1)
		if format[i] == '%' && i+1 < len(format) {
			i++
			for wider, letters := range widths {
				if strings.IndexByte(letters, format[i]) >= 0 {
					width = wider
				}
			}
		}
		length += width
	}
	return length
}
