package convert

import (
	"context"
	"crypto/subtle"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/google/uuid"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// expressions evaluates a table's defaults and CHECKs as the statement's session would, but with a clock that stands still and seeded chance.
type expressions struct {
	table   *schema.Table
	session *sql.Context
	taken   *spareSession
	task    context.Context // or nil
	now     time.Time
	secret  string
	zone    *time.Location
	// chances has a source for each function of chance, so that the order in which columns are filled means nothing.
	chances []*rand.ChaCha8
	// keyOf is as in Converter.DrawByKey, or nil.
	keyOf  func(row int) []byte
	row    sql.Row
	checks []check
	// required is the condition of replace_where, or nil.
	required *sqltype.Matcher
}

type check struct {
	*schema.Check
	condition sql.Expression
	// passes is a quick test, or nil. The engine judges the rows that it doesn't pass.
	passes sqltype.Test
}

func newExpressions(t *schema.Table, settings Settings, zone *time.Location) (e *expressions, err error) {
	e = &expressions{table: t, now: settings.Now, secret: settings.Secret, zone: zone, row: make(sql.Row, len(t.Columns))}
	if e.taken, err = takeSession(settings); err != nil {
		return nil, err
	}
	e.session = e.taken.Context
	for i := range t.Checks {
		c := check{Check: &t.Checks[i]}
		c.condition, err = sqltype.BindCheck(sqlvalue.InDefinition(e.session), t, c.Expression, c.Revised)
		if err = sqltype.Judge(e.session, err); err != nil {
			return nil, fault.New(fault.BadInput, "the CHECK constraint %s fails: %w", c.Name, err)
		}
		if !slices.ContainsFunc(c.Columns, func(c int) bool { return t.Columns[c].Type.Kind == schema.Timestamp && zone != time.UTC }) {
			c.passes = sqltype.StoredTest(e.session, t, c.condition)
		}
		e.session.ClearWarnings() // those of the constants that were tried
		e.checks = append(e.checks, c)
	}
	if settings.Required != nil {
		e.required, err = sqltype.NewMatcher(t, *settings.Required)
	}
	return e, err
}

func (e *expressions) seed(piece uint64) { e.seedWith(uint64(e.now.UnixNano()), piece) }

// drawFor comes before each value that chance decides.
func (e *expressions) drawFor(row int) {
	if e.keyOf != nil {
		hash := xxh3.Hash128(e.keyOf(row))
		e.seedWith(hash.Hi, hash.Lo)
	}
}

func (e *expressions) seedWith(first, second uint64) {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], first)
	binary.BigEndian.PutUint64(seed[8:], uint64(e.table.ID))
	binary.BigEndian.PutUint64(seed[16:], second)
	for i, chance := range e.chances {
		binary.BigEndian.PutUint64(seed[24:], uint64(i))
		hidden := seed
		subtle.XORBytes(hidden[:], seed[:], []byte(e.secret))
		chance.Seed(hidden)
	}
}

// defaultOf returns what makes a column's default, or nil if it has none.
func (e *expressions) defaultOf(column schema.Column) (_ func() (codec.Value, error), random bool) {
	constant := func(v codec.Value, err error) (func() (codec.Value, error), bool) {
		return func() (codec.Value, error) { return v, err }, false
	}
	switch {
	case column.AutoIncrement || column.Default == "" && column.Nullable:
		return constant(codec.Value{Null: true}, nil)
	case column.Default == "" && column.Type.Kind == schema.Enum:
		return constant(codec.Value{Int: 1}, nil)
	case column.Default == "":
		return nil, false
	}
	d, err := NewDefault(e.session, column, e.zone)
	if err = sqltype.Judge(e.session, err); err != nil {
		return constant(codec.Value{}, err)
	}
	value := func() (codec.Value, error) {
		v, err := d.Value(e.session)
		return v, sqltype.Judge(e.session, err)
	}
	if !d.IsRandom() {
		return constant(value())
	}
	if d.expression, _, err = transform.Expr(e.session, d.expression, e.repeatable); err != nil {
		return constant(codec.Value{}, err)
	}
	return value, true
}

// repeatable replaces a function of chance with one that draws from the seed.
func (e *expressions) repeatable(ctx *sql.Context, expr sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	function, ok := expr.(sql.FunctionExpression)
	if !ok || !sqltype.IsRandom(expr) {
		return expr, transform.SameTree, nil
	}
	chance := new(rand.ChaCha8)
	e.chances = append(e.chances, chance)
	e.seed(0)
	replacement := &drawn{Literal: expression.NewLiteral(nil, expr.Type(ctx))}
	switch name := strings.ToUpper(function.FunctionName()); {
	case name == "UUID":
		replacement.draw = func() any { return uuid.Must(uuid.NewRandomFromReader(chance)).String() }
	case name == "RAND" && len(expr.Children()) == 0:
		random := rand.New(chance)
		replacement.draw = func() any { return random.Float64() }
	default:
		return nil, transform.SameTree, fmt.Errorf("%s would give other values on a retry, so the input must have this column", expr)
	}
	return replacement, transform.NewTree, nil
}

// drawn is a leaf of an expression that has a new value each time.
type drawn struct {
	*expression.Literal
	draw func() any
}

func (d *drawn) Eval(*sql.Context, sql.Row) (any, error) { return d.draw(), nil }

// judge applies the CHECKs and replace_where to a finished row.
func (e *expressions) judge(row []codec.Value) *BadValue {
	if err := e.stopped(); err != nil {
		return &BadValue{Cause: err.Error()}
	}
	for i := range e.checks {
		c := &e.checks[i]
		if c.passes != nil && c.passes(row) {
			continue
		}
		for _, position := range c.Columns {
			var err error
			if e.row[position], err = sqltype.Load(e.table.Columns[position].Type, row[position], e.zone); err != nil {
				return badIn(e.table, c.Columns, "the CHECK constraint %s fails: %v", c.Name, err)
			}
		}
		violated, err := sqltype.Violates(e.session, c.condition, e.row)
		if err = sqltype.Judge(e.session, err); violated {
			bad := badIn(e.table, c.Columns, "the CHECK constraint %s is violated: %s", c.Name, c.Expression)
			bad.Code = erCheckViolated
			return bad
		} else if err != nil {
			return badIn(e.table, c.Columns, "the CHECK constraint %s fails: %v", c.Name, err)
		}
	}
	if e.required == nil {
		return nil
	}
	if matches, err := e.required.Matches(row); err != nil {
		return badIn(e.table, e.required.Columns(), "the condition of replace_where fails: %v", err)
	} else if !matches {
		return badIn(e.table, e.required.Columns(), "the row does not meet the condition of replace_where")
	}
	return nil
}

func badIn(t *schema.Table, columns []int, cause string, args ...any) *BadValue {
	var names []string
	for _, position := range columns {
		names = append(names, t.Columns[position].Name)
	}
	return &BadValue{Column: strings.Join(names, ", "), Cause: fmt.Sprintf(cause, args...)}
}
