package mutation

// These guards let several loads share a table. The simulation finds a schedule that fails for each.
var sharing = []Mutation{
	{"no-wait-for-sharers", fenceDir + "queue.go", "(!t.Shares || o.closed)", "(!t.Shares && !MUTATED || o.closed)"},
	{"no-end-of-passing", fenceDir + "queue.go", "&& waitsAnyway(other)", "&& (waitsAnyway(other) || MUTATED)"},
	{"no-single-removal", fenceDir + "queue.go", "t.Removes && table.Removing != nil", "t.Removes && table.Removing != nil && !MUTATED"},
	{"no-draining-of-sharers", fenceDir + "queue.go", "|| draining ||", "|| draining && !MUTATED ||"},
	{"no-wait-for-sharers-to-check", fenceDir + "build.go", "step.Kind == Slice\n", "step.Kind == Slice || MUTATED\n"},
	{"no-version-at-publication", fenceDir + "sharing.go", "\tj.StagedAs, j.Version =", "if MUTATED { return nil }\n\tj.StagedAs, j.Version ="},
	{"no-removal-spared", fenceDir + "sharing.go", "r.Job != p.Spares", "r.Job != p.Spares && !MUTATED"},
	{"no-wait-for-rivals", fenceDir + "sharing.go", "job.addRival(tx, id)", "if !MUTATED { job.addRival(tx, id) }"},
	{"no-passing-of-rivals", fenceDir + "sharing.go", "if rival.awaits(", "if !MUTATED && rival.awaits("},
	{"no-check-after-a-rival", fenceDir + "sharing.go", "left = append(left, id)", "if !MUTATED { left = append(left, id) }"},
	{"no-overtaken-loads", "storage/shard/load.go", "snapshot.Overtaken.Has(l.Job)", "snapshot.Overtaken.Has(l.Job) && !MUTATED"},
	{"no-link-of-shared-loads", "storage/shard/load.go", "|| !passes(l)", "|| !passes(l) && !MUTATED"},
	{"no-marker-of-ended-loads", "storage/shard/shared.go", "marker != nil", "marker != nil && !MUTATED"},
	{"no-restamp-at-link", "storage/shard/shared.go", ".Kept = true", ".Kept = !MUTATED"},
	{"no-search-for-rivals", "storage/shard/shared.go", "if overlaps {", "if overlaps && !MUTATED {"},
}

// The simulation has no files, so TestOfTwoImportsOfOneFileOneWins notices this one.
var rivalFiles = []Mutation{
	{"no-search-for-rival-files", "bulk/loaded/find.go", "if r != nil &&", "if r != nil && !MUTATED &&"},
}
