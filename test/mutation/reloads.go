package mutation

// test/sources shows that each of these guards keeps a night from being doubled or lost.
var reloads = []Mutation{
	{"no-types-in-a-reading", "bulk/plan/reading.go", "if definitions != nil {", "if definitions != nil && !MUTATED {"},
	{"no-overlap-of-a-copy", "bulk/loaded/inherit.go", "if !seen[m] {", "if !seen[m] && !MUTATED {"},
	{"no-doubt-of-a-renumbered-source", "bulk/loaded/judge.go", "|| j.renumbered {", "|| j.renumbered && !MUTATED {"},
	{"no-repeat-in-the-way-of-an-undo", "bulk/loaded/repeat.go", "again.First < version {", "again.First < version && !MUTATED {"},
	{"no-files-behind-a-label", "bulk/job/attach.go", "len(other) > 0 {", "len(other) > 0 && !MUTATED {"},
	{"no-record-of-generated-keys", "bulk/loaded/reader.go", "load.Generated ||", "load.Generated && !MUTATED ||"},
	{"no-filter-of-a-copy", "bulk/loaded/inherit.go", "if in.Filter != 0 {", "if in.Filter != 0 && !MUTATED {"},
	{"no-doubt-after-an-undo", "bulk/loaded/reader.go", "own.Keys != nil ||", "own.Keys != nil || MUTATED ||"},
	{"no-doubt-of-an-undone-copy", fenceDir + "lineage.go", "if undone == nil {", "if undone == nil || MUTATED {"},
	{"no-doubt-of-an-expired-commit", "bulk/lake/delta_order.go", "commits > 1", "commits > 1 && !MUTATED"},
	{"no-doubt-of-a-misread-file", "bulk/job/misread.go", "misread.Load()", "misread.Load() && !MUTATED"},
	{"no-doubt-of-a-lakes-order", "bulk/build/draft.go", "other != r.kept", "other != r.kept && !MUTATED"},
	{"no-doubt-of-a-compaction", "bulk/lake/lake.go", "!mayBeRewritten", "!mayBeRewritten || MUTATED"},
	{"no-doubt-of-a-number-in-set", "bulk/convert/doubts.go", "errors.Is(err, errTwoNumbers)", "errors.Is(err, errTwoNumbers) && !MUTATED"},
	{"no-doubt-of-a-date-in-set", "bulk/convert/respell.go", "errors.Is(err, errTwoDates)", "errors.Is(err, errTwoDates) && !MUTATED"},
	{"no-reason-for-a-missing-column", "bulk/lake/column.go", "len(strays) > 0:", "len(strays) > 0 && !MUTATED:"},
	{"no-doubt-of-two-spellings", "bulk/convert/respell.go", "other != spelt {", "other != spelt && !MUTATED {"},
	{"no-doubt-of-two-shapes", "bulk/format/shape.go", "hasOtherColumns(tied) {", "hasOtherColumns(tied) && !MUTATED {"},
}
