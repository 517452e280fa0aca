package mutation

// A scripted test beside each shows what it stops.
var backups = []Mutation{
	{"no-committing", fenceDir + "fence.go", "if job.Committing {", "if job.Committing && !MUTATED {"},
	{"any-backup-becomes-the-base", fenceDir + "base.go", "follows == other.Token", "follows == other.Token || MUTATED"},
	{"forget-a-renewed-entry", fenceDir + "past.go", "!= entry.Revision {", "!= entry.Revision && !MUTATED {"},
}
