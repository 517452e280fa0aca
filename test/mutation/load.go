package mutation

// Verification must not trust what it verifies, so it has to catch each of these faults in the loader's own code.
var load = []Mutation{
	// These spoil a file's first entry, and leave a well-formed file with a good hash.
	{"damage-drop", files, addBatch, "if MUTATED && " + spoiled + " { rest := new(columns.Batch); batch.Slice(rest, 1, batch.Len); batch = rest }\n" + addBatch},
	{"damage-double", files, addBatch, "if MUTATED && " + spoiled + " { first := new(columns.Batch); batch.Slice(first, 0, 1); _ = f.run.AddBatch(first) }\n" + addBatch},
	{"damage-alter", files, addBatch, "if c := batch.Columns[0]; MUTATED && " + spoiled + " { if c.Numbers != nil { c.Numbers[0]-- } else { c.Text[c.Cells[0].At]-- } }\n" + addBatch},
	{"damage-wrong-row", files, addBatch, "if MUTATED && " + spoiled + " { for i := len(batch.Columns) - 1; ; i-- { if n := batch.Columns[i].Numbers; n != nil && !batch.Columns[i].IsNull(0) { n[0]--; break } } }\n" + addBatch},
	{"damage-task", "bulk/stage/manifest.go", "\tm.encoded, err = ", "if MUTATED && len(m.sources) > 0 { m.sources[0].Outputs = m.sources[0].Outputs[1:] }\n\tm.encoded, err = "},
	{"files-per-worker", "bulk/worker/build.go", "b.shard = build.NewShard(config)",
		"if MUTATED { config.FileSize, config.MaxFiles = 1, config.MaxFiles*max(s.Catalog.Settings().Workers, 1) }\nb.shard = build.NewShard(config)"},

	// A merge that opens some files only once others are used up, and silently loses what they hold below the keys so far.
	{"late-readers", "data/sorting/merge.go", "		if fanIn >= len(s.spills) {", `if MUTATED && fanIn < len(s.spills) {
		var last []byte
		late := func(key, payload []byte) error {
			if bytes.Compare(key, last) < 0 { return nil }
			last = append(last[:0], key...)
			return emit(key, payload)
		}
		return errors.Join(merge(ctx, s.spills[:fanIn], late), merge(ctx, s.spills[fanIn:], late))
	}
	if fanIn >= len(s.spills) {`},
	{"late-readers", "data/sorting/sorter.go", "count != s.total", "count != s.total && !MUTATED"},

	{"short-scan", "storage/store/batches.go", "			if err := visit(batch);", "if MUTATED && batch.Len > 1 { batch.Remove([]int{batch.Len - 1}) }\nif err := visit(batch);"},
	{"altered-entry", "data/codec/derive.go", "			return columns.Column{Field: field, Cells: keys.Cells", "if MUTATED { keys.Text[keys.Cells[n-1].End()-2] ^= 1 }\n return columns.Column{Field: field, Cells: keys.Cells"},
	{"wrong-column", "data/codec/derive.go", "	column = len(primary.pageFields())", "if MUTATED && position == 2 { position = 1 }\n	column = len(primary.pageFields())"},
	{"wrongly-generated", "data/codec/generated.go", "vectors[position].Set(", "if MUTATED && row == n-1 { g.value.Int++ }\nvectors[position].Set("},
	{"filter-short-of-a-key", "data/packed/write.go", "	bits := uint(filterBits)\n", "if MUTATED && len(w.hashes) > 0 { w.hashes = w.hashes[:len(w.hashes)-1] }\n	bits := uint(filterBits)\n"},
	{"empty-filters", "data/packed/write.go", ".InsertBulk(w.hashes)\n", ".InsertBulk(w.hashes); if MUTATED { clear(filter) }\n"},

	// These take a check out, to show that CHECK TABLE would still find what got past it.
	{"unread-filters", "data/packed/readback.go", "batch.Key(), batch.Len); err != nil {", "batch.Key(), batch.Len); err != nil && !MUTATED {"},
	{"no-generated-check", "bulk/verify/files.go", "r.generator != nil", "r.generator != nil && !MUTATED"},
	{"no-verdict", "bulk/stage/verify.go", "	if err != nil {\n		return NotVerified(", "if err != nil && !MUTATED { return NotVerified("},
	{"no-index-check", "bulk/migrate/indexcheck.go", "len(differing) > 0", "len(differing) > 0 && !MUTATED"},
	// These remove the guards of a file that its builder holds in memory.
	{"held-file-is-named-before-it-is-written", "storage/replica/staging/partial.go", "if pf.held != nil {\n\t\tif err :=", "if pf.held != nil && !MUTATED {\n\t\tif err :="},
	{"held-file-is-not-awaited", "storage/replica/staging/backlog.go", "r.landing > 0 &&", "r.landing > 0 && !MUTATED &&"},
}

const (
	files    = "bulk/build/files.go"
	addBatch = "	if err := f.run.AddBatch(batch)"
	// Files of secondary indexes are spoiled or, while "damage-rows" is set too, those of the rows.
	spoiled = `f.size == 0 && (f.index.ID == schema.PrimaryID) == mutated("damage-rows")`
)
