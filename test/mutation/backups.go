package mutation

// A scripted test beside each shows what it stops.
var backups = []Mutation{
	{"no-committing", fenceDir + "fence.go", "if job.Committing {", "if job.Committing && !MUTATED {"},
	{"any-backup-becomes-the-base", "cluster/catalog/past/base.go", "follows == other.Token", "follows == other.Token || MUTATED"},
	{"forget-a-renewed-entry", fenceDir + "undrop.go", "!= entry.Revision {", "!= entry.Revision && !MUTATED {"},
	{"no-check-of-a-chain", "bulk/backup/inventory.go", "listing == c.Listing", "listing == c.Listing || MUTATED"},
	{"no-missing-file-of-an-export", "bulk/source/exports.go", "if listed == nil {", "if listed == nil || MUTATED {"},
	{"no-invalid-value-in-an-export", "bulk/export/values.go", "== invalid", "== invalid && !MUTATED"},
	{"no-later-job-in-the-way-of-an-undo", "bulk/worker/undo.go", "writer != 0", "writer != 0 && !MUTATED"},
	{"no-later-job-in-the-way-of-an-undo", "bulk/worker/undo.go", "else if again {", "else if again && !MUTATED {"},
	{"no-write-in-the-way-of-an-undo", "bulk/worker/undo.go", "same || err != nil", "same || err != nil || MUTATED"},
	{"no-constraint-in-the-way-of-an-undo", "bulk/plan/undo.go", `added != ""`, `added != "" && !MUTATED`},
	{"no-undo-behind-a-restored-label", "bulk/snapshot/backup.go", "state.CheckAttach(job) != nil", "state.CheckAttach(job) != nil && !MUTATED"},
}
