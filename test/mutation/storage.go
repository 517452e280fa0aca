package mutation

// The simulation finds a schedule that fails for each of these, except the validation of locking reads.
var storage = []Mutation{
	{"no-prewrite-age-check", "storage/shard/transaction.go", "p.Txn.Start < s.header.Safe", "p.Txn.Start < s.header.Safe && !MUTATED"},
	{"no-staged-key-refusal", "storage/shard/transaction.go", "refused || err != nil", "refused && !MUTATED || err != nil"},
	{"no-write-conflict-check", "storage/shard/transaction.go", "!snapshot.Sees(newest)", "!snapshot.Sees(newest) && !MUTATED"},
	{"no-vacancy-check", "storage/shard/transaction.go", "p.Vacant && live", "p.Vacant && live && !MUTATED"},
	{"no-lock-exclusion", "storage/shard/transaction.go", "len(inTheWay) > 0", "len(inTheWay) > 0 && !MUTATED"},
	{"no-first-decision-stands", "storage/shard/transaction.go", "if err != nil || outcome.Decided", "if err != nil || outcome.Decided && !MUTATED"},
	{"no-commit-needs-locks", "storage/shard/transaction.go", "case d.Commit != 0", "case d.Commit != 0 && !MUTATED"},
	{"no-forgotten-commit-check", "storage/shard/transaction.go", "d.Start < s.header.Safe", "d.Start < s.header.Safe && !MUTATED"},
	{"no-newest-load-kept-back", "storage/shard/merge.go", "v < newest", "v < newest || v < o.clean && MUTATED"},
	{"no-link-before-read", "storage/shard/load.go", "l.Version <= snapshot.LastLoad", "l.Version <= snapshot.LastLoad && !MUTATED"},
	{"no-load-epoch-check", "storage/shard/load.go", "if stale {", "if stale && !MUTATED {"},
	{"no-first-prepare-stands", "storage/shard/load.go", "first.Load.Version == load.Version:", "first.Load.Version == load.Version && (stale || MUTATED):\ncase first.Load.Version == load.Version:"},
	{"no-sync-before-link", "storage/shard/load.go", "if err := m.Sync();", "if MUTATED {} else if err := m.Sync();"},
	{"no-read-validation", "storage/shard/validate.go", "!matters && err == nil", "!matters && err == nil || MUTATED"},
	{"no-first-snapshot-stands", "storage/txn/buffer.go", "m.readAt = earlier.readAt", "if !MUTATED { m.readAt = earlier.readAt }"},
	{"no-entry-owner-check", "storage/txn/buffer.go", "len(m.Releases) > 0 &&", "len(m.Releases) > 0 && !MUTATED &&"},
	{"no-replaced-replica-check", "storage/shard/command.go", "h.source.replaced", "h.source.replaced && !MUTATED"},
	{"no-read-age-check", "storage/shard/read.go", "oldest); err != nil", "oldest); err != nil && !MUTATED"},
	{"no-table-age-check", "storage/shard/transaction.go", "refusal != nil", "refusal != nil && !MUTATED"},
	{"no-lock-check", "storage/shard/read.go", "len(locks) > 0", "len(locks) > 0 && !MUTATED"},
	{"no-conflict-check", "storage/shard/conflict.go", "!f.Deletes && err == nil", "!f.Deletes && err == nil && !MUTATED"},
	{"no-wait-for-contenders", "storage/store/resolver/resolver.go", "err = r.awaitLocks(ctx, 0, contenders)", "if !MUTATED { err = r.awaitLocks(ctx, 0, contenders) }"},
	{"no-sweep-before-forget", "storage/store/resolver/collect.go", "if err := r.Peers.Sweep(", "if MUTATED {} else if err := r.Peers.Sweep("},
	{"no-commit-generation-check", "storage/txn/protocol.go", "is.Generation != was.Generation", "is.Generation != was.Generation && !MUTATED"},
	{"no-commit-removal-check", "storage/txn/protocol.go", "is.Removing != nil &&", "!MUTATED && is.Removing != nil &&"},
	{"no-draft-kept", "storage/shard/load.go", "winner.Load.follow(&first.Load)", "if winner.Load.follow(&first.Load); MUTATED { winner.Load.Drafted = nil }"},
}

var visibility = []Mutation{
	{"no-load-version-check", "data/mvcc/timestamp.go", "version <= s.LastLoad", "version <= s.LastLoad || MUTATED"},
}

var replica = []Mutation{
	{"trust-restarted-disk", "storage/replica/survey.go", "\n\tg.verdict = verdict", `
	g.verdict = verdict
	if id := g.log.Config.On(survey.Self); id != 0 && MUTATED {
		g.verdict, g.trusted = membership.Verdict{Outcome: membership.Follow, ID: id, Config: g.log.Config}, true
	}`},
}
