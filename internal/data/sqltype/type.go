// Package sqltype translates types, values and expressions between the stored
// schema and the SQL engine.
package sqltype

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	"github.com/dolthub/vitess/go/vt/proto/query"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// plain lists the types that have no parameters.
var plain = []struct {
	engine sql.Type
	stored schema.Type
}{
	{types.Int8, schema.Type{Kind: schema.Int, Bits: 8}},
	{types.Int16, schema.Type{Kind: schema.Int, Bits: 16}},
	{types.Int24, schema.Type{Kind: schema.Int, Bits: 24}},
	{types.Int32, schema.Type{Kind: schema.Int, Bits: 32}},
	{types.Int64, schema.Type{Kind: schema.Int, Bits: 64}},
	{types.Uint8, schema.Type{Kind: schema.Int, Bits: 8, Unsigned: true}},
	{types.Uint16, schema.Type{Kind: schema.Int, Bits: 16, Unsigned: true}},
	{types.Uint24, schema.Type{Kind: schema.Int, Bits: 24, Unsigned: true}},
	{types.Uint32, schema.Type{Kind: schema.Int, Bits: 32, Unsigned: true}},
	{types.Uint64, schema.Type{Kind: schema.Int, Bits: 64, Unsigned: true}},
	{types.Float32, schema.Type{Kind: schema.Float, Bits: 32}},
	{types.Float64, schema.Type{Kind: schema.Float, Bits: 64}},
	{types.Date, schema.Type{Kind: schema.Date}},
	{types.Time, schema.Type{Kind: schema.Time, Scale: maxTimeScale}},
	{types.Year, schema.Type{Kind: schema.Year}},
	{types.JSON, schema.Type{Kind: schema.JSON}},
}

const maxTimeScale = 6

// ToEngine returns the engine's type for a column that SQL shows. A RowID has none.
func ToEngine(t schema.Type) sql.Type {
	switch {
	case t.Boolean:
		return types.Boolean
	case t.Bit:
		return types.MustCreateBitType(uint8(t.Bits))
	case t.Kind == schema.Decimal:
		// With a column decimal type, the engine would round the other side of a comparison to this scale.
		return types.MustCreateDecimalType(uint8(t.Precision), uint8(t.Scale))
	case t.Kind == schema.DateTime:
		return types.MustCreateDatetimeType(sqltypes.Datetime, t.Scale)
	case t.Kind == schema.Timestamp:
		return types.MustCreateDatetimeType(sqltypes.Timestamp, t.Scale)
	case t.Kind == schema.Enum:
		// The engine trims the labels in place.
		return types.MustCreateEnumType(append([]string(nil), t.Labels...), Collation(t.Collation))
	case t.Kind == schema.Text:
		return types.MustCreateString(stringBase(t), t.Length, Collation(t.Collation))
	case t.Kind == schema.Binary:
		return types.MustCreateString(stringBase(t), t.Length, sql.Collation_binary)
	}
	for _, p := range plain {
		if p.stored.Kind == t.Kind && p.stored.Bits == t.Bits && p.stored.Unsigned == t.Unsigned {
			return p.engine
		}
	}
	return types.Null
}

// stringBase names the text type. Under the binary collation the engine makes its binary twin.
func stringBase(t schema.Type) query.Type {
	switch {
	case t.Large:
		return sqltypes.Text
	case t.Fixed:
		return sqltypes.Char
	default:
		return sqltypes.VarChar
	}
}

// FromEngine returns the stored type, or refuses by name what cannot be stored.
func FromEngine(t sql.Type) (schema.Type, error) {
	switch t := t.(type) {
	case sql.DecimalType:
		return schema.Type{Kind: schema.Decimal, Precision: int(t.Precision()), Scale: int(t.Scale())}, nil
	case types.BitType:
		return schema.Type{Kind: schema.Int, Bits: int(t.NumberOfBits()), Unsigned: true, Bit: true}, nil
	case sql.EnumType:
		collation, err := CollationName(t.Collation())
		return schema.Type{Kind: schema.Enum, Labels: t.Values(), Collation: collation}, err
	case sql.StringType:
		return fromString(t)
	case sql.DatetimeType:
		if t.Type() == sqltypes.Datetime {
			return schema.Type{Kind: schema.DateTime, Scale: t.Precision()}, nil
		}
		if t.Type() == sqltypes.Timestamp {
			return schema.Type{Kind: schema.Timestamp, Scale: t.Precision()}, nil
		}
	}
	for _, p := range plain {
		if p.engine.Type() == t.Type() {
			p.stored.Boolean = t == sql.Type(types.Boolean)
			return p.stored, nil
		}
	}
	return schema.Type{}, fault.NotSupported("the column type %s", t)
}

func fromString(t sql.StringType) (stored schema.Type, err error) {
	base := t.Type()
	stored = schema.Type{
		Kind:   schema.Binary,
		Length: t.MaxCharacterLength(),
		Fixed:  base == sqltypes.Char || base == sqltypes.Binary,
		Large:  base == sqltypes.Text || base == sqltypes.Blob || t.MaxCharacterLength() > types.TextBlobMax, // as a system variable has
	}
	if stored.Large {
		stored.Length = t.MaxByteLength()
	}
	if t.Collation() != sql.Collation_binary {
		stored.Kind = schema.Text
		stored.Collation, err = CollationName(t.Collation())
	}
	return stored, err
}

// Collation returns the engine's collation for a name that CollationName gave.
func Collation(name string) sql.CollationID {
	if id, err := sql.ParseCollation("", name, false); err == nil && id != sql.Collation_Unspecified {
		return id
	}
	return sql.Collation_Default
}

// CollationName returns the name to store, or refuses a collation that keys cannot honour.
func CollationName(id sql.CollationID) (string, error) {
	if id == sql.Collation_Default || id == sql.Collation_Unspecified {
		return "", nil
	}
	if twin := schema.Twin(id.Name()); twin != id.Name() && compat.Active() < 8 {
		return "", fault.New(fault.Unsupported, "the character set %s needs cluster version 8: run bulkhead upgrade finish first", id.CharacterSet())
	} else if !codec.HasCollation(twin) {
		return "", fault.New(fault.Unsupported, "the collation %s is not supported: use utf8mb4_0900_bin (the default), "+
			"utf8mb4_0900_ai_ci, utf8mb4_bin, utf8mb4_general_ci or utf8mb4_unicode_ci", id.Name())
	}
	return id.Name(), nil
}
