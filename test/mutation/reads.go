package mutation

// Each of these gives clients a stale or a wrong answer, which test/promises must notice under -without.
var reads = []Mutation{
	{"no-second-barrier", "storage/store/barrier.go", "known.since >= n.lastChange",
		"known.since >= n.lastChange || known.since != 0 && MUTATED"},
	{"no-news-of-commits", "cluster/catalog/metarpc/slots.go", "at > request.Known", "at > request.Known && !MUTATED"},
	{"no-raise-for-a-chosen-id", "cluster/catalog/ids.go", "id < known.next", "(id < known.next || MUTATED)"},
	{"no-check-of-removed-rows", "storage/shard/deletions.go", "if !touched || err != nil {", "if !touched || err != nil || MUTATED {"},
	{"count-of-hidden-keys", "data/packed/count.go", "if loserIsLive {", "if loserIsLive && !MUTATED {"},
	{"deletions-by-piece", "bulk/format/lake.go", "\tkept := 0", "if MUTATED { d.before = 0 }\n\tkept := 0"},
	{"stale-delta-log", "bulk/lake/delta.go", "\tp := &replay{",
		"if MUTATED && len(log.commits) > 1 { log.commits = log.commits[:len(log.commits)-1] }\n\tp := &replay{"},
}

// These let a leader answer a read without asking its followers, or a relay without asking the leader. Each gives old rows in test/virtual.
var leads = []Mutation{
	{"no-announcement-of-a-lead", "storage/replica/tenure.go", "g.announced == g.lead() ||", "MUTATED || g.announced == g.lead() ||"},
	{"no-news-of-leads", "cluster/meta/oracle.go", "request.Leads ||", "request.Leads && !MUTATED ||"},
	{"no-barrier-after-a-lead", "storage/store/barrier.go", "known.ledSince >= min(", "known.ledSince != 0 && MUTATED || known.ledSince >= min("},
	{"one-answer-for-a-relays-reads", "storage/store/remote/hot.go", "\t\tanswers[i] = Answers{", "if MUTATED { all.Items[i] = all.Items[0] }\n\t\tanswers[i] = Answers{"},
}

// These keep a connection from reading by a plan that no longer holds.
var points = []Mutation{
	{"point-outlives-its-table", "sql/gateway/point.go", "p.defined != view.Defined", "p.defined != view.Defined && !MUTATED"},
	{"point-outlives-its-grant", "sql/gateway/point.go", "p.accounts != g.admin.AccountsVersion()", "p.accounts != g.admin.AccountsVersion() && !MUTATED"},
	{"point-outlives-its-settings", "sql/gateway/connection.go", "if !stmt.keepsSettings() {", "if !stmt.keepsSettings() && !MUTATED {"},
}
