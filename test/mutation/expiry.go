package mutation

// Each of these has a job take, count or double the wrong rows: see test/expiry.
var expiry = []Mutation{
	{"bounds-prove-anything", "bulk/encode/removal.go", "&& s.allMatch(&corners)", "&& (s.allMatch(&corners) || MUTATED)"},
	{"heads-count-one-more", "data/packed/headcount.go", "if c.total += entries;", "if MUTATED { entries++ }\nif c.total += entries;"},
	{"no-check-of-old-retirements", "bulk/worker/checkretired.go", "if len(old) == 0 {", "if len(old) == 0 || MUTATED {"},
	{"no-look-for-moved-rows", "bulk/worker/linedup.go", "if row.FirstKey != nil {", "if row.FirstKey != nil && !MUTATED {"},
	{"no-holes-beside-the-witness", "bulk/worker/retire.go", "if goes {\n\t\t\treturn nil", "if goes || MUTATED && codec.ShardOf(scan.Lo) != plan.WitnessShard {\n\t\t\treturn nil"},
}
