package mutation

// test/rewrite, the simulation and the fence's scripts show that each of these guards is needed, and that verification
// notices the bugs.
var rewrites = []Mutation{
	{"no-freeze-for-a-rewrite", "storage/txn/protocol.go", `is.FrozenBy != ""`, `is.FrozenBy != "" && !MUTATED`},
	{"no-thaw-check-at-the-swap", fenceDir + "rewrite.go", "!hasCommits ||", "!hasCommits && !MUTATED ||"},
	{"no-load-check-in-a-catch-up", fenceDir + "rewrite.go", "!hasLoads ||", "!hasLoads && !MUTATED ||"},
	{"no-load-check-in-a-catch-up", "bulk/migrate/rewrite.go", "== copied.LastLoad", "== copied.LastLoad || MUTATED"},
	{"no-running-load-below-settled", fenceDir + "rewrite.go", "!job.AdmitsLoads {", "!job.AdmitsLoads && !MUTATED {"},
	{"no-catch-up-under-the-freeze", fenceDir + "rewrite.go", "swap.CaughtUp.Revision() >= frozenAt",
		"(swap.CaughtUp.Revision() >= frozenAt || MUTATED)"},
	{"no-order-of-passes", fenceDir + "rewrite.go", "r.Copied != from", "r.Copied != from && !MUTATED"},
	{"no-loss-check-in-a-rewrite", fenceDir + "rewrite.go", "past.CutAt(tx) {", "past.CutAt(tx) && !MUTATED {"},
	{"no-pin-for-a-rewrite", fenceDir + "rewrite.go", "return past.Pin{", "if MUTATED { at = 1 << 62 }\nreturn past.Pin{"},
	{"no-discard-of-a-hidden-table", fenceDir + "rewrite.go", "!= Succeeded:", "!= Succeeded && !MUTATED:"},
	{"cancelled-pass-counts", fenceDir + "rewrite.go", "r.Pass, r.Next = 0,",
		"if MUTATED { r.Copied = r.Next }\nr.Pass, r.Next = 0,"},
	{"no-draw-by-key", "bulk/convert/expressions.go", "e.keyOf != nil", "e.keyOf != nil && !MUTATED"},
	{"long-passes", fenceDir + "rewrite.go", "r.Passes++", "r.Passes++\nif MUTATED { job.Build.Took += time.Hour }"},
	{"slow-passes", "bulk/migrate/rewrite.go", "	return r.awaitPass(ctx)",
		"if MUTATED { time.Sleep(time.Second) }\nreturn r.awaitPass(ctx)"},
	{"rewrite-misses-deletions", "storage/store/changes.go", "err != nil || !row.Live", "err != nil || !row.Live || MUTATED"},
	{"rewrite-misplaces-deletions", "bulk/worker/rewrite.go", "return t.partitioner.Add(",
		"if MUTATED { return t.partitioner.Add(copies, id, deletions) }\nreturn t.partitioner.Add("},
}
