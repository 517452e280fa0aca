package loaded

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// In a table with a key, a file from before 0.9 is known only by its ends, which another order changes. But skip_loaded
// reads a file with a loaded one's name and size anyway, and so can look for that one's ends anywhere in it.

// Namesakes has, by URL, the marks of the loaded files with the names of some others.
type Namesakes map[string][]mark

// NamesakesOf leaves out those that were undone.
func (l Ledger) NamesakesOf(ctx context.Context, files []source.Object) (Namesakes, error) {
	marks, err := l.lookUp(ctx, len(files), func(i int) []Digest { return []Digest{byName(files[i])} })
	namesakes := Namesakes{}
	for i, file := range files {
		namesakes[file.URL] = slices.DeleteFunc(standing(marks[i]), func(m mark) bool {
			return len(m.Sample.First) == 0 || m.Holding.Origins == schema.OriginRange{}
		})
	}
	return namesakes, unlessGone(err)
}

func endsOf(s content.Sample) []uint32 { return slices.Concat(s.First, s.Last) }

// Ends returns the hashes of their first and last rows, in rising order.
func (n Namesakes) Ends() map[string][]uint32 {
	ends := map[string][]uint32{}
	for url, marks := range n {
		for _, m := range marks {
			ends[url] = append(ends[url], endsOf(m.Sample)...)
		}
		slices.Sort(ends[url])
	}
	return ends
}

// RefuseEdition takes a file in which the Ends were sought. A few may match by chance, so it asks for all of one namesake's.
// A namesake with the file's own ends is left to the Verdict, which meets it too and knows the cause.
func (n Namesakes) RefuseEdition(into *schema.Table, url string, file content.File) error {
	for _, m := range n[url] {
		lacks := func(row uint32) bool { return !slices.Contains(file.Found, row) }
		if !slices.Equal(endsOf(m.Sample), endsOf(file.Sample)) && !slices.ContainsFunc(endsOf(m.Sample), lacks) {
			return fault.New(fault.BadInput, "%s", Verdict{}.explain(Doubt{Cause: otherEdition, What: url, Job: m.Holding.Since.Job}, into))
		}
	}
	return nil
}
