package mutation

// Each of these gives a query a wrong answer in test/sql.
var answers = []Mutation{
	{"no-numbering-of-ties", "sql/parallel/stages.go", "\tkeys := append(Ascending(w.Partition...)",
		"if MUTATED { w.Ties = nil }\n\tkeys := append(Ascending(w.Partition...)"},
	{"no-settled-subquery", "sql/planner/ties.go", "!s.evaluatesOnce()", "!s.evaluatesOnce() && !MUTATED"},
	{"index-in-any-zone", "sql/gateway/backend/generated.go", "!key.onlyUTC", "!key.onlyUTC || MUTATED"},
}
