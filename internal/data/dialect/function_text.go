package dialect

import (
	"errors"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
)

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

func splice(ctx *sql.Context, values []any) (any, error) {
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
}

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

var groupReference = regexp.MustCompile(`\$\d|\\`)

// withoutGroups is for the replacement of REGEXP_REPLACE, which would copy a $1 as it stands.
func withoutGroups(ctx *sql.Context, e sql.Expression) sql.Expression {
	return wrap("replacement", e, e.Type(ctx), func(_ *sql.Context, value any) (any, error) {
		if text, _ := value.(string); groupReference.MatchString(text) {
			return nil, fault.NotSupported("a $n or a backslash in the replacement of REGEXP_REPLACE")
		}
		return value, nil
	})
}
