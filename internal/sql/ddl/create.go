package ddl

import (
	"strconv"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/sql/statement"
)

// placeOf checks that the caller may create a table of that name, and finds its database.
func placeOf(call *statement.Call, stmt *ast.DDL) (name statement.Name, view *catalog.View, _ catalog.Database, err error) {
	if name, err = authorizeCreate(call, stmt); err == nil {
		view, err = call.Latest()
	}
	if err != nil {
		return name, nil, catalog.Database{}, err
	}
	database, ok := view.Database(name.Database)
	if !ok {
		return name, nil, database, fault.New(fault.NotFound, "Unknown database '%s'", name.Database).WithCode(1049)
	}
	return name, view, database, schema.CheckName(name.Table)
}

func (r *Runner) createTable(call *statement.Call, stmt *ast.DDL) error {
	name, view, database, err := placeOf(call, stmt)
	if err != nil {
		return err
	}
	var def Definition
	if stmt.OptLike != nil && stmt.TableSpec == nil && len(stmt.OptLike.LikeTables) == 1 {
		def.Table, err = copyDefinition(call, view, stmt.OptLike.LikeTables[0])
	} else {
		def, err = readTable(call.Context, database, stmt)
	}
	if err != nil {
		return err
	}
	def.Table.Rename(database.Name, name.Table)
	if stmt.Temporary {
		return noteIfAllowed(call, createTemporary(call, name, def), stmt.IfNotExists, fault.Exists)
	} else if session.Restores(call.Context) {
		def.Table.RestoredAt = time.Now().UnixNano()
	}
	created, err := r.Catalog.CreateTableFrom(call.UnderLocks(), def.Table, def.FirstID)
	if err == nil && session.Restores(call.Context) {
		session.Of(call.Context).Restored = created.ID
	}
	return noteIfAllowed(call, err, stmt.IfNotExists, fault.Exists)
}

// copyDefinition is CREATE TABLE ... LIKE.
func copyDefinition(call *statement.Call, view *catalog.View, like ast.TableName) (*schema.Table, error) {
	name, err := call.AuthorizeAny(like, sql.PrivilegeType_Select)
	if err != nil {
		return nil, err
	}
	original, err := view.Find(name)
	if err != nil {
		return nil, err
	}
	t := schema.Abandon(original)
	t.LastLoad, t.RestoredAt = 0, 0
	for i, column := range t.Columns {
		t.Columns[i].Type = column.Type.Revise()
	}
	return t, nil
}

// Definition is what CREATE TABLE asks for.
type Definition struct {
	Table *schema.Table
	// FirstID is the AUTO_INCREMENT option, or 0.
	FirstID uint64
}

func readTable(ctx *sql.Context, database catalog.Database, stmt *ast.DDL, selected ...schema.Column,
) (def Definition, err error) {
	spec := stmt.TableSpec
	switch {
	case stmt.OptLike != nil || spec == nil:
		return def, fault.NotSupported("this form of CREATE TABLE")
	case spec.PartitionOpt != nil:
		return def, fault.NotSupported("PARTITION BY")
	}
	// Options such as ENGINE and ROW_FORMAT change no result, and are ignored.
	options := map[string]string{}
	for _, option := range spec.TableOpts {
		options[strings.ToLower(option.Name)] = option.Value
	}
	if text, ok := options["auto_increment"]; ok {
		if def.FirstID, err = readAutoIncrement(text); err != nil {
			return def, err
		}
	}
	collation, err := readCollation(options["character set"], options["collate"], database.Collation)
	if err != nil {
		return def, err
	}
	columns := make([]schema.Column, len(spec.Columns))
	for i, column := range spec.Columns {
		if columns[i], err = readColumn(ctx, column, collation); err != nil {
			return def, err
		}
	}
	restoreKeyNames(ctx, spec)
	primaryKey, clauses, err := readKeys(spec)
	if err != nil {
		return def, err
	}
	t, err := schema.New(database.Name, stmt.Table.Name.String(), withSelected(columns, selected), primaryKey)
	if err != nil {
		return def, err
	}
	t.Collation, t.Comment = collation, options["comment"]
	for i := range t.Columns {
		if err := keepCollation(ctx, t, &t.Columns[i], false); err != nil {
			return def, err
		}
	}
	for _, constraint := range spec.Constraints {
		check, err := readCheck(constraint)
		if err != nil {
			return def, err
		}
		clauses = append(clauses, check)
	}
	if def.Table, err = apply(ctx, schema.Change{Clauses: clauses}, t); err != nil {
		return def, err
	}
	return def, checkExpressions(ctx, &schema.Table{}, def.Table)
}

func readAutoIncrement(text string) (uint64, error) {
	first, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return 0, statement.SyntaxError("AUTO_INCREMENT takes a whole number, not %s", text)
	}
	return first, nil
}

func readKeys(spec *ast.TableSpec) (primaryKey []string, indexes []schema.Clause, err error) {
	primaries := 0
	for _, column := range spec.Columns {
		indexes = append(indexes, inlineIndexes(column)...)
		if declaresPrimary(column) {
			primaryKey, primaries = []string{column.Name.String()}, primaries+1
		}
	}
	for _, def := range spec.Indexes {
		info := def.Info
		if info.Spatial || info.Fulltext || info.Vector {
			return nil, nil, fault.NotSupported("%s", strings.ToUpper(strings.TrimSpace(info.Type)))
		}
		index, err := readIndex(info.Name.String(), info.Unique || info.Primary, def.Fields, def.Options)
		if err != nil {
			return nil, nil, err
		}
		if info.Primary && index.Expressions != nil {
			return nil, nil, errExpressionInPrimaryKey
		} else if info.Primary {
			primaryKey, primaries = index.Columns, primaries+1
		} else {
			indexes = append(indexes, index)
		}
	}
	if primaries > 1 {
		return nil, nil, fault.New(fault.BadInput, "Multiple primary key defined").WithCode(1068)
	}
	return primaryKey, indexes, nil
}
