package ddl

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/sql/session"
)

// readChange reads the clauses of one ALTER TABLE, CREATE INDEX or DROP INDEX on t.
func readChange(ctx *sql.Context, t *schema.Table, stmt alterStatement) (change schema.Change, err error) {
	if change.Clauses, err = readCollationClause(t, stmt); err != nil {
		return change, err
	}
	if len(change.Clauses) > 0 { // the statement's columns inherit it
		t = t.Clone()
		t.Collation = change.Clauses[0].Text
	}
	if stmt.Force {
		change.Clauses = append(change.Clauses, schema.Clause{Op: schema.Force})
	}
	backfilled := 0
	for _, part := range stmt.Statements {
		clauses, err := readClause(ctx, t, part)
		if err != nil {
			return change, err
		}
		if len(clauses) > 0 && clauses[0].Op == schema.AddColumn {
			if backfilled += len(clauses[0].Column.Backfill); backfilled > codec.MaxRowSize {
				return change, codec.ErrRowGrowsTooLong
			}
		}
		change.Clauses = append(change.Clauses, clauses...)
	}
	if !change.OnlyIndexes() {
		change.TimeZone, change.Connection = session.TimeZone(ctx), sqltype.ConnectionOf(ctx)
	}
	return change, nil
}

// readCollationClause returns one clause for the statement's CHARACTER SET and COLLATE, or none.
func readCollationClause(t *schema.Table, stmt alterStatement) ([]schema.Clause, error) {
	var charset, collate string
	for _, part := range stmt.Statements {
		spec := part.AlterCollationSpec
		if spec == nil {
			continue
		}
		if charset != "" && spec.CharacterSet != "" || collate != "" && spec.Collation != "" {
			return nil, fault.New(fault.BadInput, "Conflicting declarations of CHARACTER SET or COLLATE").WithCode(1302)
		}
		charset, collate = charset+spec.CharacterSet, collate+spec.Collation
	}
	if charset+collate == "" {
		return nil, nil
	}
	collation, err := readCollation(charset, collate, t.Collation)
	if stmt.Convert {
		return []schema.Clause{{Op: schema.ConvertText, Text: collation}}, err
	}
	return []schema.Clause{{Op: schema.SetCollation, Text: collation}}, err
}

func readClause(ctx *sql.Context, t *schema.Table, part *ast.DDL) ([]schema.Clause, error) {
	switch {
	case part.Action == ast.RenameStr:
		return nil, fault.NotSupported("RENAME TO beside other clauses")
	case part.AutoIncSpec != nil:
		return nil, fault.NotSupported("AUTO_INCREMENT = n beside other clauses")
	case part.AlterCollationSpec != nil: // see readCollationClause
		return nil, nil
	case part.ColumnAction != "": // with its CHECK, if it has one
		return readColumnClause(ctx, t, part)
	case part.ConstraintAction != "":
		return readConstraintClause(t, part)
	case part.IndexSpec != nil:
		return readIndexClause(part)
	case part.DefaultSpec != nil:
		var typ schema.Type
		if position, ok := t.Column(part.DefaultSpec.Column.String()); ok {
			typ = t.Columns[position].Type
		}
		text, err := readDefault(ctx, part.DefaultSpec.Value, typ)
		return []schema.Clause{{Op: schema.SetDefault, Name: part.DefaultSpec.Column.String(), Text: text, NoDefault: part.DefaultSpec.Value == nil}}, err
	case part.AlterCommentSpec != nil:
		return []schema.Clause{{Op: schema.SetComment, Text: part.AlterCommentSpec.Comment}}, nil
	case part.Auth.AuthType == ast.AuthType_INDEX:
		return nil, fault.NotSupported("ALTER INDEX ... VISIBLE or INVISIBLE")
	default:
		// The parser keeps nothing of ALGORITHM, LOCK, ENGINE and the like. They change no result.
		return nil, nil
	}
}

func readColumnClause(ctx *sql.Context, t *schema.Table, part *ast.DDL) ([]schema.Clause, error) {
	clause := schema.Clause{Name: part.Column.String()}
	switch part.ColumnAction {
	case ast.DropStr:
		clause.Op = schema.DropColumn
		return []schema.Clause{clause}, nil
	case ast.RenameStr:
		clause.Op, clause.NewName = schema.RenameColumn, part.ToColumn.String()
		return []schema.Clause{clause}, nil
	}
	def := part.TableSpec.Columns[0]
	inline := inlineIndexes(def)
	if declaresPrimary(def) {
		inline = append(inline, schema.Clause{Op: schema.AddPrimaryKey, Columns: []string{def.Name.String()}})
	}
	if def.Type.Constraint != nil {
		check, err := readCheck(def.Type.Constraint)
		if err != nil {
			return nil, err
		}
		inline = append(inline, check)
	}
	column, err := readColumn(ctx, def, t.Collation)
	if err != nil {
		return nil, err
	}
	clause.Op, clause.Column = schema.ModifyColumn, &column
	if order := part.ColumnOrder; order != nil {
		clause.First, clause.After = order.First, order.AfterColumn.String()
	}
	if part.ColumnAction == ast.AddStr {
		clause.Op = schema.AddColumn
		column.Backfill, clause.Varies, err = backfill(ctx, column)
	}
	return append([]schema.Clause{clause}, inline...), err
}

func readIndexClause(part *ast.DDL) ([]schema.Clause, error) {
	spec := part.IndexSpec
	switch {
	case spec.Type == ast.PrimaryStr && spec.Action == ast.DropStr:
		return []schema.Clause{{Op: schema.DropIndex, Name: schema.PrimaryName}}, nil
	case spec.Type == ast.PrimaryStr:
		index, err := readIndex("", true, spec.Fields, spec.Options)
		if index.Expressions != nil {
			return nil, errExpressionInPrimaryKey
		}
		return []schema.Clause{{Op: schema.AddPrimaryKey, Columns: index.Columns}}, err
	case spec.Type != "" && spec.Type != ast.UniqueStr:
		return nil, fault.NotSupported("%s INDEX", strings.ToUpper(spec.Type))
	case spec.Predicate != nil:
		return nil, fault.NotSupported("an index with WHERE")
	case spec.Action == ast.CreateStr:
		clause, err := readIndex(spec.ToName.String(), spec.Type == ast.UniqueStr, spec.Fields, spec.Options)
		clause.Optional = part.IfNotExists
		return []schema.Clause{clause}, err
	case spec.Action == ast.DropStr:
		return []schema.Clause{{Op: schema.DropIndex, Name: spec.ToName.String(), Optional: part.IfExists}}, nil
	case spec.Action == ast.RenameStr:
		return []schema.Clause{{Op: schema.RenameIndex, Name: spec.FromName.String(), NewName: spec.ToName.String()}}, nil
	default:
		// Dumps send DISABLE KEYS and ENABLE KEYS, which InnoDB ignores too.
		return nil, nil
	}
}

func readConstraintClause(t *schema.Table, part *ast.DDL) ([]schema.Clause, error) {
	constraint := part.TableSpec.Constraints[0]
	if _, foreign := constraint.Details.(*ast.ForeignKeyDefinition); foreign {
		return nil, fault.NotSupported("FOREIGN KEY")
	}
	if part.ConstraintAction != ast.DropStr {
		check, err := readCheck(constraint)
		return []schema.Clause{check}, err
	}
	// DROP CONSTRAINT names a CHECK or a unique index.
	isCheck := slices.ContainsFunc(t.Checks, func(c schema.Check) bool { return strings.EqualFold(c.Name, constraint.Name) })
	if constraint.Details != nil || isCheck {
		return []schema.Clause{{Op: schema.DropCheck, Name: constraint.Name}}, nil
	}
	if at, ok := t.IndexNamed(constraint.Name); ok && !t.Indexes[at].Unique {
		return nil, fault.New(fault.NotFound, "Constraint '%s' does not exist.", constraint.Name).WithCode(3940)
	}
	return []schema.Clause{{Op: schema.DropIndex, Name: constraint.Name, Optional: part.ConstraintIfExists}}, nil
}
