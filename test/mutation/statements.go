package mutation

// These keep a statement's meaning when it becomes a job or runs again. test/corrections shows that each is needed.
var statements = []Mutation{
	{"no-sparing-of-loads", "sql/gateway/divert.go", "if since == 0 ||", "if since == 0 || MUTATED ||"},
	{"no-search-for-loaded-versions", "storage/shard/validate.go", "|| version.IsLoad()", "|| version.IsLoad() && !MUTATED"},
	{"no-log-of-locks", "cluster/meta/oracle.go", "o.locks.Add(locks.Spans, at)", "if !MUTATED { o.locks.Add(locks.Spans, at) }"},
	{"no-locks-on-entries", "bulk/job/changes.go", "if places.Has(", "if (i == 0 || !MUTATED) && places.Has("},
	{"no-reserved-rows", "storage/txn/commit.go", "== metarpc.Reserved", "== metarpc.Reserved && !MUTATED"},
}
