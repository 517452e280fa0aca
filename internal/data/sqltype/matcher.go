package sqltype

import (
	"cmp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlvalue"
	"bulkhead/internal/data/timezone"
)

// Matcher finds the stored rows that meet a condition. It belongs to one goroutine.
type Matcher struct {
	tester
	zone *time.Location
	// The condition is that all of its parts are true. Those that have a test are not among the rest.
	parts, rest []sql.Expression
	tests       []Test
	// columns are all that it reads, and boxed those that the rest do.
	columns, boxed []int
	row            sql.Row
	// isBox is as IsBox says.
	isBox bool
	// line is the condition's, if the table has tickets.
	line mvcc.Timestamp
	// leastTicket is nil for a condition.
	leastTicket *codec.Value
	// otherZones is nil but after ExcuseOtherZones.
	otherZones *ZoneSearch
}

// NewMatcher binds a condition to t's columns.
func NewMatcher(t *schema.Table, c schema.Condition) (_ *Matcher, err error) {
	m := &Matcher{tester: tester{table: t}, row: make(sql.Row, len(t.Columns))}
	if m.zone, err = timezone.Load(c.TimeZone); err != nil {
		return nil, err
	}
	if m.ctx, err = NewSession(c.TimeZone, time.UnixMicro(c.Now), c.Connection); err != nil {
		return nil, err
	}
	if c.InDefinition {
		m.ctx = sqlvalue.InDefinition(m.ctx)
	}
	if err := SetVariables(m.ctx, c.Variables); err != nil {
		return nil, err
	}
	condition, err := (&binder{table: t, variables: c.Variables, unrevised: c.Unrevised}).bindCondition(m.ctx, c.Expression)
	err = Judge(m.ctx, err)
	if err != nil {
		failure := fault.From(err)
		return nil, fault.New(failure.Kind, "the condition %s cannot be used on table %s: %v", c.Text(), t.Name, err).WithCode(failure.Code)
	}
	for _, part := range expression.SplitConjunction(m.ctx, condition) {
		part = m.folded(part)
		reads := FieldsOf(m.ctx, part)
		m.columns = append(m.columns, reads...)
		var test Test
		if m.zone == time.UTC || !slices.ContainsFunc(reads, m.isTimestamp) {
			test = m.test(part)
		}
		if test != nil {
			m.parts, m.tests = append(m.parts, part), append(m.tests, test)
		} else {
			m.rest, m.boxed = append(m.rest, part), append(m.boxed, reads...)
		}
	}
	m.isBox = len(m.rest) == 0 && !slices.ContainsFunc(m.parts, func(part sql.Expression) bool { return !isRange(part) })
	if p, ok := t.Provenance(); ok && c.Line != 0 {
		m.line, m.columns = c.Line, append(m.columns, p.Ticket)
		m.tests = append(m.tests, func(row []codec.Value) bool { return !schema.IsLater(mvcc.Timestamp(row[p.Ticket].Int), c.Line) })
	}
	m.columns, m.boxed = slices.Compact(slices.Sorted(slices.Values(m.columns))), slices.Compact(slices.Sorted(slices.Values(m.boxed)))
	m.ctx.ClearWarnings() // those of the constants that were tried
	return m, nil
}

// NewImportMatcher finds the rows that the import with a ticket has brought. The table must have tickets.
func NewImportMatcher(t *schema.Table, ticket mvcc.Timestamp) *Matcher {
	p, _ := t.Provenance()
	isOwn := func(row []codec.Value) bool { return mvcc.Timestamp(row[p.Ticket].Int) == ticket }
	return &Matcher{
		tester: tester{table: t}, tests: []Test{isOwn}, columns: []int{p.Ticket}, isBox: true,
		line: ticket, leastTicket: &codec.Value{Int: int64(ticket)},
	}
}

// isRange reports whether a condition that has a Test only keeps columns between constants.
func isRange(condition sql.Expression) bool {
	sides := condition.Children()
	switch condition.(type) {
	case *expression.And:
		return isRange(sides[0]) && isRange(sides[1])
	case *expression.Between, *expression.Equals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		return len(slices.DeleteFunc(slices.Clone(sides), isConstant)) == 1
	}
	return false
}

func isConstant(e sql.Expression) bool {
	_, is := e.(*expression.Literal)
	return is
}

// IsBox reports whether the condition only keeps each of its columns within a range. Rows with no NULL there then all
// match if those with the least and the greatest value of each column do.
func (m *Matcher) IsBox() bool { return m.isBox }

func (m *Matcher) isTimestamp(position int) bool {
	return m.table.Columns[position].Type.Kind == schema.Timestamp
}

// FieldsOf returns the position of each field in a bound expression.
func FieldsOf(ctx *sql.Context, e sql.Expression) (positions []int) {
	transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		if field, ok := e.(*expression.GetField); ok {
			positions = append(positions, field.Index())
		}
		return false
	})
	return positions
}

// folded works out the constant side of a comparison, such as NOW() - INTERVAL 90 DAY.
func (m *Matcher) folded(e sql.Expression) sql.Expression {
	if _, ok := e.(expression.Comparer); !ok {
		return e
	}
	sides := slices.Clone(e.Children())
	for i, side := range sides {
		if _, isList := side.(expression.Tuple); isList || len(side.Children()) == 0 && !isCall(side) || FieldsOf(m.ctx, side) != nil {
			continue
		}
		m.ctx.ClearWarnings()
		value, err := side.Eval(m.ctx, nil)
		if Judge(m.ctx, err) != nil || value == nil {
			return e
		}
		sides[i] = expression.NewLiteral(value, side.Type(m.ctx))
	}
	// Only a test uses the result, since a literal may compare under another collation than its expression.
	if folded, err := e.WithChildren(m.ctx, sides...); err == nil && m.test(folded) != nil && !slices.ContainsFunc(FieldsOf(m.ctx, e), m.isText) {
		return folded
	}
	return e
}

func (m *Matcher) isText(position int) bool {
	return m.table.Columns[position].Type.Kind == schema.Text
}

func isCall(e sql.Expression) bool {
	_, ok := e.(sql.FunctionExpression)
	return ok
}

// Columns returns the positions that Matches reads.
func (m *Matcher) Columns() []int { return m.columns }

// Matches reports whether the condition is TRUE of a row, which is indexed like the table's Columns.
// It fails where strict mode fails a statement, unless another part of the condition rules the row out, as an index would.
func (m *Matcher) Matches(row []codec.Value) (bool, error) {
	for _, test := range m.tests {
		if !test(row) {
			return false, nil
		}
	}
	var failure error
	for _, position := range m.boxed {
		if m.row[position], failure = Load(m.table.Columns[position].Type, row[position], m.zone); failure != nil {
			return false, failure
		}
	}
	for _, part := range m.rest {
		result, err := sql.EvaluateCondition(m.ctx, part, m.row)
		if err = Judge(m.ctx, err); err == nil && !sql.IsTrue(result) {
			return false, nil
		}
		failure = cmp.Or(failure, err)
	}
	if m.otherZones != nil {
		if passes, err := m.otherZones.Passes(row, m.columns); passes || err != nil {
			return false, err
		}
	}
	return failure == nil, failure
}

// Bounds returns values that a column of every matching row lies between, both included. Either may be nil.
func (m *Matcher) Bounds(position int) (least, most *codec.Value) {
	if p, _ := m.table.Provenance(); m.line != 0 && position == p.Ticket {
		return m.leastTicket, &codec.Value{Int: int64(m.line)}
	}
	return m.bounds(m.parts, position)
}

// StoredLimits is Matcher.Bounds for the rows that meet some conditions, each of which has a StoredTest.
func StoredLimits(ctx *sql.Context, t *schema.Table, conditions []sql.Expression) codec.Limits {
	return func(position int) (least, most *codec.Value) { return tester{ctx, t}.bounds(conditions, position) }
}

// bounds returns the limits that some conditions, which are all true, put on a column.
func (t tester) bounds(conditions []sql.Expression, position int) (least, most *codec.Value) {
	order := StoredOrder(t.table.Columns[position].Type)
	for _, condition := range conditions {
		lower, upper := t.boundsOf(condition, position)
		if lower != nil && (least == nil || order(lower, least) > 0) {
			least = lower
		}
		if upper != nil && (most == nil || order(upper, most) < 0) {
			most = upper
		}
	}
	return least, most
}

// eitherBounds is bounds for conditions of which at least one is true.
func (t tester) eitherBounds(conditions []sql.Expression, position int) (least, most *codec.Value) {
	order := StoredOrder(t.table.Columns[position].Type)
	for i, condition := range conditions {
		lower, upper := t.boundsOf(condition, position)
		if i == 0 || lower == nil || least != nil && order(lower, least) < 0 {
			least = lower
		}
		if i == 0 || upper == nil || most != nil && order(upper, most) > 0 {
			most = upper
		}
		if least == nil && most == nil {
			break
		}
	}
	return least, most
}

func (t tester) boundsOf(condition sql.Expression, position int) (least, most *codec.Value) {
	// limit returns the constant that the column is compared with, if those are what the two expressions are.
	limit := func(column, constant sql.Expression) *codec.Value {
		if at, typ, ok := t.column(column); ok && at == position {
			if v, ok := t.constant(constant, typ); ok {
				return &v
			}
		}
		return nil
	}
	sides := condition.Children()
	switch e := condition.(type) {
	case *expression.And:
		return t.bounds(sides, position)
	case *expression.Or:
		return t.eitherBounds(sides, position)
	case *expression.InTuple, *expression.HashInTuple:
		var choices []sql.Expression
		for _, element := range sides[1].Children() {
			choices = append(choices, expression.NewEquals(sides[0], element))
		}
		return t.eitherBounds(choices, position)
	case *expression.Between:
		return limit(e.Val, e.Lower), limit(e.Val, e.Upper)
	case *expression.Equals:
		value := cmp.Or(limit(sides[0], sides[1]), limit(sides[1], sides[0]))
		return value, value
	case *expression.GreaterThan, *expression.GreaterThanOrEqual:
		return limit(sides[0], sides[1]), limit(sides[1], sides[0])
	case *expression.LessThan, *expression.LessThanOrEqual:
		return limit(sides[1], sides[0]), limit(sides[0], sides[1])
	}
	return nil, nil
}
