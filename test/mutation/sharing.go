package mutation

// These guards let several loads share a table. The simulation finds a schedule that fails for each.
var sharing = []Mutation{
	{"no-wait-for-sharers", fenceDir + "queue.go", "(!t.Shares || o.closed)", "(!t.Shares && !MUTATED || o.closed)"},
	{"no-end-of-passing", fenceDir + "queue.go", "&& waitsAnyway(other)", "&& (waitsAnyway(other) || MUTATED)"},
	{"no-bound-on-passing", fenceDir + "fence.go", "c.Bytes <= briefBytes", "(c.Bytes <= briefBytes || MUTATED)"},
	{"no-queueing-of-deletes", fenceDir + "fence.go", "&& !ticket.Removes", "&& (!ticket.Removes || MUTATED)"},
	{"no-check-for-new-waiters", fenceDir + "queue.go", "tx.Get(joinedKey, nil)", "if !MUTATED { tx.Get(joinedKey, nil) }"},
	{"no-single-removal", fenceDir + "queue.go", "(t.Removes || t.Corrects)", "(t.Removes && !MUTATED || t.Corrects)"},
	{"no-wait-for-a-removal", fenceDir + "queue.go", "|| t.Corrects)", "|| t.Corrects && !MUTATED)"},
	{"no-wait-for-a-correction", fenceDir + "queue.go", "return sharer.Corrects", "return sharer.Corrects && !MUTATED"},
	{"no-rivals-of-drafts", "storage/shard/shared.go", "range other.guarded() {", "range other.guarded() {\nif other.Draft && MUTATED { break }"},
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
	{"group-outlives-a-member", fenceDir + "group.go", "if err != nil { // which", "if err != nil && MUTATED { continue }\nif err != nil { // which"},
	{"group-mixes-keys", fenceDir + "group.go", "return other.Keys()", "return !MUTATED && other.Keys()"},
	{"group-leaves-members-running", fenceDir + "group.go", "succeed(tx, member, m.Publication, now)", "if !MUTATED { succeed(tx, member, m.Publication, now) }"},
	{"group-holds-no-table", fenceDir + "group.go", "group.lock(tx)", "if !MUTATED { group.lock(tx) }"},
}

// These are for tests on real processes, since the simulation has no files and plays the coordinator itself.
var coordination = []Mutation{
	// This takes out no guard. An import that holds its table has older versions than the writes which it should keep off.
	{"no-sharing", "bulk/imports/sharing.go", "return spec.From == nil", "return !MUTATED && spec.From == nil"},
	// Nor do these two. They stand for a reader that is lost while the last shards are staged, and for a compiler's bug.
	{"outputs-lost-while-staging", "bulk/stage/build.go", "\tif l.duplicates.total > 0 && l.IfDuplicates !=", "l.Results.ForgetWhere(func(plan.Producer) bool { return MUTATED })\n\tif l.duplicates.total > 0 && l.IfDuplicates !="},
	{"replanning-panics", "bulk/plan/mapping.go", "\tfresh, err := NewRecipe(", "if MUTATED { panic(0) }\n\tfresh, err := NewRecipe("},
	{"no-shards-in-the-second-check", "bulk/stage/build.go", "mayFill = l.WithFiles.Has", "mayFill = func(shard int) bool { return l.WithFiles.Has(shard) && !MUTATED }"},
	{"no-shards-in-the-last-check", "bulk/migrate/indexcheck.go", "!some.Has(shard)", "!some.Has(shard) && !MUTATED"},
	{"no-rivals-of-a-group", "bulk/imports/group.go", "len(l.Built.Rivals) > 0", "len(l.Built.Rivals) > 0 && !MUTATED"},
	{"no-keys-of-an-undone-member", "bulk/worker/undo.go", "if !load.Keys.Has(key)", "if !MUTATED && !load.Keys.Has(key)"},
	{"no-search-for-rival-files", "bulk/loaded/find.go", "if r != nil &&", "if r != nil && !MUTATED &&"},
}
