package mutation

// These keep a statement's meaning when it becomes a job or runs again. test/corrections shows that each is needed.
var statements = []Mutation{
	{"no-hiding-of-later-rows", "sql/gateway/backend/later.go", "if !session.HidesLater(ctx) {", "if !session.HidesLater(ctx) || MUTATED {"},
	{"no-refusal-of-later-rows", "sql/gateway/backend/editor.go", "e.codec.IsLater(before, e.line)", "e.codec.IsLater(before, e.line) && !MUTATED"},
	{"no-line-for-a-job", "sql/admin/delete.go", "where.Line = line", "if !MUTATED { where.Line = line }"},
	{"no-line-for-on-duplicate", "bulk/worker/correct.go", "c.table.IsLater(row, c.recipe.Ticket)", "c.table.IsLater(row, c.recipe.Ticket) && !MUTATED"},
	{"no-wait-for-corrections", waits, "r == Amend &&", "r == Amend && !MUTATED &&"},
	{"no-wait-for-a-backfill", waits, "t.Role == Amend &&", "t.Role == Amend && !MUTATED &&"},
	{"no-refusal-of-passed-corrections", "cluster/catalog/fence/overtaken.go", "&recent); j.Corrects {", "&recent); j.Corrects && !MUTATED {"},
	{"no-kept-ticket", "bulk/encode/merge.go", "m.under, m.kept)\n", "m.under, m.kept)\nif MUTATED { m.stamper.SetTicket(batch, m.recipe.Ticket) }\n"},
	{"no-kept-ticket", "bulk/encode/merge.go", "if m.want[position] {", "if m.want[position] && !MUTATED {"},
	{"no-refusal-of-half-an-import", "sql/gateway/backend/later.go", "t.stored.LastAmend > s.Line()", "t.stored.LastAmend > s.Line() && !MUTATED"},
	{"no-refusal-of-lacking-reads", "bulk/convert/partial.go", "if c.isAbsent(read.field, i) &&", "if !MUTATED && c.isAbsent(read.field, i) &&"},
	{"wrongly-merged", "bulk/convert/partial.go", "if lacks[i].Has(position) {", "if lacks[i].Has(position) && !MUTATED {"},
	{"unmerged-row", "bulk/encode/merge.go", "m.add(lines, m.fill)", "m.add(lines[:len(lines)-map[bool]int{true: 1}[MUTATED && len(lines) > 1]], m.fill)"},
	{"no-wait-for-takers", "bulk/worker/rivals.go", "!load.Draft ||", "!load.Draft || MUTATED ||"},
	{"no-log-of-locks", "cluster/meta/oracle.go", "o.locks.Add(locks.Spans, at)", "if !MUTATED { o.locks.Add(locks.Spans, at) }"},
	{"no-locks-on-entries", "bulk/change/changes.go", "if places.Has(", "if (index == 0 || !MUTATED) && places.Has("},
	{"no-reserved-rows", "storage/txn/commit.go", "== metarpc.Reserved", "== metarpc.Reserved && !MUTATED"},
	{"no-serializable-copy", "sql/admin/select.go", "case j.serializable:", "case j.serializable && !MUTATED:"},
	{"no-refusal-of-locking-reads", "sql/gateway/backend/table.go", "Diverts(ctx)", "Diverts(ctx) && !MUTATED"},
	{"no-second-try-after-a-new-duplicate", "sql/gateway/divert.go", "d.Target.ID != 0", "d.Target.ID != 0 && !MUTATED"},
	{"no-order-of-ids", "sql/admin/load_order.go", "return errMixedIDs", "if !MUTATED { return errMixedIDs }"},
	{"no-order-of-replacements", "sql/admin/load_order.go", "err != nil || replaced == nil", "err != nil || replaced == nil || MUTATED"},
	{"no-safe-updates-for-jobs", "sql/gateway/write.go", "stmt.changesRows() && session.SafeUpdates(ctx)", "stmt.changesRows() && session.SafeUpdates(ctx) && !MUTATED"},
	{"no-restored-variables", "sql/session/variables.go", "restoreVariables(ctx *sql.Context) {", "restoreVariables(ctx *sql.Context) { if MUTATED { return }"},
}
