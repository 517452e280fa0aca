package mutation

// These guards let several loads share a table. The simulation finds a schedule that fails for each.
var sharing = []Mutation{
	{"no-wait-for-rivals", fenceDir + "rivals.go", "addRival(tx, own, rival.Number)", "if !MUTATED { addRival(tx, own, rival.Number) }"},
	{"no-check-by-a-later-rival", fenceDir + "rivals.go", "addRival(tx, rival, own.Number)", "if !MUTATED { addRival(tx, rival, own.Number) }"},
	{"no-check-after-a-rival", fenceDir + "rivals.go", "again = true", "again = !MUTATED"},
	{"no-wait-for-a-removal", fenceDir + "rivals.go", "addRival(tx, own, number)", "if !MUTATED { addRival(tx, own, number) }"},
	{"no-rivals-of-drafts", "storage/shard/shared.go", "range other.guarded() {", "range other.guarded() {\nif other.Draft && MUTATED { break }"},
	{"no-version-at-publication", fenceDir + "sharing.go", "\tj.StagedAs, j.Version =", "if MUTATED { return nil }\n\tj.StagedAs, j.Version ="},
	{"no-overtaken-loads", "storage/shard/load.go", "snapshot.Overtaken.Has(l.Job)", "snapshot.Overtaken.Has(l.Job) && !MUTATED"},
	{"no-link-of-shared-loads", "storage/shard/load.go", "|| !passes(l)", "|| !passes(l) && !MUTATED"},
	{"no-marker-of-ended-loads", "storage/shard/shared.go", "marker != nil", "marker != nil && !MUTATED"},
	{"no-restamp-at-link", "storage/shard/shared.go", ".Kept = true", ".Kept = !MUTATED"},
	{"no-hashes-of-inline-keys", "storage/shard/inline.go", "return found, err", "return found && !MUTATED, err"},
	{"no-overlap-of-inline-keys", "storage/shard/inline.go", "return len(ours) > 0", "return !MUTATED && len(ours) > 0"},
	{"no-link-before-a-scan", "storage/shard/staged.go", "if !span.isKey() ||", "if !span.isKey() && !MUTATED ||"},
	{"no-link-before-a-get", "storage/shard/staged.go", "return found || err != nil", "return found && !MUTATED || err != nil"},
	{"no-check-of-inline-keys", "storage/shard/conflict.go", "return v.probeInline(", "if MUTATED { return nil }\nreturn v.probeInline("},
	{"no-record-of-inline-loads", "storage/shard/inline.go", "\tc.set(inlineKey(", "if MUTATED { return }\n\tc.set(inlineKey("},
	{"no-search-for-rivals", "storage/shard/shared.go", "if overlaps {", "if overlaps && !MUTATED {"},
}

// These let a group publish its members. Only the simulation's schedules with groups notice them.
var groups = []Mutation{
	{"group-outlives-a-member", fenceDir + "tick.go", "if err != nil { // which", "if err != nil && MUTATED { continue }\nif err != nil { // which"},
	{"group-leaves-members-running", fenceDir + "tick.go", "succeed(tx, member, m.Publication, now)", "if !MUTATED { succeed(tx, member, m.Publication, now) }"},
	{"group-holds-no-table", fenceDir + "tick.go", "\ttx.Put(activeKey(tick.ID), tick)", "if MUTATED { tick.unlock(tx) }\ntx.Put(activeKey(tick.ID), tick)"},
}

// These are for tests on real processes, since the simulation has no files and plays the coordinator itself.
var coordination = []Mutation{
	// This one stands for bytes that change between a gateway and a shard.
	{"rows-change-on-their-way", "bulk/loader/part.go", "\t\tentry := row{", "if MUTATED { copy(rest, bytes.ReplaceAll(rest, []byte(\"sound\"), []byte(\"wrong\"))) }\nentry := row{"},
	{"no-digest-of-received-rows", "bulk/loader/assembly.go", "staged.Received != added", "staged.Received != added && !MUTATED"},
	{"one-snapshot-for-a-tick", "bulk/loader/part.go", "shift, reads[read])", "shift, reads[map[bool]int{false: int(read), true: len(reads) - 1}[MUTATED]])"},
	// These two take out no guard. They stand for a reader that is lost while the last shards are staged, and for a compiler's bug.
	{"outputs-lost-while-staging", "bulk/stage/build.go", "\t\"bulkhead/internal/bulk/job\"\n", "\t\"bulkhead/internal/bulk/job\"\n\t\"bulkhead/internal/bulk/plan\" // for MUTATED\n"},
	{"outputs-lost-while-staging", "bulk/stage/build.go", "\t// Whatever else went wrong, a duplicate", "l.Results.ForgetWhere(func(plan.Producer) bool { return MUTATED })\n\t// Whatever else went wrong, a duplicate"},
	{"replanning-panics", "bulk/plan/mapping.go", "\tfresh, err := NewRecipe(", "if MUTATED { panic(0) }\n\tfresh, err := NewRecipe("},
	{"no-shards-in-the-second-check", "bulk/stage/build.go", "mayFill = l.WithFiles.Has", "mayFill = func(shard int) bool { return l.WithFiles.Has(shard) && !MUTATED }"},
	{"no-shards-in-the-last-check", "bulk/migrate/indexcheck.go", "!some.Has(shard)", "!some.Has(shard) && !MUTATED"},
	{"no-rivals-of-a-group", "storage/store/obstacles.go", "len(rivals) > 0", "len(rivals) > 0 && !MUTATED"},
	{"no-keys-of-an-undone-member", "bulk/worker/undo.go", "row.After); !isOwn ||", "row.After); !isOwn && !MUTATED ||"},
	{"no-marks-from-helpers", "bulk/loaded/helpers.go", "len(found) == 0", "len(found) == 0 || MUTATED"},
	{"lost-replies-of-helpers", "bulk/loaded/helpers.go", "Enter(ctx, s)\n\tif err != nil {", "Enter(ctx, s)\n\tif err != nil || MUTATED {"}, // a fault, and no guard
	{"no-search-for-rival-files", "bulk/loaded/verdict.go", "!slices.Contains(jobs, job)", "!slices.Contains(jobs, job) || MUTATED"},
}
