package mutation

// test/feeds names a test that fails for each.
var feeds = []Mutation{
	{"feed-reuses-names", "bulk/feed/write.go", "return export.Try{", "if MUTATED { return export.Try{} }\nreturn export.Try{"},
	{"feed-replaces-a-marker", "bulk/source/exports.go", "err = place.Create(ctx, SuccessMarker, spellExportList(sizes))",
		"if MUTATED { return WriteExportList(ctx, place, sizes) }\nerr = place.Create(ctx, SuccessMarker, spellExportList(sizes))"},
	{"feed-holds-no-past", "bulk/feed/progress.go", `if p.Failure != "" {`, `if p.Failure != "" || MUTATED {`},
	{"feed-holds-no-rewritten-table", "cluster/catalog/past/feeds.go", "if slices.Contains(pin.Tables, old) {", "if slices.Contains(pin.Tables, old) && !MUTATED {"},
	{"feed-passes-a-new-key", "bulk/feed/route.go", "!netchange.SameKey(was, turn.Table)", "!netchange.SameKey(was, turn.Table) && !MUTATED"},
	{"feed-passes-a-rename", "cluster/catalog/past/feeds.go", "!order.NameOf(next).Overlaps(name)", "!order.NameOf(next).Overlaps(name) && !MUTATED"},
	{"feed-misses-migrations", "bulk/feed/route.go", "!netchange.ReadAlike(l.from, l.table)", "!netchange.ReadAlike(l.from, l.table) && !MUTATED"},
	{"feed-misses-loads", "storage/store/netchanges.go", "!= since.Snapshot.LastLoad {", "!= since.Snapshot.LastLoad && !MUTATED {"},
	{"feed-shares-a-folder", "bulk/feed/folder.go", "!own && source.IsExported(name)", "!own && source.IsExported(name) && !MUTATED"},
	{"feed-sweeps-its-draft", "bulk/feed/folder.go", "r.saved.Draft != nil {", "r.saved.Draft != nil && !MUTATED {"},
}
