package sqlexpr

import (
	"context"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// Some drivers choose a number's type on the wire by how the reply to the PREPARE has described its placeholder. A
// placeholder has the kind that a text parameter would take in its place.

// Placeholders has the types of those that take one from their place, by their numbers from 0.
type Placeholders map[int]sql.Type

type placeholdersKey struct{}

// Describing has the planning of a statement without values fill p.
func (p Placeholders) Describing(ctx *sql.Context) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, placeholdersKey{}, p))
}

// describeFor notes the placeholders from which alone a value for a column or a CAST is worked out.
func describeFor(ctx *sql.Context, e sql.Expression, to sql.Type) {
	if p, isDescribing := describing(ctx); isDescribing && isUnbound(e) {
		p.note(e, kindOf([]sql.Type{to}))
	}
}

// describeAmong gives the placeholders among some operands the kind of the others.
func describeAmong(ctx *sql.Context, operands []sql.Expression) {
	p, isDescribing := describing(ctx)
	if !isDescribing {
		return
	}
	var others []sql.Type
	for _, e := range slices.DeleteFunc(nonNull(ctx, operands), isUnbound) {
		others = append(others, e.Type(ctx))
	}
	for _, e := range operands {
		if len(others) > 0 && isUnbound(e) {
			p.note(e, kindOf(others))
		}
	}
}

func describing(ctx *sql.Context) (p Placeholders, found bool) {
	if ctx != nil {
		p, found = ctx.Value(placeholdersKey{}).(Placeholders)
	}
	return p, found
}

// kindOf returns the widest type of the kind that some numbers share, or nil if one is no number.
func kindOf(some []sql.Type) sql.Type {
	all := func(is func(sql.Type) bool) bool {
		return !slices.ContainsFunc(some, func(t sql.Type) bool { return !is(t) })
	}
	switch {
	case !all(isNumber):
		return nil
	case all(types.IsUnsigned):
		return types.Uint64
	case all(types.IsInteger):
		return types.Int64
	case slices.ContainsFunc(some, types.IsFloat):
		return types.Float64
	case slices.ContainsFunc(some, types.IsDecimal):
		return Fixed(types.DecimalTypeMaxScale)
	}
	return nil
}

// isUnbound is isUntyped for a statement without values.
func isUnbound(e sql.Expression) bool {
	if isA[*expression.BindVar](e) {
		return true
	}
	found := false
	for _, source := range slices.Backward(unboundSources(e)) { // a long sum is deep on its left
		if literal, ok := source.(*expression.Literal); ok && literal.Value() == nil { // as a CASE without ELSE has
			continue
		} else if found = isUnbound(source); !found {
			break
		}
	}
	return found
}

// unboundSources also looks through the conversions that a placeholder has been given for want of a type.
func unboundSources(e sql.Expression) []sql.Expression {
	if c, ok := e.(*call); ok && c.hidden {
		return c.args[:1]
	}
	sources, _ := typeSources(e)
	return sources
}

func (p Placeholders) note(e sql.Expression, kind sql.Type) {
	if a, ok := e.(*arithmetic); ok && a.Op == "/" && types.IsInteger(kind) { // MySQL takes no integers for a quotient of placeholders
		kind = types.Float64
	}
	if placeholder, ok := e.(*expression.BindVar); ok && kind != nil {
		number, _ := strconv.Atoi(strings.TrimPrefix(placeholder.Name, "v")) // the parser has named them
		p[number-1] = kind
	}
	for _, source := range unboundSources(e) {
		p.note(source, kind)
	}
}
