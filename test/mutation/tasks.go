package mutation

// test/virtual names a test that fails for each.
var tasks = []Mutation{
	{"task-commits-without-its-lock", "sql/session/locks.go", "maps.Copy(tokens, s.Task.Locks)", "if !MUTATED { maps.Copy(tokens, s.Task.Locks) }"},
	{"task-leaves-its-jobs", fenceDir + "tasks.go", "listed.Access.Task.ID != task", "listed.Access.Task.ID != task || MUTATED"},
	{"task-is-restored-running", "cluster/catalog/tasks/backup.go", "t.Paused, t.Restored = true, true", "t.Paused, t.Restored = !MUTATED, true"},
	{"event-needs-no-privilege", "sql/admin/events.go", "return call.Require(statement.Name{Database: run.Task.Database}, sql.PrivilegeType_Event)",
		"if MUTATED { return nil }\nreturn call.Require(statement.Name{Database: run.Task.Database}, sql.PrivilegeType_Event)"},
	{"event-drops-backups-unfenced", "bulk/backup/drop.go", "&& e.Decide != nil", "&& e.Decide != nil && !MUTATED"},
	{"event-leaves-a-drop-unfinished", "bulk/events/runner.go", "|| !isDecided", "|| !isDecided || MUTATED"},
	{"event-controls-a-job-late", "sql/admin/jobs.go", "return control(call.UnderLocks(), id)", "if MUTATED { return control(call, id) }\nreturn control(call.UnderLocks(), id)"},
	{"event-drains-late", "sql/admin/cluster.go", "return change(call.UnderLocks(), name)", "if MUTATED { return change(call, name) }\nreturn change(call.UnderLocks(), name)"},
	{"event-retries-late", "bulk/pipeline/statements.go", "isKnown := false", "isKnown := false\nif MUTATED { locks = nil }"},
	{"event-runs-what-it-overran", "bulk/events/runner.go", "case !due.After(p.Last.Ended):", "case !due.After(p.Last.Ended) && !MUTATED:"},
}
