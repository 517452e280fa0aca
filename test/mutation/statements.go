package mutation

// These keep a statement's meaning when it becomes a job or runs again. test/corrections shows that each is needed.
var statements = []Mutation{
	{"no-sparing-of-loads", "sql/gateway/divert.go", "if since == 0 ||", "if since == 0 || MUTATED ||"},
	{"no-search-for-loaded-versions", "storage/shard/validate.go", "|| version.IsLoad()", "|| version.IsLoad() && !MUTATED"},
	{"no-log-of-locks", "cluster/meta/oracle.go", "o.locks.Add(locks.Spans, at)", "if !MUTATED { o.locks.Add(locks.Spans, at) }"},
	{"no-locks-on-entries", "bulk/change/changes.go", "if places.Has(", "if (i == 0 || !MUTATED) && places.Has("},
	{"no-reserved-rows", "storage/txn/commit.go", "== metarpc.Reserved", "== metarpc.Reserved && !MUTATED"},
	{"no-serializable-copy", "sql/admin/select.go", "case j.serializable:", "case j.serializable && !MUTATED:"},
	{"no-refusal-of-locking-reads", "sql/gateway/backend/table.go", "Diverts(ctx)", "Diverts(ctx) && !MUTATED"},
	{"no-second-try-after-a-new-duplicate", "sql/gateway/divert.go", "d.Target.ID != 0", "d.Target.ID != 0 && !MUTATED"},
	{"no-memory-of-overtaking", "sql/admin/changes.go", "a.mayBeOvertaken(call, record)", "a.mayBeOvertaken(call, record) && !MUTATED"},
	{"no-order-of-ids", "sql/admin/load_order.go", "return errMixedIDs", "if !MUTATED { return errMixedIDs }"},
	{"no-order-of-replacements", "sql/admin/load_order.go", "err != nil || replaced == nil", "err != nil || replaced == nil || MUTATED"},
	{"no-restored-variables", "sql/session/variables.go", "restoreVariables(ctx *sql.Context) {", "restoreVariables(ctx *sql.Context) { if MUTATED { return }"},
}
