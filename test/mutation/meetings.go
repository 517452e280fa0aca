package mutation

// test/virtual plays every pair of loads with these. The first three are rules of waiting, without which a job may fail
// but no index is wrong. The shard's checks that the others take out are part of the reason.
var meetings = []Mutation{
	{"loads-follow-no-load", waits, "case other.Role.IsLoad():", "case other.Role.IsLoad() && MUTATED:\nreturn false\ncase other.Role.IsLoad():"},
	{"passed-jobs-go-on", waits, "case t.wasPassedBy(other):", "case t.wasPassedBy(other) && !MUTATED:"},
	{"imports-see-no-removals", fenceDir + "rivals.go", "range met.Removals {", "range met.Removals {\nif MUTATED { break }"},
	{"no-rivals-by-deletions", "storage/shard/shared.go", "!theirs.deletesRows())", "!theirs.deletesRows() || MUTATED)"},
	{"no-rivals-of-a-retirement", "storage/shard/shared.go", "retires || err != nil {", "retires && !MUTATED || err != nil {"},
	{"no-check-of-retired-rows", "storage/shard/deletions.go", "&& retired.HasRow(iter.Key())", "&& retired.HasRow(iter.Key()) && !MUTATED"},
}
