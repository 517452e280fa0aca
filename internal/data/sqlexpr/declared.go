package sqlexpr

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"
)

// Declared is the type that MySQL gives a result: what a client is told of it, and what a table made from it gets.
// Values are worked out in the expression's own Type, which is the widest of its family, so no declaration changes one.
type Declared struct {
	// kind is a signed type if it is an integer, and Char, VarChar, Text or Enum if it is a string.
	kind             query.Type
	unsigned, binary bool
	// viewed is set for a column that a derived table passes on, and concatenates for GROUP_CONCAT.
	viewed, concatenates bool
	// untyped is set for a placeholder that has no value yet, and takes its type from what stands beside it.
	untyped bool
	// length counts characters, with a number's sign and point.
	length int64
	scale  int
	// shown, if set, is a display width, which clients are told in place of the length.
	shown int64
	maker maker
	// stored is the type of the table's column that it is, or that it is the MIN or MAX of.
	stored sql.Type
}

// maker is what gives a result. MySQL makes a column for each by other rules.
type maker int

const (
	byFunction maker = iota
	// byQuery is a constant, a subquery, a window function, or what a derived table passes on.
	byQuery
	byAggregate
	byUnion
	byColumn
)

const (
	// anyPlaces is the scale of a string, and of a DOUBLE that a driver must not round.
	anyPlaces = 31
	// utf8Bytes is the most that one takes in utf8mb4.
	utf8Bytes = 4
	// longestComputedVarChar is the length past which a computed string makes a TEXT or a BLOB.
	longestComputedVarChar = 512
	// The lengths of a computed BIGINT and DOUBLE, and of a string that nothing bounds.
	bigintLength, doubleLength, longLength = 21, 23, 1 << 24
)

type integerType struct {
	signed, unsigned sql.Type
	// The lengths of a column of each.
	signedLength, unsignedLength int64
}

var integerTypes = []integerType{
	{types.Int8, types.Uint8, 4, 3},
	{types.Int16, types.Uint16, 6, 5},
	{types.Int24, types.Uint24, 9, 8},
	{types.Int32, types.Uint32, 11, 10},
	{types.Int64, types.Uint64, 20, 20},
}

// integerRank is a type's place among integerTypes, or -1.
func integerRank(kind query.Type) int {
	return slices.IndexFunc(integerTypes, func(t integerType) bool { return t.signed.Type() == kind || t.unsigned.Type() == kind })
}

func declaredInteger(length int64, unsigned bool) Declared {
	return Declared{kind: sqltypes.Int64, length: length, unsigned: unsigned}
}

func declaredDecimal(precision, scale int) Declared {
	return Declared{kind: sqltypes.Decimal, length: int64(max(precision, scale, 1) + min(scale, 1) + 1), scale: scale}
}

func declaredDouble() Declared {
	return Declared{kind: sqltypes.Float64, length: doubleLength, scale: anyPlaces}
}

func declaredString(length int64, binary bool) Declared {
	d := Declared{kind: sqltypes.VarChar, length: min(max(length, 0), math.MaxUint32), scale: anyPlaces, binary: binary}
	if d.bytes() > math.MaxUint16 {
		d.kind = sqltypes.Text
	}
	return d
}

func declaredTime(kind query.Type, scale int) Declared {
	length := len("2027-01-31")
	if kind == sqltypes.Datetime || kind == sqltypes.Timestamp {
		length = len("2027-01-31 23:59:59")
	}
	return Declared{kind: kind, length: int64(length + min(scale, 1) + scale), scale: scale}
}

// DeclareColumn describes a column of a table. A TIME's type does not tell its scale.
func DeclareColumn(t sql.Type, timeScale int) Declared {
	d := Declared{kind: t.Type()}
	switch rank := integerRank(d.kind); {
	case rank >= 0 && sqltypes.IsUnsigned(d.kind):
		d = Declared{kind: integerTypes[rank].signed.Type(), length: integerTypes[rank].unsignedLength, unsigned: true}
	case rank >= 0:
		d.length = integerTypes[rank].signedLength
	case d.kind == sqltypes.Year:
		d.length, d.unsigned = 4, true
	case d.kind == sqltypes.Float32:
		d.length, d.scale = 12, anyPlaces
	case d.kind == sqltypes.Float64:
		d.length, d.scale = 22, anyPlaces
	case d.kind == sqltypes.Time || d.kind == sqltypes.Date:
		d = declaredTime(d.kind, timeScale)
	case d.kind != sqltypes.Null:
		d = declareSized(t)
	}
	if t == types.Boolean { // which is all that tells it from a TINYINT
		d.shown = 1
	}
	d.maker, d.stored = byColumn, t
	return d
}

// declareSized is for the types that have parameters, and those of no fixed length.
func declareSized(t sql.Type) Declared {
	switch t := t.(type) {
	case sql.DecimalType:
		return declaredDecimal(int(t.Precision()), int(t.Scale()))
	case sql.DatetimeType:
		return declaredTime(t.Type(), t.Precision())
	case types.BitType:
		return Declared{kind: sqltypes.Bit, length: int64(t.NumberOfBits()), unsigned: true}
	case sql.EnumType:
		d := Declared{kind: sqltypes.Enum, scale: anyPlaces}
		for _, label := range t.Values() {
			d.length = max(d.length, int64(units(false).count(label)))
		}
		return d
	case sql.StringType:
		d := Declared{kind: sqltypes.VarChar, length: t.MaxCharacterLength(), scale: anyPlaces, binary: isBytes(t)}
		if kind := t.Type(); kind == sqltypes.Text || kind == sqltypes.Blob {
			d.kind, d.length = sqltypes.Text, t.MaxByteLength()
		} else if kind == sqltypes.Char || kind == sqltypes.Binary {
			d.kind = sqltypes.Char
		}
		return d
	}
	return Declared{kind: t.Type(), length: math.MaxUint32, scale: anyPlaces}
}

// WithDigits makes a column's FLOAT a FLOAT(M,D), unless they are 0.
func (d Declared) WithDigits(digits, places int) Declared {
	if places > 0 {
		d.length, d.scale = int64(digits), places
	}
	return d
}

func (d Declared) isWhole() bool {
	return integerRank(d.kind) >= 0 || d.kind == sqltypes.Year || d.kind == sqltypes.Bit
}

func (d Declared) isExact() bool { return d.isWhole() || d.kind == sqltypes.Decimal }
func (d Declared) isFloat() bool { return sqltypes.IsFloat(d.kind) }

func (d Declared) isTemporal() bool {
	return d.kind == sqltypes.Date || d.kind == sqltypes.Time || d.kind == sqltypes.Datetime || d.kind == sqltypes.Timestamp
}

// countsExactly reports whether arithmetic takes a value for an integer or a DECIMAL.
func (d Declared) countsExactly() bool { return d.isExact() || d.isTemporal() }

func (d Declared) isString() bool {
	return d.kind == sqltypes.Char || d.kind == sqltypes.VarChar || d.kind == sqltypes.Text || d.kind == sqltypes.Enum
}

// bytes is the most that a value takes as a string.
func (d Declared) bytes() int64 {
	if d.isString() && !d.binary {
		return d.length * utf8Bytes
	}
	return d.length
}

// precision counts the digits of a value as a number.
func (d Declared) precision() int {
	digits := int(min(d.length, math.MaxInt16))
	switch {
	case d.isExact() && d.unsigned:
		digits = max(digits-min(d.scale, 1), 1)
	case d.isExact():
		digits = max(digits-min(d.scale, 1)-1, 1)
	case d.kind == sqltypes.Date:
		digits = len("YYYYMMDD")
	case d.kind == sqltypes.Time:
		digits = len("hhhmmss") + d.scale
	case d.isTemporal():
		digits = len("YYYYMMDDhhmmss") + d.scale
	}
	return min(digits, types.DecimalTypeMaxPrecision)
}

// wholeDigits counts those before the point.
func (d Declared) wholeDigits() int {
	if d.scale == anyPlaces {
		return d.precision()
	}
	return d.precision() - d.scale
}

// beside gives a placeholder the widest type of another operand's family.
func (d Declared) beside(other Declared) Declared {
	switch {
	case !d.untyped || other.isString() || other.kind == sqltypes.Null:
		return d
	case other.isWhole():
		return declaredInteger(bigintLength, other.unsigned)
	case other.kind == sqltypes.Decimal:
		return declaredDecimal(types.DecimalTypeMaxPrecision, types.DecimalTypeMaxScale)
	default:
		return other
	}
}

func (d Declared) by(m maker) Declared {
	d.maker, d.stored, d.shown = m, nil, 0
	return d
}

// Selected is the type of a subquery or a window function that gives d.
func (d Declared) Selected() Declared {
	if d.kind == sqltypes.Enum {
		d.kind = sqltypes.Char
	}
	return d.by(byQuery)
}

// Regrouped is the type of a result that MySQL keeps in a temporary table, to group or number rows.
// That has no column for a computed YEAR, which drivers would read as a date.
func (d Declared) Regrouped() Declared {
	if d.kind == sqltypes.Year && d.stored == nil {
		if d.kind = sqltypes.Int32; d.maker == byAggregate {
			d.kind = sqltypes.Int64
		}
	}
	return d
}

// Outgrows reports whether d is an integer that may not fit the bytes in which a prepared statement sends other.
func (d Declared) Outgrows(other Declared) bool {
	return other.isWhole() && other.kind != sqltypes.Int64 && other.kind != sqltypes.Bit && (!d.isWhole() || mergeIntegers([]Declared{other, d}).kind != other.kind || other.unsigned && !d.unsigned)
}

// Widened is the widest type of d's sign, if d is an integer.
func (d Declared) Widened() Declared {
	if !d.isWhole() || d.kind == sqltypes.Int64 || d.kind == sqltypes.Bit {
		return d
	}
	return declaredInteger(bigintLength, d.unsigned).by(d.maker)
}

// Derived is the type of a derived table's column. With copied, MySQL keeps that in a temporary table.
func (d Declared) Derived(copied bool) Declared {
	if d.maker == byColumn {
		d.viewed = !copied
		return d
	}
	if d.maker == byFunction {
		d.maker = byQuery
	}
	if !copied {
		if d.kind == sqltypes.Float64 && d.length == doubleLength {
			d.length--
		}
		return d
	}
	kept := DeclareColumn(d.ColumnType(sql.Collation_Default), d.scale)
	switch {
	case kept.isFloat():
		if kept.scale = d.scale; d.stored != nil && d.scale != anyPlaces {
			kept.length = d.length
		}
	case d.stored != nil:
		kept.length, kept.shown = d.length, d.shown
	case d.concatenates && d.maker == byAggregate:
		kept.shown = d.length
	case kept.isWhole():
		kept.shown, kept.length = d.length, max(kept.length, d.length)
	case kept.kind == sqltypes.Decimal && d.unsigned:
		kept.unsigned, kept.length = true, kept.length-1
	case kept.kind == sqltypes.Text:
		kept.shown = d.bytes()
	}
	return kept
}

// ColumnType is the type of the column that CREATE TABLE … SELECT makes for the result. If that is text, it has the given collation.
func (d Declared) ColumnType(collation sql.CollationID) sql.Type {
	const intLength = 11
	rank := integerRank(d.kind)
	switch {
	case d.stored != nil && !d.isString() || d.stored != nil && d.kind == sqltypes.Enum:
		return d.stored
	case d.kind == sqltypes.Bit:
		return types.MustCreateBitType(uint8(min(d.length, types.BitTypeMaxBits)))
	case d.kind == sqltypes.Year && (d.maker == byFunction || d.maker == byUnion):
		return types.Year
	case d.isWhole():
		if d.maker != byUnion {
			rank = integerRank(sqltypes.Int64)
			if d.maker == byFunction && d.length <= intLength || d.maker == byQuery && d.length < intLength-1 {
				rank = integerRank(sqltypes.Int32)
			}
		}
		if d.unsigned {
			return integerTypes[rank].unsigned
		}
		return integerTypes[rank].signed
	case d.isString():
		return d.stringColumn(collation)
	case d.isFloat() && d.maker == byAggregate:
		return types.Float64
	}
	switch d.kind {
	case sqltypes.Decimal:
		return types.MustCreateDecimalType(uint8(d.precision()), uint8(d.scale))
	case sqltypes.Datetime, sqltypes.Timestamp:
		return types.MustCreateDatetimeType(d.kind, d.scale)
	case sqltypes.Date:
		return types.Date
	case sqltypes.Time:
		return types.Time
	case sqltypes.Float32:
		return types.Float32
	case sqltypes.Float64:
		return types.Float64
	case sqltypes.Null:
		return types.MustCreateBinary(sqltypes.VarBinary, 0)
	case sqltypes.TypeJSON:
		return types.JSON
	default:
		return types.LongBlob
	}
}

func (d Declared) stringColumn(collation sql.CollationID) sql.Type {
	const longestChar = 255
	if d.binary {
		collation = sql.Collation_binary
	}
	keepsKind, size := d.stored != nil || d.maker == byUnion, d.bytes()
	switch {
	case d.kind == sqltypes.Char && keepsKind && d.length <= longestChar:
		return types.MustCreateString(sqltypes.Char, d.length, collation)
	case d.kind != sqltypes.Text && (d.stored != nil || d.length <= longestComputedVarChar):
		return types.MustCreateString(sqltypes.VarChar, d.length, collation)
	case d.stored != nil:
		size = d.length
	case d.kind == sqltypes.Text && d.maker == byFunction:
		size = types.LongTextBlobMax
	}
	for _, most := range []int64{types.TinyTextBlobMax, types.TextBlobMax, types.MediumTextBlobMax} {
		if size <= most {
			return types.MustCreateString(sqltypes.Text, most, collation)
		}
	}
	return types.MustCreateString(sqltypes.Text, types.LongTextBlobMax, collation)
}

// Scale is the digits after the point.
func (d Declared) Scale() int { return d.scale }

// Length counts the characters of a value.
func (d Declared) Length() int { return int(d.length) }

// Describe fills in a field's type, length, scale and sign, for a client whose characters take up to so many bytes.
func (d Declared) Describe(f *query.Field, clientBytes int64) {
	kind, length, scale := d.kind, d.length, d.scale
	if d.maker == byColumn && d.shown > 0 {
		length = d.shown
	}
	switch rank := integerRank(kind); {
	case rank >= 0 && d.unsigned:
		kind = integerTypes[rank].unsigned.Type()
	case d.binary:
		kind = map[query.Type]query.Type{sqltypes.Char: sqltypes.Binary, sqltypes.VarChar: sqltypes.VarBinary, sqltypes.Text: sqltypes.Blob}[kind]
	case kind == sqltypes.Text && d.maker != byColumn:
		length = d.bytes() * clientBytes
	case d.isString():
		length *= clientBytes
	}
	if d.maker == byColumn && !d.isFloat() && scale == anyPlaces {
		scale = 0
	}
	if d.unsigned {
		f.Flags |= uint32(query.MySqlFlag_UNSIGNED_FLAG)
	}
	f.Type, f.ColumnLength, f.Decimals = kind, uint32(min(length, math.MaxUint32)), uint32(scale)
}
