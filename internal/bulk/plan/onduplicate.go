package plan

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/sqlexpr"
)

// checkOnDuplicate refuses the option where it could never apply. LOAD DATA's REPLACE and IGNORE are as in MySQL.
func (r *Recipe) checkOnDuplicate() error {
	if r.Options.OnDuplicate == "" || r.Options.Dialect.IsLoadData() {
		return nil
	}
	if _, hidden := r.Table.RowIDColumn(); hidden {
		return fault.New(fault.BadInput, "on_duplicate tells rows by their primary key, and table %s has none: add one, or use replace_where", r.Table.Name)
	}
	key := r.Table.Indexes[0].Columns
	if at := slices.IndexFunc(key, r.isNewInEachRow); at >= 0 {
		return fault.New(fault.BadInput, "on_duplicate tells rows by their primary key, and this import generates %s: load that column, or use replace_where",
			r.Table.Columns[key[at]].Name)
	}
	return r.checkMerges()
}

// WarningOfNewKeys is empty unless on_duplicate has had no key to compare. It is no error, since a feed's file of new rows may well give none.
func (r *Recipe) WarningOfNewKeys(rows, generated uint64) string {
	key := r.Table.Indexes[0].Columns
	at := slices.IndexFunc(key, func(position int) bool { return r.Table.Columns[position].AutoIncrement })
	if r.Options.OnDuplicate == "" || r.Options.Dialect.IsLoadData() || at < 0 || generated == 0 || generated < rows {
		return ""
	}
	return "on_duplicate tells rows by their primary key, and no row of the input gave " + r.Table.Columns[key[at]].Name +
		", so all were added under new keys: to correct rows, load that column or use replace_where"
}

// isNewInEachRow reports whether a column gets an AUTO_INCREMENT id or a UUID, whatever the input holds.
func (r *Recipe) isNewInEachRow(position int) bool {
	column := r.Table.Columns[position]
	text := "" // which stands for DEFAULT
	if assignments, _ := r.Transform.Behind(column.Name); len(assignments) > 0 {
		last := assignments[0].Value
		if len(last.Reads) > 0 {
			return false
		}
		text = last.Text
	} else if slices.Contains(r.Columns, position) {
		return false
	}
	if column.AutoIncrement {
		return text == "" || strings.EqualFold(text, "NULL") || text == "0" && !r.KeepZeroID
	} else if text == "" {
		text = column.Default
	}
	return callsUUID(text)
}

func callsUUID(text string) (calls bool) {
	tree, err := sqlexpr.Read(text)
	if err != nil { // there is no default, or the converter reports it
		return false
	}
	var visit ast.Visit
	visit = func(node ast.SQLNode) (bool, error) {
		if corrected, ok := node.(ast.InjectedExpr); ok {
			return false, ast.Walk(visit, corrected.Children)
		}
		function, ok := node.(*ast.FuncExpr)
		calls = calls || ok && function.Name.EqualString("uuid")
		return !calls, nil
	}
	_ = ast.Walk(visit, tree) // visit never fails
	return calls
}
