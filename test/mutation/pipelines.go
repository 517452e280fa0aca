package mutation

// test/pipelines names a test that fails for each.
var pipelines = []Mutation{
	{"pipeline-gets-no-receipt", fenceDir + "receipt.go", "job.State == Succeeded", "job.State == Succeeded && !MUTATED"},
	{"pipeline-asks-only-the-rows", "bulk/pipeline/attempt.go", "= !a.Forced,", "= !a.Forced && !MUTATED,"},
	{"pipeline-loads-what-was-undone", "bulk/loaded/verdict.go", "|| j.Once &&", "|| j.Once && !MUTATED &&"},
	{"pipeline-loads-a-changed-file", "bulk/pipeline/file.go", "return f.wasLoaded() && !f.Forced", "return f.wasLoaded() && !f.Forced && !MUTATED"},
	{"pipeline-blames-a-file", "bulk/pipeline/attempt.go", "isFinal := ", "isFinal := MUTATED || "},
	{"pipeline-forgets-contents", "bulk/pipeline/contents.go", "if in.Once {", "if in.Once && !MUTATED {"},
	{"pipeline-forgets-listed-files", "bulk/imports/piped.go", "Listed: isListed,", "Listed: isListed && !MUTATED,"},
	{"pipeline-passes-a-shared-key", "bulk/pipeline/turns.go", "&& holder != t", "&& holder != t && !MUTATED"},
	{"pipeline-passes-a-setback", "bulk/pipeline/turns.go", "; !isSettled &&", "; !isSettled && !MUTATED &&"},
	{"pipeline-ends-a-round-early", "bulk/pipeline/line.go", "return !p.hasCaughtUp(", "return !MUTATED && !p.hasCaughtUp("},
	{"pipeline-passes-a-freed-value", "bulk/imports/piped.go", "mayFree := ", "mayFree := !MUTATED && "},
	{"pipeline-forgets-runs", "bulk/pipeline/editions.go", "if len(runs) == 0 {", "if len(runs) == 0 || MUTATED {"},
	{"pipeline-surveys-once", fenceDir + "fence.go", "&& !job.isPiped() {", "&& !job.isPiped() && !MUTATED {"},
	{"undo-takes-a-yielded-key", fenceDir + "yields.go", "if job.Overwrites &&", "if job.Overwrites && !MUTATED &&"},
	{"pipeline-keeps-no-ticket", "bulk/pipeline/passed.go", "if f.Retried && (", "if f.Retried && (MUTATED || "},
}
