package executor

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/fault"
)

// Query is the plan of a subquery, with what it has found so far.
type Query struct {
	Text string
	Plan Operator
	// Columns are the slots of its result, and Parameters those that it takes from outside.
	Columns, Parameters []int
	// Width is that of the statement's frame, which is known only once all is planned.
	Width *int
	// Constant says that Plan gives the same rows on every run.
	Constant bool
	// Volatile says that it may give other rows for the same parameters.
	Volatile bool
	// Ignore is set in a write with IGNORE, where a value of several rows is NULL with a warning.
	Ignore bool

	frame sql.Row
	first []sql.Row  // of a constant query; nil until it has run
	table *hashTable // likewise
	many  bool       // set if it has too many rows for table
}

// Subquery is an expression that runs a query in a frame of its own. Its children give the query's parameters.
// It is one of the first row's columns, unless Exists or Test is set.
type Subquery struct {
	*Query
	Arguments []sql.Expression
	Column    int
	Result    sql.Type // of that column
	Exists    bool
	// Test makes it IN: the condition that some row must meet.
	Test sql.Expression
	Keys Equalities
	// Probing, if set, has the value of IN without reading all the rows. It serves unless they are constant and few.
	Probing sql.Expression
}

func (s *Subquery) Resolved() bool               { return true }
func (s *Subquery) String() string               { return s.Text }
func (s *Subquery) IsNullable(*sql.Context) bool { return !s.Exists }
func (s *Subquery) IsNonDeterministic() bool     { return s.Volatile }
func (s *Subquery) Children() []sql.Expression   { return s.Arguments }

func (s *Subquery) Type(*sql.Context) sql.Type {
	if s.Result == nil {
		return types.Boolean
	}
	return s.Result
}

func (s *Subquery) WithChildren(_ *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
	changed := *s
	changed.Arguments = arguments
	return &changed, nil
}

// enter passes the arguments to the query.
func (s *Subquery) enter(ctx *sql.Context, row sql.Row) (err error) {
	if s.frame == nil {
		s.frame = make(sql.Row, *s.Width)
	}
	for i := 0; err == nil && i < len(s.Arguments); i++ {
		s.frame[s.Parameters[i]], err = s.Arguments[i].Eval(ctx, row)
	}
	return err
}

func (s *Subquery) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	if err := s.enter(ctx, row); err != nil {
		return nil, err
	}
	if s.Test != nil {
		return s.in(ctx)
	}
	if s.first == nil || !s.Constant {
		first := []sql.Row{}
		if err := runWhile(ctx, s.Plan, s.frame, func() (bool, error) {
			first = append(first, save(s.frame, s.Columns))
			return !s.Exists && len(first) < 2, nil
		}); err != nil {
			return nil, err
		}
		s.first = first
	}
	switch {
	case s.Exists:
		return len(s.first) > 0, nil
	case len(s.first) == 0:
		return nil, nil
	case len(s.first) == 1:
		return s.first[0][s.Column], nil
	case s.Ignore:
		ctx.Warn(mysql.ERSubqueryNo1Row, "Subquery returns more than 1 row")
		return nil, nil
	default:
		return nil, fault.New(fault.BadInput, "Subquery returns more than 1 row").WithCode(mysql.ERSubqueryNo1Row)
	}
}

// in is TRUE if the test is for some row, or else NULL if it is for some row, or else FALSE.
func (s *Subquery) in(ctx *sql.Context) (result any, err error) {
	result = false
	test := func() (undecided bool, _ error) {
		outcome, err := sql.EvaluateCondition(ctx, s.Test, s.frame)
		if outcome == nil || sql.IsTrue(outcome) {
			result = outcome
		}
		return !sql.IsTrue(outcome), err
	}
	if s.Constant {
		if err := s.load(ctx); err != nil {
			return nil, err
		}
	}
	if s.table == nil && s.Probing != nil {
		return s.Probing.Eval(ctx, s.frame)
	} else if s.table == nil {
		err = runWhile(ctx, s.Plan, s.frame, test)
		return result, err
	}
	// Rows with a NULL key can only be NULL or FALSE, so the first NULL settles it.
	search := func(at int, keyed bool) {
		for ; err == nil && at != 0 && (result == false || keyed && result == nil); at = s.table.after(at) {
			if err = s.table.restore(ctx, s.frame, at); err == nil {
				_, err = test()
			}
		}
	}
	first, hasNull, err := s.table.find(ctx, s.Keys.Outer, s.frame)
	search(first, true)
	for i := 0; err == nil && result == false && i < len(s.table.unkeyed); i++ {
		search(s.table.unkeyed[i], false)
	}
	for i := 0; hasNull && err == nil && result == false && i < len(s.table.keyed); i++ {
		search(s.table.keyed[i], false)
	}
	return result, err
}

// mostLoaded is how many rows of a constant query are kept, if it can be probed instead.
const mostLoaded = 100_000

// load keeps the rows of a constant query, unless they are too many.
func (s *Subquery) load(ctx *sql.Context) error {
	if s.table != nil || s.many {
		return nil
	}
	table, rows := newHashTable(s.Columns), 0
	err := runWhile(ctx, s.Plan, s.frame, func() (bool, error) {
		rows++
		if err := SpendOnRow(ctx, rows); err != nil {
			return false, err
		}
		s.many = s.Probing != nil && rows > mostLoaded
		return !s.many, table.add(ctx, s.Keys.Inner, s.frame)
	})
	if err != nil || s.many {
		table.memory.release(ctx)
		return err
	}
	table.seal()
	s.table = table
	return nil
}

// Candidates returns the values that the inner side of one of the Keys has in a constant query, unless they are more than most.
func (s *Subquery) Candidates(ctx *sql.Context, inner sql.Expression, most int) (values []any, ok bool, err error) {
	if s.frame == nil {
		s.frame = make(sql.Row, *s.Width)
	}
	if err := s.load(ctx); err != nil || s.many || len(s.table.keyed) > most {
		return nil, false, err
	}
	values = make([]any, len(s.table.keyed))
	for i, at := range s.table.keyed {
		if err := s.table.restore(ctx, s.frame, at); err != nil {
			return nil, false, err
		}
		if values[i], err = inner.Eval(ctx, s.frame); err != nil {
			return nil, false, err
		}
	}
	return values, true, nil
}
