package sqlexpr

import (
	"encoding/hex"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// asJSON makes a JSON scalar of any other value, and so a string of text.
func asJSON(ctx *sql.Context, e sql.Expression) sql.Expression {
	e = unpadded(e)
	switch t := e.Type(ctx); {
	case types.IsJSON(t):
		return e
	case isBytes(t) || types.IsBit(t):
		return refused(ctx, retyped(e, types.JSON), "a binary string as a JSON value")
	case types.IsTimespan(t):
		e = printedAs("json text", refusingLongTime(ctx, e), scaledTime{t, sqlvalue.MicroDigits}, types.LongText)
	case types.IsTime(t) && !types.IsDateType(t):
		e = asText(ctx, retyped(e, datetime(sqlvalue.MicroDigits)))
	case !isNumber(t):
		e = asText(ctx, e)
	case t == types.Boolean && isA[*expression.GetField](e): // only a condition itself is true or false
		e = asInteger(ctx, e)
	}
	return wrap("json", e, types.JSON, func(_ *sql.Context, value any) (any, error) {
		if _, isBool := value.(bool); !isBool {
			value = sqlvalue.Scalar(value)
		}
		if f, ok := value.(float64); ok {
			value = sqljson.Double(f)
		}
		return types.JSONDocument{Val: value}, nil
	})
}

// refusingLongTime is for a TIME in a document, where MySQL keeps only five bits of its hours.
func refusingLongTime(ctx *sql.Context, e sql.Expression) sql.Expression {
	return wrap("short time", e, e.Type(ctx), func(ctx *sql.Context, value any) (any, error) {
		if d, _ := sqlvalue.DurationOf(ctx, value); d.Abs() >= 32*time.Hour {
			return nil, fault.NotSupported("a TIME of 32 hours or more in JSON (write CAST(… AS CHAR))")
		}
		return value, nil
	})
}

// holdsTime reports whether a date or time is made a JSON value inside e. It is a string from then on.
func holdsTime(ctx *sql.Context, e sql.Expression) bool {
	return transform.InspectExpr(ctx, e, func(ctx *sql.Context, e sql.Expression) bool {
		c, ok := e.(*call)
		for ok = ok && c.hidden && c.name == "json"; ok && c.hidden; c, ok = c.args[0].(*call) {
			if isTemporal(c.args[0].Type(ctx)) {
				return true
			}
		}
		return false
	})
}

// asDocument is asJSON, but for text, which it parses.
func asDocument(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); !isText(t) {
		return asJSON(ctx, e)
	}
	return wrap("document", e, types.JSON, func(ctx *sql.Context, value any) (any, error) {
		text, err := sqlvalue.StringOf(ctx, value)
		if err != nil {
			return nil, err
		}
		return sqljson.Parse([]byte(text))
	})
}

// asGivenDocument is for an argument that must be a document, or its text.
func asGivenDocument(ctx *sql.Context, e sql.Expression) sql.Expression {
	if t := e.Type(ctx); isString(t) || types.IsJSON(t) {
		return asDocument(ctx, asLabel(ctx, e))
	}
	return wrap("no document", e, types.JSON, func(*sql.Context, any) (any, error) {
		return nil, fault.New(fault.BadInput, "Invalid data type for JSON data; a JSON string or JSON type is required.").WithCode(3146)
	})
}

// jsonKey turns a document into bytes that compare and hash as it should. The engine compares its numbers as DOUBLEs.
func jsonKey(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !types.IsJSON(e.Type(ctx)) {
		return e
	}
	return wrap("json key", e, types.LongBlob, func(_ *sql.Context, value any) (any, error) {
		return hex.EncodeToString(sqljson.AppendJSONOrder(nil, sqljson.ValueOf(value))), nil // the engine hashes only valid text
	})
}
