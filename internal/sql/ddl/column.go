package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/data/sqltype"
	"bulkhead/internal/data/sqlvalue"
)

// The parser does not export its names for the key that a column declares.
const (
	keyNone ast.ColumnKeyOption = iota
	keyPrimary
	keySpatial
	keyUnique
	keyUniqueKey
	keyBare // KEY alone means PRIMARY KEY
	keyFulltext
)

func declaresPrimary(def *ast.ColumnDefinition) bool {
	return def.Type.KeyOpt == keyPrimary || def.Type.KeyOpt == keyBare
}

// inlineIndexes returns the clause for a column that is declared UNIQUE.
func inlineIndexes(def *ast.ColumnDefinition) []schema.Clause {
	if def.Type.KeyOpt != keyUnique && def.Type.KeyOpt != keyUniqueKey {
		return nil
	}
	return []schema.Clause{{Op: schema.AddIndex, Columns: []string{def.Name.String()}, Unique: true}}
}

// readColumn reads a column's definition. Text that names no collation gets the table's.
func readColumn(ctx *sql.Context, def *ast.ColumnDefinition, tableCollation string) (column schema.Column, err error) {
	declared := def.Type
	declared.Type = sqlexpr.TypeName(ctx, declared.Type)
	column = schema.Column{
		Name:          def.Name.String(),
		Nullable:      !bool(declared.NotNull || declared.Autoincrement),
		AutoIncrement: bool(declared.Autoincrement),
	}
	if feature := unsupportedAttribute(declared); feature != "" {
		return column, fault.NotSupported("%s on column '%s'", feature, column.Name)
	}
	if column.Type, err = readType(declared, tableCollation); err != nil {
		return column, err
	}
	if column.Generated, err = readGeneratedColumn(declared); err != nil {
		return column, err
	}
	if declared.Comment != nil {
		column.Comment = string(declared.Comment.Val)
	}
	if declared.OnUpdate != nil {
		if !sqlexpr.IsCurrentTime(declared.OnUpdate) || column.Type.Kind != schema.DateTime && column.Type.Kind != schema.Timestamp {
			return column, fault.New(fault.BadInput, "Invalid ON UPDATE clause for '%s' column", column.Name).WithCode(1294)
		}
		column.OnUpdate = ast.String(declared.OnUpdate)
	}
	if _, null := declared.Default.(*ast.NullVal); null && !column.Nullable && !column.AutoIncrement {
		return column, invalidDefault(column.Name, "the column is NOT NULL")
	}
	column.Default, err = readDefault(ctx, declared.Default, column.Type)
	return column, err
}

func unsupportedAttribute(t ast.ColumnType) string {
	switch {
	case t.ForeignKeyDef != nil:
		return "FOREIGN KEY (REFERENCES)"
	case t.KeyOpt == keySpatial || t.SRID != nil:
		return "SPATIAL"
	case t.KeyOpt == keyFulltext:
		return "FULLTEXT"
	case bool(t.Zerofill):
		return "ZEROFILL"
	default:
		return ""
	}
}

func readType(declared ast.ColumnType, tableCollation string) (schema.Type, error) {
	if strings.EqualFold(declared.Type, "time") {
		return readTime(declared.Length) // the engine knows only TIME(6)
	}
	if inheritsCollation(declared.Charset, declared.Collate) && !declared.BinaryCollate && !types.IsBinary(declared.SQLType()) {
		declared.Collate = sqltype.Collation(inherit(declared.Charset, tableCollation)).Name()
	}
	if declared.BinaryCollate {
		declared.Charset = cmp.Or(declared.Charset, sqltype.Collation(tableCollation).CharacterSet().Name())
	}
	forEngine := declared
	if declared.Scale != nil && strings.EqualFold(declared.Type, "float") { // the engine would go by M, as for FLOAT(p)
		forEngine.Length = nil
	}
	engineType, err := types.ColumnTypeToType(&forEngine)
	if err == nil && strings.EqualFold(declared.Type, "text") && declared.Length != nil && types.IsTextOnly(engineType) {
		text := engineType.(sql.StringType) // the engine has taken the characters of TEXT(n) for bytes
		characters, _ := strconv.ParseInt(string(declared.Length.Val), 10, 64)
		bytes := min(characters, types.LongTextBlobMax) * text.CharacterSet().MaxLength()
		engineType, err = types.CreateString(text.Type(), min(cmp.Or(bytes, types.TextBlobMax), types.LongTextBlobMax), text.Collation())
	}
	if err != nil {
		return schema.Type{}, fault.New(fault.BadInput, "%w", err)
	}
	t, err := sqltype.FromEngine(engineType)
	switch {
	case err != nil:
		return t, err
	case bool(declared.Unsigned) && t.Kind != schema.Int:
		return t, fault.NotSupported("UNSIGNED on %s (use a CHECK constraint)", t)
	case declared.Scale != nil && t.Kind == schema.Float:
		return withPlaces(t, declared)
	}
	return t.Revise(), nil
}

// withPlaces reads M and D of FLOAT(M,D) or DOUBLE(M,D).
func withPlaces(t schema.Type, declared ast.ColumnType) (schema.Type, error) {
	const mostDigits = 255
	t.Digits, t.Places = sqlvalue.Atoi(string(declared.Length.Val)), sqlvalue.Atoi(string(declared.Scale.Val))
	switch {
	case t.Digits > mostDigits:
		return t, fault.New(fault.BadInput, "Display width out of range (max = %d)", mostDigits).WithCode(1439)
	case t.Places > types.DecimalTypeMaxScale:
		return t, fault.New(fault.BadInput, "Too big scale %d specified. Maximum is %d.", t.Places, types.DecimalTypeMaxScale).WithCode(1425)
	case t.Places > t.Digits:
		return t, fault.New(fault.BadInput, "For float(M,D), double(M,D) or decimal(M,D), M must be >= D").WithCode(1427)
	case t.Places == 0:
		return t, fault.NotSupported("%s(M,0) (use DECIMAL or BIGINT)", t)
	}
	return t, nil
}

func readTime(digits *ast.SQLVal) (t schema.Type, err error) {
	t.Kind = schema.Time
	if digits != nil {
		if t.Scale, err = strconv.Atoi(string(digits.Val)); err != nil || t.Scale > types.MaxDatetimePrecision {
			return t, fault.New(fault.BadInput, "Too-big precision %s specified for TIME. Maximum is 6.", digits.Val).WithCode(1426)
		}
	}
	return t, nil
}

// inheritsCollation is also true of a bare CHARSET utf8mb4. In MySQL that means a collation which ignores case,
// so it must not override such a one, declared further out, with the binary default.
func inheritsCollation(charset, collate string) bool {
	return collate == "" && (charset == "" || strings.EqualFold(charset, sql.Collation_Default.CharacterSet().Name()))
}

// inherit returns the collation that inheritsCollation gives. One of a narrower character set cannot serve utf8mb4, so MySQL's own does.
func inherit(charset, inherited string) string {
	if charset != "" && schema.Twin(inherited) != inherited {
		return sql.Collation_utf8mb4_0900_ai_ci.Name()
	}
	return inherited
}

// readCollation reads the default of a table or a database, which inherits one if it names none.
func readCollation(charset, collate, inherited string) (string, error) {
	if inheritsCollation(charset, collate) {
		return inherit(charset, inherited), nil
	}
	id, err := sql.ParseCollation(charset, collate, false)
	if err != nil {
		return "", fault.New(fault.BadInput, "%w", err).WithCode(1273)
	}
	return sqltype.CollationName(id)
}

// readIndex reads a secondary index. Order and method change no result, so they are ignored.
func readIndex(name string, unique bool, fields []*ast.IndexField, options []*ast.IndexOption) (schema.Clause, error) {
	clause := schema.Clause{Op: schema.AddIndex, Name: name, Unique: unique}
	for _, field := range fields {
		if field.Expression != nil {
			hidden, err := readKeyExpression(field.Expression)
			if err != nil {
				return clause, err
			}
			clause.AddExpression(hidden)
			continue
		}
		// A plain index on a prefix may cover the whole column instead. A unique one means something else.
		if field.Length != nil && unique {
			return clause, fault.NotSupported("a unique key on a prefix of '%s'", field.Column.String())
		}
		clause.Columns = append(clause.Columns, field.Column.String())
	}
	if slices.ContainsFunc(options, func(o *ast.IndexOption) bool { return strings.EqualFold(o.Name, "invisible") }) {
		return clause, fault.NotSupported("an INVISIBLE index")
	}
	for _, option := range options {
		if strings.EqualFold(option.Name, "comment") {
			clause.Text = string(option.Value.Val)
		}
	}
	return clause, nil
}
