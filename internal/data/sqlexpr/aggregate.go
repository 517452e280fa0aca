package sqlexpr

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqljson"
	"bulkhead/internal/data/sqlvalue"
)

// Addend converts the argument of SUM or AVG to a number.
func Addend(ctx *sql.Context, e sql.Expression) sql.Expression {
	if distinct, ok := e.(*expression.DistinctExpression); ok {
		return expression.NewDistinctExpression(Rounded(ctx, Addend(ctx, distinct.Child)))
	}
	return asNumeric(ctx, e)
}

// collector gathers the arguments of a group's rows into one value.
type collector interface {
	add(ctx *sql.Context, values []any) error
	result(ctx *sql.Context) (any, error)
	// Size is about how much memory it holds.
	Size() int
}

// cellBytes is about what a kept value takes beside its text.
const cellBytes = 48

// collection is an aggregate whose result holds all the rows' values. The engine's function keeps its identity and window.
type collection struct {
	sql.Aggregation
	name  string
	args  []sql.Expression
	typ   sql.Type
	start func() collector
	// texts are those of the arguments that its text is made from.
	texts []sql.Expression
}

func newCollection(name string, args []sql.Expression, typ sql.Type, start func() collector) *collection {
	return &collection{Aggregation: aggregation.NewJsonArray(null), name: name, args: args, typ: typ, start: start}
}

func collecting(name string, as takes, start func() collector) correction {
	return func(engine constructor) constructor {
		return func(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
			if _, err := engine(ctx, args); err != nil {
				return nil, err
			}
			return newCollection(name, as.convert(ctx, args), types.JSON, start), nil
		}
	}
}

func (c *collection) Type(*sql.Context) sql.Type   { return c.typ }
func (c *collection) IsNullable(*sql.Context) bool { return true }

func (c *collection) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	own, rank := c.typ.CollationCoercibility(ctx)
	if !isText(c.typ) {
		return own, rank
	}
	return madeFrom(ctx, own, false, c.texts)
}

func (c *collection) Children() []sql.Expression {
	return slices.Concat(c.args, c.Aggregation.Children()[1:]) // those of the window
}

func (c *collection) String() string {
	_, window, _ := strings.Cut(c.Aggregation.String(), ")")
	return (&call{name: c.name, args: c.args}).String() + window
}

func (c *collection) around(inner sql.Expression) *collection {
	changed := *c
	changed.Aggregation = inner.(sql.Aggregation)
	return &changed
}

func (c *collection) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	inner, err := c.Aggregation.WithChildren(ctx, append([]sql.Expression{null}, children[len(c.args):]...)...)
	if err != nil {
		return nil, err
	}
	changed := c.around(inner)
	changed.args = children[:len(c.args)]
	return changed, nil
}

func (c *collection) WithId(id sql.ColumnId) sql.IdExpression { //nolint:revive,staticcheck // the engine's name
	return c.around(c.Aggregation.WithId(id))
}

func (c *collection) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return c.around(c.Aggregation.WithWindow(ctx, window))
}

func (c *collection) NewBuffer(*sql.Context) (sql.AggregationBuffer, error) {
	return &collected{of: c, collector: c.start()}, nil
}

type collected struct {
	collector
	of   *collection
	rows int
}

func (c *collected) Update(ctx *sql.Context, row sql.Row) (err error) {
	values := make([]any, len(c.of.args))
	for i, arg := range c.of.args {
		if values[i], err = arg.Eval(ctx, row); err != nil {
			return err
		}
	}
	c.rows++
	return c.add(ctx, values)
}

func (c *collected) Eval(ctx *sql.Context) (any, error) {
	if c.rows == 0 {
		return nil, nil
	}
	return c.result(ctx)
}

func (c *collected) Dispose(*sql.Context) {}

// jsonCollector is JSON_ARRAYAGG, or JSON_OBJECTAGG if it is given pairs.
type jsonCollector struct {
	cells   []any
	members map[string]any
	size    int
}

func (c *jsonCollector) add(ctx *sql.Context, values []any) error {
	value := sqljson.ValueOf(values[len(values)-1])
	if c.size += sqljson.SizeOf(value); !fits(ctx, "JSON aggregate", c.size) {
		return fault.New(fault.BadInput, "Result of a JSON aggregate was larger than max_allowed_packet").WithCode(ErrPacketOverflow)
	} else if len(values) == 1 {
		c.cells = append(c.cells, value)
		return nil
	} else if values[0] == nil {
		return errNullKey
	}
	key, err := sqlvalue.StringOf(ctx, values[0])
	if old, ok := c.members[key]; ok {
		c.size -= sqljson.SizeOf(old)
	} else {
		c.size += len(key)
	}
	c.members[key] = value
	return err
}

func (c *jsonCollector) Size() int { return c.size + cellBytes*(len(c.cells)+len(c.members)) }

func (c *jsonCollector) result(*sql.Context) (any, error) {
	if c.cells != nil {
		return types.JSONDocument{Val: c.cells}, nil
	}
	return types.JSONDocument{Val: c.members}, nil
}

func newJSONCollector() collector { return &jsonCollector{members: map[string]any{}} }

// SpellGroupConcat makes an ordinary call of GROUP_CONCAT, for which the engine asks Function. Its own leaves out empty texts.
// The first argument has a letter for each of the others: see groupConcat.
func SpellGroupConcat(written *sqlparser.GroupConcatExpr) *sqlparser.FuncExpr {
	separator, role := ",", "v"
	if !written.Separator.DefaultSeparator {
		separator = written.Separator.SeparatorString
	}
	if written.Distinct != "" {
		role = "u"
	}
	roles, args := "s"+strings.Repeat(role, len(written.Exprs)), slices.Clone(written.Exprs)
	for _, order := range written.OrderBy {
		var key sqlparser.SelectExpr = &sqlparser.AliasedExpr{Expr: order.Expr}
		if at, err := strconv.Atoi(sqlparser.String(typedKey(order.Expr))); err == nil && at >= 1 && at <= len(written.Exprs) {
			key = args[at-1]
		}
		roles, args = roles+strings.ToLower(order.Direction + "a")[:1], append(args, key)
	}
	text := func(s string) sqlparser.SelectExpr {
		return &sqlparser.AliasedExpr{Expr: sqlparser.NewStrVal([]byte(s))}
	}
	return &sqlparser.FuncExpr{Name: sqlparser.NewColIdent("group_concat"), Exprs: append(sqlparser.SelectExprs{text(roles), text(separator)}, args...)}
}

// groupConcat takes a separator (s), values (v) or distinct values (u), and keys in ascending (a) or descending (d) order.
func groupConcat(ctx *sql.Context, args []sql.Expression) (sql.Expression, error) {
	spelled, _ := constant(ctx, args[0])
	roles := fmt.Sprint(spelled)
	if len(roles) != len(args)-1 || len(roles) < 2 {
		return nil, sql.ErrInvalidArgument.New("group_concat")
	}
	count := strings.Count(roles, roles[1:2])
	values, keys := mapped(ctx, args[2:2+count], BitsAsNumber), mapped(ctx, mapped(ctx, args[2+count:], SortKey), byInstant)
	typ, texts := stringType(ctx, values), mapped(ctx, mapped(ctx, values, Padded), asText)
	limit, err := ctx.GetSessionVariable(ctx, "group_concat_max_len")
	var equal []func(string) string
	for i := range texts {
		if roles[1] == 'u' {
			equal = append(equal, orderKey(stringType(ctx, texts[i:i+1])))
		}
	}
	order := make([]sql.Type, len(keys))
	for i, key := range keys {
		order[i] = key.Type(ctx)
	}
	c := newCollection("group_concat", slices.Concat(args[:2], texts, keys), typ, func() collector {
		return &concatenation{typ: typ, count: count, equal: equal, order: order, directions: roles[1+count:], limit: sqlvalue.IntegerOf(nil, limit), seen: map[string]bool{}}
	})
	c.texts = texts
	return c, err
}

// ErrCutByGroupConcat is the number of the warning that a result was cut at group_concat_max_len.
const ErrCutByGroupConcat = 1260

type concatenation struct {
	typ        sql.Type
	count      int                   // of values in a row
	equal      []func(string) string // by value, if they are to be distinct
	order      []sql.Type            // by key
	directions string
	limit      int

	separator string
	seen      map[string]bool
	parts     []part
	size      int // of the parts' text, with separators
	// partBytes and seenBytes are the memory that those take.
	partBytes, seenBytes int
}

type part struct {
	text string
	keys []any
}

func (c *concatenation) Size() int { return c.partBytes + c.seenBytes }

func (c *concatenation) keep(p part) {
	c.parts, c.size = append(c.parts, p), c.size+len(p.text)+len(c.separator)
	c.partBytes += cellBytes + len(p.text)
	for _, key := range p.keys {
		bytes, _ := key.([]byte)
		c.partBytes += cellBytes + sqljson.SizeOf(key) + len(bytes)
	}
}

// full reports whether a further part would be cut off whole.
func (c *concatenation) full() bool { return c.size-len(c.separator) > c.limit }

func (c *concatenation) add(ctx *sql.Context, values []any) error {
	c.separator, values = fmt.Sprint(values[1]), values[2:]
	if slices.ContainsFunc(values[:c.count], func(value any) bool { return value == nil }) || c.full() && len(c.order) == 0 {
		return nil
	}
	var text, identity string
	for i, value := range values[:c.count] {
		piece, err := sqlvalue.StringOf(ctx, value)
		if err != nil {
			return err
		} else if text += piece; c.equal != nil {
			identity += strconv.Quote(c.equal[i](piece))
		}
	}
	if c.equal != nil {
		if c.seen[identity] {
			return nil
		}
		c.seen[identity], c.seenBytes = true, c.seenBytes+cellBytes+len(identity)
	}
	if c.keep(part{text, slices.Clone(values[c.count:])}); c.size/2 <= c.limit {
		return nil
	}
	err := c.sort(ctx)
	sorted := c.parts
	for c.parts, c.size, c.partBytes = nil, 0, 0; len(sorted) > 0 && !c.full(); sorted = sorted[1:] {
		c.keep(sorted[0])
	}
	return err
}

func (c *concatenation) sort(ctx *sql.Context) (err error) {
	slices.SortStableFunc(c.parts, func(a, b part) (side int) {
		for i := 0; side == 0 && err == nil && i < len(c.order); i++ {
			if a.keys[i] == nil || b.keys[i] == nil {
				side = sqlvalue.Truth(a.keys[i] != nil) - sqlvalue.Truth(b.keys[i] != nil)
			} else {
				side, err = c.order[i].Compare(ctx, a.keys[i], b.keys[i])
			}
			if c.directions[i] == 'd' {
				side = -side
			}
		}
		return side
	})
	return err
}

func (c *concatenation) result(ctx *sql.Context) (any, error) {
	if len(c.parts) == 0 {
		return nil, nil
	}
	if err := c.sort(ctx); err != nil || !fits(ctx, "group_concat", min(c.size, c.limit)) {
		return nil, err
	}
	text := []byte(c.parts[0].text)
	for i := 1; i < len(c.parts) && len(text) <= c.limit; i++ {
		text = append(append(text, c.separator...), c.parts[i].text...)
	}
	if len(text) > c.limit {
		ctx.Warn(ErrCutByGroupConcat, "A row was cut by GROUP_CONCAT()")
		if text = text[:c.limit]; isText(c.typ) {
			return strings.ToValidUTF8(string(text), ""), nil
		}
	}
	return valueAs(ctx, text, c.typ)
}
