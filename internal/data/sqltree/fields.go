package sqltree

import ast "github.com/dolthub/vitess/go/vt/sqlparser"

// heeded lists, for the nodes of queries, writes and definitions, the fields that are acted on, refused where they are read,
// or known to change no result. A statement that sets any other is refused.
var heeded = []struct {
	node   any
	fields string
}{
	// Queries and writes.
	{ast.Select{}, "Into With Limit Having Where Lock GroupBy Comments Window OrderBy SelectExprs From QueryOpts"},
	{ast.QueryOpts{}, "All Distinct StraightJoinHint SQLCalcFoundRows SQLCache SQLNoCache"},
	{ast.ParenSelect{}, "Select"},
	{ast.SetOp{}, "Left Right With Limit Into Type Lock OrderBy"},
	{ast.ValuesStatement{}, "Rows Columns"},
	{ast.Insert{}, "Rows With Table Action Ignore Comments Columns OnDup"},
	{ast.AliasedValues{}, "Values As Columns"},
	{ast.Update{}, "Comments Ignore TableExprs With Exprs Where OrderBy Limit"},
	{ast.Delete{}, "Comments Targets TableExprs With Where OrderBy Limit"},
	{ast.AssignmentExpr{}, "Name Expr"},
	{ast.Set{}, "Comments Exprs"},
	{ast.SetVarExpr{}, "Expr Name Scope"},
	{ast.Explain{}, "Statement ExplainFormat Plan Analyze"},
	{ast.Lock{}, "Type Tables"},
	{ast.Into{}, "Variables"},
	{ast.With{}, "Ctes Recursive"},
	{ast.CommonTableExpr{}, "AliasedTableExpr Columns"},
	{ast.StarExpr{}, "TableName"},
	{ast.AliasedExpr{}, "Expr As InputExpression StartParsePos EndParsePos"},
	{ast.AliasedTableExpr{}, "Expr Hints As Lateral AsOf"},
	{ast.AsOf{}, "Time"},
	{ast.IndexHints{}, "Type Indexes"},
	{ast.ParenTableExpr{}, "Exprs"},
	{ast.JoinTableExpr{}, "LeftExpr Join RightExpr Condition"},
	{ast.JoinCondition{}, "On Using"},
	{ast.TableFuncExpr{}, "Name Alias Exprs Columns"},
	{ast.JSONTableExpr{}, "Data Spec Alias"},
	{ast.JSONTableSpec{}, "Path Columns"},
	{ast.JSONTableColDef{}, "Spec Name Opts Type"},
	{ast.JSONTableColOpts{}, "ValOnEmpty ValOnError Path ErrorOnEmpty ErrorOnError Exists"},
	{ast.Where{}, "Expr Type"},
	{ast.Order{}, "Expr Direction"},
	{ast.Limit{}, "Offset Rowcount"},
	{ast.WindowDef{}, "Frame Name NameRef PartitionBy OrderBy"},
	{ast.Over{}, "Frame Name NameRef PartitionBy OrderBy"},
	{ast.Frame{}, "Extent Unit"},
	{ast.FrameExtent{}, "Start End"},
	{ast.FrameBound{}, "Expr Type"},

	// Expressions.
	{ast.ColIdent{}, ""},
	{ast.TableIdent{}, ""},
	{ast.TableName{}, "Name DbQualifier"},
	{ast.ColName{}, "Qualifier Name"},
	{ast.SQLVal{}, "Val Type"},
	{ast.Default{}, "ColName"},
	{ast.AndExpr{}, "Left Right"},
	{ast.OrExpr{}, "Left Right"},
	{ast.XorExpr{}, "Left Right"},
	{ast.NotExpr{}, "Expr"},
	{ast.ParenExpr{}, "Expr"},
	{ast.ComparisonExpr{}, "Left Right Escape Operator"},
	{ast.RangeCond{}, "Left From To Operator"},
	{ast.IsExpr{}, "Expr Operator"},
	{ast.ExistsExpr{}, "Subquery"},
	{ast.Subquery{}, "Select Columns"},
	{ast.BinaryExpr{}, "Left Right Operator"},
	{ast.UnaryExpr{}, "Expr Operator"},
	{ast.IntervalExpr{}, "Expr Unit"},
	{ast.ExtractFuncExpr{}, "Expr Name Unit"},
	{ast.TimestampFuncExpr{}, "Name Expr1 Expr2 Unit"},
	{ast.CollateExpr{}, "Expr Collation"},
	{ast.FuncExpr{}, "Over Name Exprs Distinct"},
	{ast.GroupConcatExpr{}, "Distinct Exprs OrderBy Separator"},
	{ast.Separator{}, "SeparatorString DefaultSeparator"},
	{ast.ValuesFuncExpr{}, "Name"},
	{ast.SubstrExpr{}, "Name StrVal From To"},
	{ast.TrimExpr{}, "Str Pattern Dir"},
	{ast.ConvertExpr{}, "Expr Type Name"},
	{ast.ConvertType{}, "Type Length Scale Operator Charset"},
	{ast.ConvertUsingExpr{}, "Expr Type"},
	{ast.CharExpr{}, "Type Exprs"},
	{ast.CaseExpr{}, "Expr Else Whens"},
	{ast.When{}, "Cond Val"},

	// Definitions.
	{ast.OptSelect{}, "Select"},
	{ast.DBDDL{}, "Action SchemaOrDatabase DBName CharsetCollate IfNotExists IfExists"},
	{ast.CharsetAndCollate{}, "Type Value IsDefault"},
	{ast.AlterTable{}, "Table Statements"},
	{ast.DDL{}, `ColumnOrder AutoIncSpec IndexSpec DefaultSpec AlterCollationSpec AlterCommentSpec OptLike TableSpec Table ToColumn Column
		OptSelect
		Action ColumnAction ConstraintAction FromTables ToTables IfExists IfNotExists Temporary ConstraintIfExists SpecialCommentMode`},
	{ast.ColumnOrder{}, "AfterColumn First"},
	{ast.AutoIncSpec{}, "Value"},
	{ast.IndexSpec{}, "Action FromName ToName Using Type Fields Options Predicate"},
	{ast.DefaultSpec{}, "Value Column Action"},
	{ast.AlterCollationSpec{}, "CharacterSet Collation"},
	{ast.AlterCommentSpec{}, "Comment"},
	{ast.OptLike{}, "LikeTables"},
	{ast.TableSpec{}, "Columns Indexes Constraints TableOpts"},
	{ast.TableOption{}, "Name Value"},
	{ast.ColumnDefinition{}, "Name Type"},
	{ast.ColumnType{}, `Default OnUpdate GeneratedExpr Constraint ForeignKeyDef SRID Length Scale Comment EnumValues Type Charset Collate KeyOpt
		BinaryCollate Null NotNull Autoincrement Unsigned Zerofill Stored`},
	{ast.IndexDefinition{}, "Info Fields Options"},
	{ast.IndexInfo{}, "Type Name Primary Spatial Unique Fulltext Vector"},
	{ast.IndexField{}, "Column Expression Length Order"},
	{ast.IndexOption{}, "Name Value Using"},
	{ast.ConstraintDefinition{}, "Details Name"},
	{ast.CheckConstraintDefinition{}, "Expr Enforced"},
}

// refusedFields names, for the error, each field that is not heeded, or all of a node's.
var refusedFields = map[string]string{
	"Insert.Partitions":                  "PARTITION",
	"Delete.Partitions":                  "PARTITION",
	"AliasedTableExpr.Partitions":        "PARTITION",
	"AlterTable.PartitionSpecs":          "PARTITION",
	"DDL.PartitionSpec":                  "PARTITION",
	"TableSpec.PartitionOpt":             "PARTITION BY",
	"Insert.Returning":                   "RETURNING",
	"Update.Returning":                   "RETURNING",
	"Delete.Returning":                   "RETURNING",
	"AsOf":                               "FOR SYSTEM_TIME with more than one time",
	"QueryOpts.DistinctOn":               "DISTINCT ON",
	"Into":                               "INTO OUTFILE or DUMPFILE",
	"Nextval":                            "NEXT VALUE",
	"MatchExpr":                          "MATCH",
	"FuncExpr.Qualifier":                 "a stored function",
	"ColName.StoredProcVal":              "a stored program's variable",
	"TableName.SchemaQualifier":          "a table's name of three parts",
	"ForeignKeyDefinition":               "FOREIGN KEY (REFERENCES)",
	"CheckConstraintDefinition.NotValid": "NOT VALID",
	"DDL":                                "this form of CREATE or ALTER",
	"AutoIncSpec":                        "a sequence",
	"ColumnType.ResolvedType":            "this type",
}

// IsListed reports whether a statement is one of those that heeded covers. Others, such as CREATE VIEW and GRANT, are judged where they run.
func IsListed(stmt ast.Statement) bool {
	switch s := stmt.(type) {
	case *ast.DDL:
		return s.ViewSpec == nil && len(s.FromViews) == 0 && s.TriggerSpec == nil && s.ProcedureSpec == nil && s.EventSpec == nil && s.User.IsEmpty()
	case ast.SelectStatement, *ast.Insert, *ast.Update, *ast.Delete, *ast.Set, *ast.Explain, *ast.AlterTable, *ast.DBDDL:
		return true
	default:
		return false
	}
}
