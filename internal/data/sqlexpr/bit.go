package sqlexpr

import (
	"encoding/binary"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/data/sqlvalue"
)

// A BIT is an unsigned number, and its bytes to whatever asks it for a string.

func bitWidth(t sql.Type) int { return int(t.(types.BitType).NumberOfBits()) }

func bitsAsBytes(ctx *sql.Context, e sql.Expression) sql.Expression {
	size := (bitWidth(e.Type(ctx)) + 7) / 8
	return wrap("bytes of bits", e, types.LongBlob, func(ctx *sql.Context, value any) (any, error) {
		number, _ := sqlvalue.BitsOf(ctx, value)
		return binary.BigEndian.AppendUint64(nil, number)[8-size:], nil
	})
}

// BitsAsNumber leaves any other type as it is.
func BitsAsNumber(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsBit(e.Type(ctx)) {
		return e
	}
	return converted(e, types.Uint64)
}

// refusingBits is for a place where MySQL takes a BIT now for its number and now for its bytes.
func refusingBits(where string) rewrite {
	return func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if !types.IsBit(e.Type(ctx)) {
			return e
		}
		return refused(ctx, BitsAsNumber(ctx, e), "a BIT "+where+" (add 0 to it)")
	}
}

// chosenBits is for the arguments of COALESCE, GREATEST and LEAST, which make a number of a BIT beside one.
func chosenBits(ctx *sql.Context, args []sql.Expression) []sql.Expression {
	if hasType(ctx, args, types.IsBit) && allOfType(ctx, nonNull(ctx, args), types.IsBit) {
		return mapped(ctx, args, refusingBits("that is chosen among others"))
	}
	return args
}

// comparedBits is for the sides of a comparison. With an index MySQL takes a string for bytes, and without one for a numeral.
func comparedBits(ctx *sql.Context, e, other sql.Expression) sql.Expression {
	if t := other.Type(ctx); types.IsBit(e.Type(ctx)) && (isString(t) && !IsHex(other) || isTemporal(t) || types.IsJSON(t)) {
		return refusingBits("beside anything but a number")(ctx, e)
	}
	return BitsAsNumber(ctx, e)
}
