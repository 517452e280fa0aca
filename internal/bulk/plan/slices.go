package plan

import (
	"slices"

	"bulkhead/internal/data/mvcc"
)

// KeyRange is the primary keys from Lo up to Hi, without their prefix. An empty bound is open.
type KeyRange struct{ Lo, Hi []byte }

// Ranges is how many ranges of primary keys an index build has cut its table into.
func (p *Plan) Ranges() int { return len(p.Bounds) + 1 }

// Slice returns the plan that reads an index build's ranges from one up to another, at a version.
func (p *Plan) Slice(from, until int, version mvcc.Timestamp) *Plan {
	slice := *p
	slice.Input.Kind = ScanIndexed{Keys: keysBetween(p.Bounds, from, until), Version: version}
	return &slice
}

// IsSlice reports whether the recipe is that of a step of an index build.
func (r *Recipe) IsSlice() bool {
	_, is := r.Input.Kind.(ScanIndexed)
	return is
}

func keysBetween(bounds [][]byte, from, until int) KeyRange {
	edges := slices.Concat([][]byte{nil}, bounds, [][]byte{nil})
	return KeyRange{edges[from], edges[until]}
}

// Search returns the plan that reads the whole table to find out why an index build cannot succeed.
func (p *Plan) Search(version mvcc.Timestamp) *Plan {
	search := *p
	search.Input.Kind = ScanIndexed{Version: version, Recounts: true}
	return &search
}
