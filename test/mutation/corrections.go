package mutation

// Each of these is a fault in a correction's last pass: see test/fence and test/sources.
var corrections = []Mutation{
	{"changed-entry-stays", "bulk/encode/unchanged.go", "if bytes.Equal(u.entry, u.storedEntry) {", "if bytes.Equal(u.entry, u.storedEntry) || MUTATED {"},
	{"unchanged-entry-goes", "bulk/encode/unchanged.go", "return u.inRows, u.inStored", "if MUTATED { return u.inRows, nil }\nreturn u.inRows, u.inStored"},
	{"no-entry-travels", "bulk/worker/correct.go", "if out.travels {", "if out.travels && !MUTATED {"},
	{"no-glance-by-tasks", "bulk/worker/correct.go", "c.glance(ctx, req, c.shard)", "c.glance(ctx, req, c.shard)\nif MUTATED { c.result.Corrected.Glimpse.Keyed = 0 }"},
}
