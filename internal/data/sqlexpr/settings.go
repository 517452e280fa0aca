package sqlexpr

import (
	"regexp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// These functions tell what an expression reads of its session, though it names no setting, clock or TIMESTAMP.

// ReadsToday reports whether e takes a TIME for a date, which is then today's.
func ReadsToday(ctx *sql.Context, e sql.Expression) bool {
	return hasCall(ctx, e, func(c *call) bool {
		return (c.hidden && types.IsTime(c.typ) || types.IsYear(c.typ)) && hasType(ctx, c.args, types.IsTimespan)
	})
}

// parsesTimes matches the calls that read text as a time by themselves, and need not give one.
var parsesTimes = regexp.MustCompile(`(?i)^(date_add|date_sub|extract|unix_timestamp)\b`)

// ReadsOffsets reports whether e reads a row's text as a time. One with an offset is then moved to the session's zone.
func ReadsOffsets(ctx *sql.Context, e sql.Expression) bool {
	return hasCall(ctx, e, func(c *call) bool {
		return (isTemporal(c.typ) || parsesTimes.MatchString(c.name)) && slices.ContainsFunc(c.args, func(arg sql.Expression) bool {
			t := arg.Type(ctx)
			return !isA[*expression.Literal](arg) && !isNumber(t) && !isTemporal(t)
		})
	})
}

func hasCall(ctx *sql.Context, e sql.Expression, test func(*call) bool) bool {
	return transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		c, isCall := e.(*call)
		return isCall && test(c)
	})
}

// CollationOf returns the collation of utf8mb4 that wins among some operands, or 0 unless they are compared as text.
func CollationOf(ctx *sql.Context, operands ...sql.Expression) sql.CollationID {
	if !hasType(ctx, operands, isText) || hasType(ctx, operands, isBytes) {
		return 0
	}
	collation, _ := coercibility(ctx, mapped(ctx, operands, asLabel))
	return nearest(collation)
}

// GoesByOneOperand reports whether a function compares under the collation of one operand, whatever the others have.
func GoesByOneOperand(name string) bool {
	return name == "field" || name == "instr" || name == "locate"
}

// CollationsIn lists those under which the parts of e read their operands. Some may be the connection's.
func CollationsIn(ctx *sql.Context, e sql.Expression) (all []sql.CollationID) {
	var name string
	if f, ok := e.(sql.FunctionExpression); ok {
		name = f.FunctionName()
	}
	if name != "json_extract" { // whose only text is paths
		all = append(all, CollationOf(ctx, e.Children()...))
	}
	for _, operand := range e.Children() {
		if GoesByOneOperand(name) {
			all = append(all, CollationOf(ctx, operand))
		}
		all = append(all, CollationsIn(ctx, operand)...)
	}
	return slices.DeleteFunc(all, func(collation sql.CollationID) bool { return collation == 0 })
}
