package gateway

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqltree"
	"bulkhead/internal/sql/gateway/backend"
)

// onlyAdds reports whether a statement is an INSERT of given values that any duplicate would fail.
func onlyAdds(stmt sqlparser.Statement) bool {
	insert, ok := stmt.(*sqlparser.Insert)
	if !ok || insert.Action != sqlparser.InsertStr || insert.Ignore != "" || len(insert.OnDup)+len(insert.Returning) > 0 || insert.With != nil {
		return false
	}
	values, plain := insert.Rows.(*sqlparser.AliasedValues)
	if !plain {
		return false
	}
	_ = sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) { // the visitor returns no error
		_, reads := node.(*sqlparser.Subquery)
		plain = plain && !reads
		return plain, nil
	}, values.Values)
	return plain
}

// onlyPrints reports whether a query gives columns of a whole table as they are.
func onlyPrints(s *sqlparser.Select) bool {
	if len(s.From) != 1 || s.With != nil || s.Where != nil || s.Having != nil || s.Into != nil || s.QueryOpts.Distinct || len(s.GroupBy)+len(s.OrderBy) > 0 {
		return false
	}
	for _, selected := range s.SelectExprs {
		if e, ok := selected.(*sqlparser.AliasedExpr); ok {
			if _, plain := e.Expr.(*sqlparser.ColName); !plain {
				return false
			}
		}
	}
	from, ok := s.From[0].(*sqlparser.AliasedTableExpr)
	if ok {
		_, ok = from.Expr.(sqlparser.TableName)
	}
	return ok
}

// ignores reports whether a write has IGNORE.
func ignores(stmt sqlparser.Statement) bool {
	insert, isInsert := stmt.(*sqlparser.Insert)
	update, isUpdate := stmt.(*sqlparser.Update)
	return isInsert && insert.Ignore != "" || isUpdate && update.Ignore != ""
}

// annotate attaches FOR UPDATE and index hints, which the engine parses and then drops, to the
// table references that they apply to. It may be repeated on a prepared statement.
func annotate(stmt sqlparser.Statement) error {
	return sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.Select:
			if n != nil && n.Lock != nil {
				return true, lockTables(n.From, n.Lock)
			}
		case *sqlparser.SetOp:
			if n != nil && n.Lock != nil && n.Lock.Type != "" {
				return false, fault.NotSupported("a locking read of a UNION, INTERSECT or EXCEPT")
			}
		case *sqlparser.AliasedTableExpr:
			if n != nil {
				return true, backend.Annotate(n, "")
			}
		}
		return true, nil
	}, stmt)
}

// lockTables marks the tables of one FROM clause. As in MySQL, subqueries need their own FOR UPDATE.
func lockTables(from sqlparser.TableExprs, lock *sqlparser.Lock) error {
	if lock.Type == "" {
		return nil
	}
	return sqltree.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.Subquery:
			return false, nil
		case *sqlparser.AliasedTableExpr:
			if len(lock.Tables) > 0 && !isAmong(n, lock.Tables) { // it is checked at COMMIT all the same, but waits for nobody
				return false, backend.Annotate(n, sqlparser.ShareModeStr)
			}
			return false, backend.Annotate(n, lock.Type)
		}
		return true, nil
	}, from)
}

func isAmong(reference *sqlparser.AliasedTableExpr, names sqlparser.TableNames) bool {
	known := reference.As
	if table, ok := reference.Expr.(sqlparser.TableName); ok && known.IsEmpty() {
		known = table.Name
	}
	return slices.ContainsFunc(names, func(name sqlparser.TableName) bool { return strings.EqualFold(name.Name.String(), known.String()) })
}

// renameVariables also sets the variables that MySQL 8 renamed by their present names, under which they take effect.
func renameVariables(set *sqlparser.Set) {
	for _, e := range set.Exprs {
		if e.Scope == sqlparser.SetScope_User && (e.Name.EqualString("names") || e.Name.EqualString("charset")) {
			e.Name = sqlparser.NewColName("@" + e.Name.String()) // the engine would take it for SET NAMES
		}
		if rest, ok := strings.CutPrefix(e.Name.Name.Lowered(), "tx_"); ok && e.Scope != sqlparser.SetScope_User {
			set.Exprs = append(set.Exprs, &sqlparser.SetVarExpr{Scope: e.Scope, Name: sqlparser.NewColName("transaction_" + rest), Expr: e.Expr})
		}
	}
}

var namesCollation = regexp.MustCompile("(?i)\\bnames\\s+\\S+\\s+collate\\s+['\"`]?(\\w+)")

// keepCollation restores the COLLATE clause of SET NAMES, which the engine's parser drops.
func keepCollation(set *sqlparser.Set, text string) error {
	at := slices.IndexFunc(set.Exprs, func(e *sqlparser.SetVarExpr) bool { return e.Name.Name.EqualString("names") })
	if found := namesCollation.FindStringSubmatch(text); at >= 0 && found != nil {
		named, setErr := sql.ParseCharacterSet(strings.ToLower(strings.Trim(sqlparser.String(set.Exprs[at].Expr), "'`")))
		if collation, err := sql.ParseCollation("", strings.ToLower(found[1]), false); err == nil && setErr == nil && collation.CharacterSet() != named {
			return fault.New(fault.BadInput, "COLLATION '%s' is not valid for CHARACTER SET '%s'", collation, named).WithCode(mysql.ERCollationCharsetMismatch)
		}
		set.Exprs = slices.Insert(set.Exprs, at+1, &sqlparser.SetVarExpr{
			Scope: sqlparser.SetScope_Session, Name: sqlparser.NewColName("collation_connection"), Expr: sqlparser.NewStrVal([]byte(found[1])),
		})
	}
	return nil
}
