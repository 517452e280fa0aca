package mutation

// test/virtual shows that each is needed.
var temporary = []Mutation{
	{"lost-temporary-table-hides-nothing", "sql/session/temporary.go", "if isTemporary && !found {",
		"if isTemporary && !found && MUTATED { t, _ = view.Table(name.Database, name.Table) } else if isTemporary && !found {"},
	{"temporary-table-goes-before-its-transaction", "sql/session/temporary.go", "if s.txn != nil {\n\t\treturn", "if s.txn != nil && !MUTATED {\n\t\treturn"},
}
