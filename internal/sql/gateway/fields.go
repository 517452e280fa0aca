package gateway

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/proto/query"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/planner"
)

// dumps reports whether a statement has the mark that dump tools give their reads.
func (s Statement) dumps() bool {
	selected, ok := s.Parsed.(*sqlparser.Select)
	return ok && selected.QueryOpts.SQLNoCache
}

// printable gives the types that print a result's values.
func printable(schema sql.Schema, stmt Statement, binary bool) sql.Schema {
	printed := make(sql.Schema, len(schema))
	for i, column := range schema {
		typ := column.Type
		if binary {
			typ = sqlexpr.AllDigits(typ)
		}
		if typ == types.Float32 && (binary || stmt.dumps()) { // which need more than the six digits that MySQL prints
			typ = types.Float64
		}
		if typ = sqlexpr.Printable(typ); stmt.dumps() && !binary {
			typ = sqlexpr.Restorable(typ)
		}
		printed[i] = &sql.Column{Type: typ}
	}
	return printed
}

func fieldsOf(ctx *sql.Context, schema sql.Schema) []*query.Field {
	characters := ctx.GetCharacterSetResults()
	if characters == sql.CharacterSet_Unspecified {
		characters = sql.Collation_Default.CharacterSet()
	}
	fields := make([]*query.Field, len(schema))
	for i, c := range schema {
		heading := planner.HeadingOf(c)
		f := &query.Field{
			Name: c.Name, Table: c.Source, Database: c.DatabaseSource, OrgTable: heading.Table, OrgName: heading.Column, Charset: uint32(characters),
		}
		heading.Describe(f, characters.MaxLength())
		// MySQL calls JSON binary only in a table's column, and its drivers give bytes for any other that is called so.
		if isComputedJSON := types.IsJSON(c.Type) && heading.Table == ""; types.IsBinaryType(c.Type) && !isComputedJSON || types.IsBit(c.Type) {
			f.Charset = uint32(sql.Collation_binary)
		}
		flag := func(flag query.MySqlFlag, set bool) {
			if set {
				f.Flags |= uint32(flag)
			}
		}
		flag(query.MySqlFlag_NOT_NULL_FLAG, !c.Nullable)
		flag(query.MySqlFlag_AUTO_INCREMENT_FLAG, c.AutoIncrement)
		flag(query.MySqlFlag_PRI_KEY_FLAG, c.PrimaryKey)
		fields[i] = f
	}
	return fields
}
