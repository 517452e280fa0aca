package sqlexpr

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
)

// call is a function whose result is NULL if any argument is.
type call struct {
	name  string
	args  []sql.Expression
	typ   sql.Type
	apply func(ctx *sql.Context, values []any) (any, error)
	// choose takes the place of apply in a function that evaluates only some of its arguments, and may pass over a NULL.
	choose func(ctx *sql.Context, row sql.Row, args []sql.Expression) (any, error)
	// hidden is set if the user did not write the call. It prints as its argument.
	hidden bool
	// outdated is set if the call has a meaning that only an earlier release gave it.
	outdated bool
	// acts is set if the call has effects.
	acts bool
	// seesNull is set if apply takes NULLs too.
	seesNull bool
	// format prints an operator from its operands.
	format string
	// digits are those of a second that the call adds to a TIME, or the places that it marks.
	digits int
	// ownCollation is set if the result's collation is its type's, whatever the arguments have.
	ownCollation bool
	// marks is set if the call only tells the scale of a TIME or the places of a DOUBLE.
	marks bool
	// rounds is set if the call rounds a DOUBLE to places that nothing else in it tells.
	rounds bool
	// rank, if set, is the coercibility of its type's collation, whatever the arguments have.
	rank *byte
	// weights, if set, are those of its text, whatever the arguments have.
	weights weightSet
	// charset is that of a foreignText, whose type need not tell.
	charset sql.CharacterSetID
	// written, if set, is what the call prints as.
	written fmt.Stringer
	// nullIf has the arguments of a NULLIF of untyped parameters, which is spelled as a CASE.
	nullIf []sql.Expression
	// keepsLabel is set if the ENUM that it is given counts as its text from here on.
	keepsLabel bool
	// spellsNullIf is set for the CASE that stands for any NULLIF.
	spellsNullIf bool
	// castLength, if set, is the length that a CAST to a string names.
	castLength *int
	// memo is where a body may keep what it has made of a constant argument.
	memo *atomic.Value
}

var (
	_ sql.FunctionExpression = (*call)(nil)
	_ sql.CollationCoercible = (*call)(nil)
)

// wrap makes a hidden call of one argument.
func wrap(name string, e sql.Expression, typ sql.Type, apply func(*sql.Context, any) (any, error)) *call {
	return &call{name: name, args: []sql.Expression{e}, typ: typ, hidden: true, apply: func(ctx *sql.Context, values []any) (any, error) {
		return apply(ctx, values[0])
	}}
}

// refused fails on any value of e but NULL. It can still be built, so that a table whose default has it can be read.
func refused(ctx *sql.Context, e sql.Expression, what string) *call {
	return wrap("refused", e, e.Type(ctx), func(*sql.Context, any) (any, error) { return nil, fault.NotSupported("%s", what) })
}

// retyped has e's value, and is no plain column to the planner.
func retyped(e sql.Expression, typ sql.Type) *call {
	return wrap("retyped", e, typ, func(_ *sql.Context, value any) (any, error) { return value, nil })
}

func (c *call) FunctionName() string       { return c.name }
func (c *call) Description() string        { return c.name }
func (c *call) Type(*sql.Context) sql.Type { return c.typ }
func (c *call) IsNonDeterministic() bool   { return c.acts }
func (c *call) Children() []sql.Expression { return c.args }

func (c *call) IsNullable(ctx *sql.Context) bool { return !c.hidden || c.args[0].IsNullable(ctx) }

func (c *call) Resolved() bool {
	return !slices.ContainsFunc(c.args, func(e sql.Expression) bool { return !e.Resolved() })
}

func (c *call) String() string {
	if c.hidden {
		return c.args[0].String()
	} else if c.written != nil {
		return c.written.String()
	}
	texts, operands := make([]string, len(c.args)), make([]any, len(c.args))
	for i, arg := range c.args {
		texts[i] = arg.String()
		operands[i] = texts[i]
	}
	if c.format != "" {
		return fmt.Sprintf(c.format, operands...)
	}
	return fmt.Sprintf("%s(%s)", c.name, strings.Join(texts, ","))
}

func (c *call) WithChildren(_ *sql.Context, args ...sql.Expression) (sql.Expression, error) {
	changed := *c
	changed.args = args
	return &changed, nil
}

// CollationCoercibility ranks text as the first of the arguments whose collation it has.
func (c *call) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	if isBytes(c.typ) && c.ownCollation {
		return sql.Collation_binary, columnCoercibility
	} else if !isText(c.typ) {
		return c.typ.CollationCoercibility(ctx)
	}
	own, _ := c.typ.CollationCoercibility(ctx)
	switch {
	case c.rank != nil:
		return own, *c.rank
	case c.ownCollation || c.hidden && types.IsEnum(c.args[0].Type(ctx)):
		return own, columnCoercibility
	case makesOwnText(c):
		return madeFrom(ctx, own, false, nil)
	}
	return madeFrom(ctx, own, c.hidden && isText(c.args[0].Type(ctx)), c.args)
}

// madeFrom ranks text whose type has the collation own. With passed, it is the text of its one operand.
func madeFrom(ctx *sql.Context, own sql.CollationID, passed bool, operands []sql.Expression) (sql.CollationID, byte) {
	switch collation, rank := coercibility(ctx, operands); {
	case rank <= columnCoercibility && (passed || collation == own):
		return collation, rank
	case passed || collation == own:
		return collation, constantCoercibility
	case own == sql.Collation_Default:
		return nearest(ctx.GetCollation()), constantCoercibility
	default:
		return own, constantCoercibility
	}
}

func (c *call) Eval(ctx *sql.Context, row sql.Row) (_ any, err error) {
	if c.choose != nil {
		return c.choose(ctx, row, c.args)
	}
	values := make([]any, len(c.args))
	for i, arg := range c.args {
		if values[i], err = arg.Eval(ctx, row); err != nil || values[i] == nil && !c.seesNull {
			return nil, err
		}
	}
	if ctx == nil { // as the engine has it for some constants
		ctx = sql.NewEmptyContext()
	} else if err := ctx.Err(); err != nil { // each call is bounded, but one row may make many
		return nil, err
	}
	result, err := c.apply(ctx, values)
	if err != nil {
		return nil, err
	}
	return result, c.count(ctx, values, result)
}

// Command makes a function that returns an integer and has effects, so the planner may not work it out beforehand.
func Command(name string, arity int, run func(ctx *sql.Context, values []any) (any, error)) sql.Function {
	return sql.FunctionN{Name: name, Fn: func(_ *sql.Context, args ...sql.Expression) (sql.Expression, error) {
		if len(args) != arity {
			return nil, sql.ErrInvalidArgumentNumber.New(name, arity, len(args))
		}
		return &call{name: name, args: args, typ: types.Int64, apply: run, acts: true}, nil
	}}
}
