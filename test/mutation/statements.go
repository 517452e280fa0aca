package mutation

// These keep a statement's meaning when it becomes a job or runs again. test/corrections shows that each is needed.
var statements = []Mutation{
	{"no-sparing-of-loads", "sql/gateway/divert.go", "if since == 0 ||", "if since == 0 || MUTATED ||"},
	{"no-search-for-loaded-versions", "storage/shard/validate.go", "|| version.IsLoad()", "|| version.IsLoad() && !MUTATED"},
}
