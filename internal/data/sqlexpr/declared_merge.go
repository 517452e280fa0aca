package sqlexpr

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// DeclareUnion is the type of a column that has the values of all the parts.
func (r Declarer) DeclareUnion(typ sql.Type, parts ...sql.Expression) Declared {
	return r.DeclareChoice(typ, parts...).by(byUnion)
}

// DeclareChoice returns the type of what gives the value of any of the expressions, as CASE does. It works that out as typ.
func (r Declarer) DeclareChoice(typ sql.Type, results ...sql.Expression) Declared {
	return mergeDeclared(r.declareEach(results), isBytes(typ))
}

func (r Declarer) declareEach(list []sql.Expression) []Declared {
	declared := make([]Declared, len(list))
	for i, e := range list {
		declared[i] = r.declare(e)
	}
	return declared
}

// mergeDeclared is told whether a string is one of bytes, since that depends on the ranks of collations.
func mergeDeclared(results []Declared, binary bool) Declared {
	results = slices.DeleteFunc(slices.Clone(results), func(d Declared) bool { return d.kind == sqltypes.Null })
	if typed := slices.IndexFunc(results, func(d Declared) bool { return !d.untyped }); typed >= 0 {
		for i, d := range results {
			results[i] = d.beside(results[typed])
		}
	}
	all := func(is func(Declared) bool) bool {
		return !slices.ContainsFunc(results, func(d Declared) bool { return !is(d) })
	}
	switch {
	case len(results) == 0:
		return Declared{kind: sqltypes.Null}
	case all(func(d Declared) bool { return d.kind == sqltypes.Bit }):
		return slices.MaxFunc(results, func(a, b Declared) int { return cmp.Compare(a.length, b.length) }).by(byFunction)
	case all(Declared.isWhole) && !hasKind(results, sqltypes.Bit):
		return mergeIntegers(results)
	case all(Declared.isExact):
		return mergeDecimals(results)
	case all(func(d Declared) bool { return d.isExact() || d.isFloat() }):
		return mergeFloats(results)
	case all(Declared.isTemporal):
		kind, scale := results[0].kind, 0
		for _, d := range results {
			if scale = max(scale, d.scale); d.kind != kind {
				kind = sqltypes.Datetime
			}
		}
		return declaredTime(kind, scale)
	case all(func(d Declared) bool { return d.kind == sqltypes.TypeJSON }), len(results) == 1 && results[0].kind == sqltypes.Enum:
		return results[0].by(byFunction)
	default:
		return mergeStrings(results, binary)
	}
}

func hasKind(list []Declared, kinds ...query.Type) bool {
	return slices.ContainsFunc(list, func(d Declared) bool { return slices.Contains(kinds, d.kind) })
}

func mergeIntegers(results []Declared) Declared {
	merged, rank := Declared{kind: sqltypes.Year, unsigned: true}, -1
	for _, d := range results {
		merged.length, merged.unsigned, rank = max(merged.length, d.length), merged.unsigned && d.unsigned, max(rank, integerRank(d.kind))
	}
	if rank < 0 {
		return merged
	} else if hasKind(results, sqltypes.Year) { // MySQL would make it a TINYINT beside one, and cut it
		rank = max(rank, integerRank(sqltypes.Int16))
	}
	if !merged.unsigned && slices.ContainsFunc(results, func(d Declared) bool { return d.unsigned && integerRank(d.kind) == rank }) {
		rank++
	}
	if rank == len(integerTypes) {
		return mergeDecimals(results)
	}
	merged.kind = integerTypes[rank].signed.Type()
	return merged
}

func mergeDecimals(results []Declared) Declared {
	var whole, scale int
	for _, d := range results {
		whole, scale = max(whole, d.wholeDigits()), max(scale, d.scale)
	}
	return declaredDecimal(min(whole+scale, types.DecimalTypeMaxPrecision), scale)
}

func mergeFloats(results []Declared) Declared {
	merged := declaredDouble()
	beforeFloats := results[:slices.IndexFunc(results, Declared.isFloat)] // MySQL merges in pairs, by a table that is not symmetric
	if !hasKind(results, sqltypes.Float64, sqltypes.Decimal, sqltypes.Int32) && !hasKind(beforeFloats, sqltypes.Int64) {
		merged.kind = sqltypes.Float32
	}
	return merged
}

func mergeStrings(results []Declared, binary bool) Declared {
	var length int64
	for _, d := range results {
		length = max(length, d.lengthIn(binary))
	}
	merged := declaredString(length, binary)
	if hasKind(results, sqltypes.Text) {
		merged.kind = sqltypes.Text
	} else if hasKind(results, sqltypes.Char) && !hasKind(results, sqltypes.VarChar, sqltypes.Text, sqltypes.TypeJSON) {
		merged.kind = sqltypes.Char
	}
	return merged
}

// lengthIn is how much of a string of bytes, or else of text, a value can take.
func (d Declared) lengthIn(binary bool) int64 {
	if d.kind == sqltypes.Float64 { // M of DOUBLE(M,D) leaves no room for a sign and a point
		return max(d.length, doubleLength-1)
	} else if binary {
		return d.bytes()
	}
	return d.length
}
