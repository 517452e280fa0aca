package sqlexpr

import (
	"reflect"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"

	"bulkhead/internal/base/fault"
)

// Recipe says how another node can make a call again from its operands.
//
// A call's body is a closure, which its constructor chose by the operands as they were written. So whoever sends
// a recipe must first follow it, and see that the result is Alike.
type Recipe struct {
	// Name is that of a function or a hidden conversion. With Spelled, it is the SQL of an operator, as a format.
	Name    string
	Hidden  bool  `cbor:",omitempty"`
	Spelled bool  `cbor:",omitempty"`
	Rank    *byte `cbor:",omitempty"`
}

// RecipeOf returns a call's recipe, and the lists of operands that it may have been made from, the likeliest first.
func RecipeOf(e sql.Expression) (r Recipe, operands [][]sql.Expression, ok bool) {
	f, isFunction := e.(sql.FunctionExpression)
	if !isFunction || len(e.Children()) == 0 {
		return r, nil, false
	}
	r.Name = strings.ToLower(f.FunctionName())
	if c, isCall := e.(*call); isCall {
		if c.acts || c.marks || c.rounds || c.weights != 0 {
			return r, nil, false
		} else if c.hidden {
			return Recipe{Name: c.name, Hidden: true, Rank: c.rank}, [][]sql.Expression{c.args}, true
		} else if c.name == c.format {
			r = Recipe{Name: c.format, Spelled: true}
		}
	}
	return r, [][]sql.Expression{each(e.Children(), unconverted), e.Children()}, r.Spelled || functions()[r.Name] != nil
}

// unconverted takes off the conversions that a function has put around an argument.
func unconverted(e sql.Expression) sql.Expression {
	if c, ok := e.(*call); ok && c.hidden && !c.marks && c.rank == nil {
		return unconverted(c.args[0])
	}
	return e
}

// RecipeOfConstant makes a constant's literal rank among collations as the constant does.
func RecipeOfConstant(ctx *sql.Context, e sql.Expression) Recipe {
	_, rank := coercibility(ctx, []sql.Expression{e})
	return Recipe{Name: "retyped", Hidden: true, Rank: &rank}
}

var conversions = map[string]rewrite{
	"rounded": Rounded, "instant": asInstant, "fields": asFields, "month": asMonth, "compared instant": asComparedInstant,
	"bits": asBits, "truth": AsCondition, "bytewise": bytewise, "json key": jsonKey, "json": asJSON, "short time": refusingLongTime,
}

// Remake follows a recipe that is not Spelled. typ is the type that the call had.
func Remake(ctx *sql.Context, r Recipe, typ sql.Type, operands []sql.Expression) (sql.Expression, error) {
	switch {
	case !r.Hidden && functions()[r.Name] != nil:
		return functions()[r.Name](ctx, slices.Clone(operands))
	case !r.Hidden:
	case conversions[r.Name] != nil:
		return conversions[r.Name](ctx, operands[0]), nil
	case typ == nil:
	case r.Name == "converted":
		return converted(operands[0], typ), nil
	case r.Name == merged && r.Rank != nil:
		return ranked(mergedAs(operands[0], typ, 0), *r.Rank), nil
	case r.Name == "retyped" && r.Rank != nil:
		return ranked(retyped(operands[0], typ), *r.Rank), nil
	case r.Name == "retyped":
		return retyped(operands[0], typ), nil
	}
	return nil, fault.NotSupported("%s on another node", r.Name)
}

// Alike reports whether remade is the same call as original, with the same conversions of operands of the same kinds.
func Alike(ctx *sql.Context, original, remade sql.Expression) bool {
	if reflect.TypeOf(original) != reflect.TypeOf(remade) || !interchangeable(ctx, original, remade) {
		return false
	}
	if a, ok := original.(*call); ok {
		b := remade.(*call)
		if a.name != b.name || a.format != b.format || a.hidden != b.hidden || a.digits != b.digits ||
			a.charset != b.charset {
			return false
		}
	}
	return slices.EqualFunc(original.Children(), remade.Children(), func(a, b sql.Expression) bool {
		if Same(a, unconverted(a)) && Same(b, unconverted(b)) {
			return interchangeable(ctx, a, b)
		}
		return Alike(ctx, a, b)
	})
}

// interchangeable compares all that a constructor asks about an operand, but for a constant's value.
func interchangeable(ctx *sql.Context, a, b sql.Expression) bool {
	typ := a.Type(ctx)
	if reflect.TypeOf(typ) != reflect.TypeOf(b.Type(ctx)) || !typ.Equals(b.Type(ctx)) || IsHex(a) != IsHex(b) ||
		TimeScale(ctx, a) != TimeScale(ctx, b) || doublePlaces(ctx, a) != doublePlaces(ctx, b) {
		return false
	}
	if !isText(typ) {
		return !isBytes(typ) || outranksColumn(a) == outranksColumn(b)
	}
	aCollation, aRank := coercibility(ctx, []sql.Expression{a})
	bCollation, bRank := coercibility(ctx, []sql.Expression{b})
	return aCollation == bCollation && aRank == bRank && HasOldWeights(ctx, a) == HasOldWeights(ctx, b)
}

// IsValue reports whether e has a value by itself, unlike a row, an INTERVAL or the operand that a CASE holds.
func IsValue(e sql.Expression) bool {
	return !isA[expression.Tuple](e) && !isA[*expression.Interval](e) && !readsHeld(e)
}

func readsHeld(e sql.Expression) bool {
	if c, ok := e.(*call); ok && c.name == "once" {
		return slices.ContainsFunc(c.args[:len(c.args)-1], readsHeld)
	}
	return isA[held](e) || e != nil && slices.ContainsFunc(e.Children(), readsHeld)
}
