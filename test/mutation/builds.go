package mutation

// These guards let loads and writers go on beside an index build. The simulation finds a schedule that fails for each.
var builds = []Mutation{
	{"no-turn-for-a-step", fenceDir + "build.go", "if step.Kind != Slice {", "if step.Kind != Slice && !MUTATED {"},
	{"no-turn-to-publish-an-index", fenceDir + "build.go", "err != nil || !job.AdmitsLoads", "err != nil || !job.AdmitsLoads || MUTATED"},
	{"no-turn-to-publish-an-index", fenceDir + "fence.go", "job.step(tx), now) != nil", "job.step(tx), now) != nil && !MUTATED"},
	{"no-pause-check", fenceDir + "fence.go", "if job.Paused {", "if job.Paused && !MUTATED {"},
	{"no-committed-slice-outcome", fenceDir + "fence.go", "job.Build.Committed == version", "job.Build.Committed == version && !MUTATED"},
	{"no-wait-to-abandon-an-index", fenceDir + "fence.go", "&& !loading", "&& (MUTATED || !loading)"},
	{"no-index-kept-for-its-build", fenceDir + "fence.go", "!tx.Get(reservationKey(table.ID), nil)", "(MUTATED || !tx.Get(reservationKey(table.ID), nil))"},
	{"no-removal-owner-check", fenceDir + "fence.go", "table.Removing.Job == j.ID", "(table.Removing.Job == j.ID || MUTATED)"},
	{"no-slice-holds-safe-point", fenceDir + "job.go", "j.Build.Step != Step{}", "j.Build.Step != Step{} && !MUTATED"},
	{"no-series-of-slices", "storage/shard/load.go", "!id.Version.IsLoad()}", "!id.Version.IsLoad() && !MUTATED}"},
	{"no-recent-slice-kept-back", "storage/shard/merge.go", "!v.IsLoad() && v < o.clean", "!v.IsLoad() && (v < o.clean || MUTATED)"},
}

// These keep rows from slipping past a constraint that is being added. test/fence shows that each is needed.
var constraints = []Mutation{
	{"no-unproven-write-check", "sql/table/unproven.go", "if t.Unproven == nil {", "if t.Unproven == nil || MUTATED {"},
	{"no-unproven-load-check", "bulk/worker/unproven.go", "if claimed.Unproven == nil {", "if claimed.Unproven == nil || MUTATED {"},
	{"no-tests-of-rows", "bulk/worker/check.go", "test.look(rows); err != nil {", "func() error { if MUTATED { return nil }; return test.look(rows) }(); err != nil {"},
}

// These guards back up others, or need a rare order of steps. A scripted test beside each shows what it stops.
var scripted = []Mutation{
	{"no-wait-for-readable-revisions", "cluster/meta/feed.go", "got.Header.Revision >= revision", "got.Header.Revision >= revision || MUTATED"},
	{"no-time-with-the-mark", "cluster/meta/marks.go", "t.oracle.moments.note(mvcc.At(t.feed.schemaAt.Load(), 0), true)",
		"if !MUTATED { t.oracle.moments.note(mvcc.At(t.feed.schemaAt.Load(), 0), true) }"},
	{"no-gap-among-merged-moments", "cluster/meta/moments.go", "record.Gap(micros); until != 0", "record.Gap(micros); until != 0 && !MUTATED"},
	{"union-of-a-worn-run", "storage/shard/unions.go", "return run.Erased > 0", "return run.Erased > 0 && !MUTATED"},
	{"union-covers-a-worn-run", "data/packed/union.go", "&& m.Erased == 0", "&& (m.Erased == 0 || MUTATED)"},
	{"no-check-of-lockers", "storage/txn/jobs.go", "lastLocked <= since", "lastLocked <= since || MUTATED"},
	{"no-closing", "storage/txn/jobs.go", "len(is.Closing) > 0", "len(is.Closing) > 0 && !MUTATED"},
	{"no-check-for-new-sharers", fenceDir + "sharing.go", "{ return sharersBy(tx.Scan,", "{ if MUTATED { return peekSharers(tx, table) }; return sharersBy(tx.Scan,"},
	{"no-check-for-new-sharers", fenceDir + "sharing.go", "for _, entry := range tx.Scan(", "scan := tx.Scan\nif MUTATED { scan = tx.Peek }\nfor _, entry := range scan("},
	{"no-last-check-of-files", "bulk/stage/publish.go", "!c.stagedOnDisk {", "!c.stagedOnDisk || MUTATED {"},
	{"no-seats-for-those-ahead", "cluster/catalog/order/seats.go", "if s := q.Seating(t); s.Ahead", "if s := q.Seating(t); MUTATED && s.Taken < seats { return nil } else if s.Ahead"},
	{"no-order-of-tickets", fenceDir + "queue.go", "	stored, last := takenIDs(tx)\n	tx.Put(", "if MUTATED && !tx.HasWritten(lastJobKey) { return order.Number(tx.Revision(), 0) }\n	stored, last := takenIDs(tx)\n	tx.Put("},
	{"no-check-for-a-granted-turn", fenceDir + "queue.go", "tx.Get(grantedKey, nil)", "if !MUTATED { tx.Get(grantedKey, nil) }"},
	{"no-place-for-a-paused-build", fenceDir + "build.go", "	if j.Claimed {", "	if j.Claimed || MUTATED {"},
	{"no-leaving-for-a-waiter", fenceDir + "rivals.go", "queue.MustLeave(ticket) ||", "queue.MustLeave(ticket) && !MUTATED ||"},
	{"no-restart-after-a-rival", fenceDir + "rivals.go", "if job.HasReadRows()", "if !MUTATED && job.HasReadRows()"},
	{"no-wait-for-a-truncate", waits, "waiter.Role == Drop ||", "waiter.Role == Drop && !MUTATED ||"},
	{"no-wait-for-publication", "cluster/catalog/past/oldest.go", "version <= t.LastLoad", "(version <= t.LastLoad || MUTATED)"},
	{"no-end-of-passing", waits, "&& !hasPassed", "&& (!hasPassed || MUTATED)"},
	{"no-bound-on-passing", fenceDir + "fence.go", "c.Bytes <= briefBytes", "(c.Bytes <= briefBytes || MUTATED)"},
	{"no-draining-of-sharers", fenceDir + "fence.go", "wait(tx, drain, job.Finished)", "if !MUTATED { wait(tx, drain, job.Finished) }"},
	// This takes out no guard. An import that holds its table has older versions than the writes which it should keep off.
	{"no-sharing", fenceDir + "queue.go", "return j.Parent == 0 &&", "return !MUTATED && j.Parent == 0 &&"},
	{"no-hidden-names", "cluster/catalog/tables/names.go", "if strings.HasSuffix(", "if !MUTATED && strings.HasSuffix("},
	{"tally-of-overlapping-heads", "storage/shard/tally.go", "if overlaps ||", "if overlaps && !MUTATED ||"},
	{"tally-of-unseen-heads", "storage/shard/tally.go", "Sees(run.Version())", "Sees(run.Version()) && !MUTATED"},
	{"no-tally-between-runs", "storage/shard/tally.go", "c.spans = append(", "if MUTATED { uncounted = nil }; c.spans = append("},
	{"no-conflict-with-a-new-version", fenceDir + "sharing.go", "if j.SharesTable() {", "if j.SharesTable() && !MUTATED {"},
	{"no-conflict-with-a-slice", fenceDir + "sharing.go", "&builder) {", "&builder) && !MUTATED {"},
	{"no-late-step-check", fenceDir + "build.go", "job.Version != after", "job.Version != after && !MUTATED"},
	{"no-late-slice-check", fenceDir + "build.go", "j.Stages(version)", "(j.Stages(version) || MUTATED)"},
	{"no-generation-for-the-check", fenceDir + "build.go", "if step.Kind == Check {", "if step.Kind == Check && !MUTATED {"},
	{"no-unfinished-value-check", "storage/shard/transaction.go", "p.takesUnfinishedValue(&m)", "p.takesUnfinishedValue(&m) && !MUTATED"},
	{"no-publication-order", fenceDir + "fence.go", "job.Version <= table.LastLoad", "job.Version <= table.LastLoad && !MUTATED"},
	{"no-order-of-prepares", "storage/shard/load.go", "ended.Version >= id.Version", "(ended.Version == id.Version || ended.Version > id.Version && !MUTATED)"},
}
