package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/change"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// SelectJob is an UPDATE or an INSERT ... SELECT in the form that it takes if it is too large for a transaction.
type SelectJob struct {
	// Creates, if set, is the table of an INSERT that belongs to a CREATE TABLE.
	Creates *schema.Table
	// Check, if set, runs on the definitions that an INSERT's job goes by.
	Check func(*sql.Context) error

	admin *Admin
	// source is the table that is read, and known the name that the statement has for it.
	source, known statement.Name
	where         schema.Condition
	placeholders  map[string]ast.Expr
	serializable  bool
	// isUnfolded is set once insert reads the table beneath the views in the place of the first.
	isUnfolded bool
	views      []*schema.View
	// One of these is set.
	update *ast.Update
	insert *ast.Insert
}

// SelectJob says why, if the statement cannot be a job. It does no I/O, unless the statement reads a view.
func (a *Admin) SelectJob(ctx *sql.Context, stmt ast.Statement, placeholders map[string]ast.Expr) (*SelectJob, error) {
	j := &SelectJob{admin: a, placeholders: placeholders, serializable: session.IsSerializable(ctx)}
	if update, ok := stmt.(*ast.Update); ok {
		if j.update = update; update.Limit != nil || update.Ignore != "" || update.With != nil || update.Returning != nil {
			return nil, fault.NotSupported("a job with LIMIT, IGNORE, WITH or RETURNING")
		}
		return j, j.read(ctx, update.TableExprs, update.Where)
	}
	j.insert = stmt.(*ast.Insert)
	query, ok := j.insert.Rows.(*ast.Select)
	switch {
	case j.serializable: // nothing holds the source still
		return nil, fault.NotSupported("a job that copies rows under SERIALIZABLE")
	case j.insert.Action != ast.InsertStr || j.insert.Ignore != "" || len(j.insert.OnDup)+len(j.insert.Returning) > 0:
		return nil, fault.NotSupported("a job with REPLACE, IGNORE, ON DUPLICATE KEY or RETURNING (IMPORT INTO ... FROM TABLE has on_duplicate)")
	case !ok || j.insert.With != nil || query.With != nil || query.Having != nil || query.Limit != nil,
		query.QueryOpts.Distinct || len(query.GroupBy)+len(query.Window) > 0 || query.Lock != nil && query.Lock.Type != "":
		return nil, fault.NotSupported("a job whose query has more than SELECT, FROM, WHERE and ORDER BY")
	}
	return j, j.read(ctx, query.From, query.Where)
}

func (j *SelectJob) read(ctx *sql.Context, list ast.TableExprs, where *ast.Where) (err error) {
	var from *ast.AliasedTableExpr
	if len(list) == 1 {
		from, _ = list[0].(*ast.AliasedTableExpr)
	}
	if from == nil || backend.ReadsPast(from) {
		return fault.NotSupported("a job that reads anything but one table, as it is now,")
	}
	name, isTable := from.Expr.(ast.TableName)
	if !isTable {
		return fault.NotSupported("a job that reads a subquery")
	}
	j.source = statement.Name{Database: cmp.Or(name.DbQualifier.String(), ctx.GetCurrentDatabase()), Table: name.Name.String()}
	j.known = statement.Name{Database: j.source.Database, Table: cmp.Or(from.As.String(), j.source.Table)}
	if j.source, err = session.Resolve(ctx, j.source); err != nil {
		return err
	}
	if _, isView := j.admin.Catalog.LastView().FindView(j.source); isView { // one that this node has yet to hear of is refused later
		return j.readBeneath(ctx)
	}
	var condition ast.Expr = ast.BoolVal(true)
	if where != nil {
		condition = where.Expr
	}
	if j.where, err = conditionOf(ctx, j.known, condition, j.placeholders); err != nil {
		return err
	}
	for _, e := range j.expressions() {
		if _, err := j.spell(e); err != nil {
			return err
		}
	}
	return nil
}

// expressions lists those of SET, or those of SELECT other than a star.
func (j *SelectJob) expressions() (all []ast.Expr) {
	if j.update != nil {
		for _, item := range j.update.Exprs {
			all = append(all, item.Expr)
		}
		return all
	}
	for _, item := range j.insert.Rows.(*ast.Select).SelectExprs {
		if aliased, ok := item.(*ast.AliasedExpr); ok {
			all = append(all, aliased.Expr)
		}
	}
	return all
}

// spell makes an expression independent of the session. An INSERT reads its source's columns as inputs.
func (j *SelectJob) spell(tree ast.Expr) (e convert.Expression, err error) {
	switch node := sqlexpr.Written(tree).(type) {
	case *ast.Default:
		if node.ColName == "" {
			return e, nil
		}
	case *ast.ColName:
		e.IsInput = j.insert != nil
	}
	e.Text = sqlexpr.Spell(tree, func(out *ast.TrackedBuffer, node ast.SQLNode) (spelt bool) {
		switch n := node.(type) {
		case *ast.SQLVal:
			if value := j.placeholders[strings.TrimPrefix(string(n.Val), ":")]; n.Type == ast.ValArg && value != nil {
				out.Myprintf("%v", value)
				return true
			}
		case *ast.ColName:
			name := j.nameOf(n.Name.String())
			if strings.HasPrefix(n.Name.String(), "@") {
				err = cmp.Or(err, fault.NotSupported("%s in a job's expression", ast.String(n)))
			}
			err, e.Reads = cmp.Or(err, spellColumn(ast.NewTrackedBuffer(nil), j.known, n)), append(e.Reads, name)
			out.WriteString(sqlexpr.QuoteName(name))
			return true
		case *ast.GroupConcatExpr:
			err = cmp.Or(err, errGroups)
		case *ast.FuncExpr:
			if n.IsAggregate() || n.Over != nil {
				err = cmp.Or(err, errGroups)
			} else if isSeeded(n) {
				return false
			}
		}
		err = cmp.Or(err, statement.RefuseInJob(node))
		return false
	})
	if len(e.Text) > maxCondition {
		err = cmp.Or(err, fault.NotSupported("a job with so long an expression"))
	}
	return e, err
}

var errGroups = fault.NotSupported("a job with an aggregate or a window function")

// isSeeded reports whether a job draws the function's values from its own seed.
func isSeeded(f *ast.FuncExpr) bool {
	return f.Name.EqualString("uuid") || f.Name.EqualString("rand") && len(f.Exprs) == 0
}

func (j *SelectJob) nameOf(column string) string {
	if j.insert != nil {
		return convert.InputPrefix + column
	}
	return column
}

// HasRows reports whether a sample shows that the statement reads at least about so many rows. It uses no session.
func (j *SelectJob) HasRows(ctx context.Context, rows int) bool {
	has, err := j.admin.Bulk.Changes.HasRows(ctx, j.source, j.where, rows)
	return has && err == nil // a failure is left for the transaction to meet
}

// IsQuicker reports whether a sample shows so many rows that a transaction would take longer, if it could hold them.
func (j *SelectJob) IsQuicker(ctx context.Context) bool {
	const tooManyRows = 500_000
	return j.HasRows(ctx, tooManyRows)
}

// EndsStarving is false for an UPDATE of a few rows, such as a counter's, which gets its turn in their queues.
func (j *SelectJob) EndsStarving(ctx context.Context) bool {
	const fewRows = 64
	return j.update != nil && j.HasRows(ctx, fewRows)
}

// Condition picks the rows of an UPDATE, given its line.
func (j *SelectJob) Condition(line mvcc.Timestamp) *schema.Condition {
	where := j.where
	where.Line = line
	return &where
}

// IsSerializable reports whether the statement has that level.
func (j *SelectJob) IsSerializable() bool { return j.serializable }

// SampleAfter outlasts a small write on a busy cluster. Only a very large one is quicker as a job.
func (j *SelectJob) SampleAfter() time.Duration { return 250 * time.Millisecond }

// Statement runs the job, and gives its counts.
func (j *SelectJob) Statement() ast.Statement {
	verb, prepare := "UPDATE", j.prepareUpdate
	if j.insert != nil {
		verb, prepare = "INSERT", j.prepareInsert
	}
	return statement.Query(verb, types.OkResultSchema, func(call *statement.Call) ([]sql.Row, error) {
		selection, err := prepare(call)
		if err != nil {
			return nil, err
		}
		selection.Where, selection.Access, selection.Patience = j.where, call.Access(), patienceOf(call)
		selection.KeepZeroID = sql.LoadSqlMode(call.Context).ModeEnabled(sql.NoAutoValueOnZero)
		selection.Serializable = j.serializable
		if j.update != nil {
			if selection.Where.Line, err = session.DrawLine(call.Context, order.NameOf(selection.Table)); err != nil {
				return nil, err
			}
		}
		record, err := j.admin.Bulk.Changes.Select(call, selection)
		if err == nil {
			record, err = j.admin.awaitWrite(call, record)
		}
		if err != nil {
			return nil, err
		}
		return []sql.Row{{j.resultOf(call.Context, record)}}, nil
	})
}

func (j *SelectJob) resultOf(ctx *sql.Context, record catalog.Job) types.OkResult {
	rows, changed := record.Progress.Rows, record.Progress.Rows-record.Progress.DuplicateRows
	if j.update != nil {
		return backend.UpdateResult(ctx, plan.UpdateInfo{Matched: int(rows), Updated: int(changed)})
	}
	if record.FirstID != 0 {
		ctx.GetLastQueryInfo().LastInsertId.Store(int64(record.FirstID))
	}
	return types.OkResult{RowsAffected: uint64(rows), InsertID: record.FirstID}
}

func (j *SelectJob) prepareUpdate(call *statement.Call) (s change.Selection, err error) {
	needs := []sql.PrivilegeType{sql.PrivilegeType_Update}
	readsColumn := func(e ast.Expr) bool { return sqltree.Contains(e, isColumn) }
	if slices.ContainsFunc(j.expressions(), readsColumn) || j.update.Where != nil && readsColumn(j.update.Where.Expr) {
		needs = append(needs, sql.PrivilegeType_Select)
	}
	if err := call.Require(j.source, needs...); err != nil {
		return s, err
	}
	if s.Table, err = call.Table(j.source); err != nil {
		return s, err
	}
	for _, item := range j.update.Exprs {
		name := item.Name.Name.String()
		if position, ok := s.Table.Column(name); ok && s.Table.Columns[position].AutoIncrement {
			return s, fault.NotSupported("a job that updates the AUTO_INCREMENT column")
		}
		value, err := j.spell(item.Expr)
		if err = cmp.Or(err, spellColumn(ast.NewTrackedBuffer(nil), j.known, item.Name)); err != nil {
			return s, err
		}
		s.Set = append(s.Set, convert.Assignment{Column: name, Value: value})
	}
	return s, nil
}

func (j *SelectJob) prepareInsert(call *statement.Call) (s change.Selection, err error) {
	target, err := call.AuthorizeAny(j.insert.Table, sql.PrivilegeType_Insert)
	if err == nil {
		err = cmp.Or(j.requireViews(call), call.Require(j.source, sql.PrivilegeType_Select))
	}
	if err == nil && j.Creates != nil {
		s.From, err = call.Table(j.source)
		s.Table, err = j.Creates, cmp.Or(err, requireToWrite(call, j.Creates, sql.PrivilegeType_Insert))
	} else if err == nil {
		s.Table, s.From, err = findTables(call, target, &j.source)
	}
	if err == nil && j.Check != nil {
		err = j.Check(call.Context)
	}
	if err != nil {
		return s, err
	}
	query, names := j.insert.Rows.(*ast.Select), visibleNames(s.Table)
	if len(j.insert.Columns) > 0 {
		names = nil
		for _, column := range j.insert.Columns {
			names = append(names, column.String())
		}
	}
	if _, numbered := s.Table.AutoIncrementColumn(); numbered && len(query.OrderBy) > 0 {
		return s, fault.NotSupported("a job with ORDER BY, into a table with AUTO_INCREMENT,")
	}
	values, err := j.selected(query, s.From)
	if err == nil && len(values) != len(names) {
		err = fault.New(fault.BadInput, "Column count doesn't match value count at row 1").WithCode(mysql.ERWrongValueCountOnRow)
	}
	for i := 0; i < len(values) && err == nil; i++ {
		s.Set = append(s.Set, convert.Assignment{Column: names[i], Value: values[i]})
	}
	return s, err
}

// selected spells the query's columns, with each star written out.
func (j *SelectJob) selected(query *ast.Select, source *schema.Table) (values []convert.Expression, _ error) {
	for _, item := range query.SelectExprs {
		var trees []ast.Expr
		if star, ok := item.(*ast.StarExpr); ok {
			for _, name := range visibleNames(source) {
				trees = append(trees, &ast.ColName{Name: ast.NewColIdent(name), Qualifier: star.TableName})
			}
		} else {
			trees = append(trees, item.(*ast.AliasedExpr).Expr)
		}
		for _, tree := range trees {
			value, err := j.spell(tree)
			if err != nil {
				return nil, err
			}
			values = append(values, value)
		}
	}
	return values, nil
}

func visibleNames(t *schema.Table) (names []string) {
	for _, position := range t.Visible {
		names = append(names, t.Columns[position].Name)
	}
	return names
}
