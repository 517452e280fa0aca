package lineup

import (
	"slices"

	"bulkhead/internal/data/schema"
)

// Sought are the origins of the kept rows that some relations are about.
type Sought struct {
	// Keyless are those of the relations that may pair rows of which neither has moved, and Keyed those of the others.
	Keyed, Keyless schema.OriginSet `cbor:",omitempty"`
}

func lacksKeys(r Relation) bool { return r.By == Always && !r.OnlyMoved }

func hasKeys(r Relation) bool { return !lacksKeys(r) }

// SoughtBy returns those of some relations.
func SoughtBy(relations []Relation) Sought {
	return Sought{
		Keyed:   Union(slices.DeleteFunc(slices.Clone(relations), lacksKeys), Kept),
		Keyless: Union(slices.DeleteFunc(slices.Clone(relations), hasKeys), Kept),
	}
}

// Equal reports whether a Glimpse at either would be the same.
func (s Sought) Equal(o Sought) bool {
	return slices.Equal(s.Keyed, o.Keyed) && slices.Equal(s.Keyless, o.Keyless)
}

// Glimpse is what some shards can tell of the Sought rows without a look at each. It counts shards.
type Glimpse struct {
	// Of all Shards that have answered, some keep a Keyed row, and some a Keyless one.
	Shards, Keyed, Keyless int
	// Unmoved are those on which all Keyed rows, and all added ones, are known to have their first keys.
	Unmoved int
}

// Merge adds other shards.
func (g *Glimpse) Merge(o Glimpse) {
	*g = Glimpse{g.Shards + o.Shards, g.Keyed + o.Keyed, g.Keyless + o.Keyless, g.Unmoved + o.Unmoved}
}

// Open leaves out the relations of which no shard keeps a row, and those for which the primary key decides.
// It leaves out none unless all of the table's shards have answered.
func (g Glimpse) Open(relations []Relation, shards int) []Relation {
	return slices.DeleteFunc(slices.Clone(relations), func(r Relation) bool {
		if g.Shards != shards {
			return false
		} else if lacksKeys(r) {
			return g.Keyless == 0
		}
		return g.Keyed == 0 || g.Unmoved == shards
	})
}
