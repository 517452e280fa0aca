package plan

import (
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/data/lanes"
	"bulkhead/internal/data/schema"
)

// Origins says where the rows that a load adds came from.
type Origins struct {
	// Rows counts them by origin, but for inserted ones, of which each may have its own.
	Rows map[schema.Origin]int64 `cbor:",omitempty"`
	// Inserted covers those.
	Inserted schema.OriginRange `cbor:",omitzero"`
}

// Count takes the origins of some rows.
func (o *Origins) Count(origins []int64) {
	if len(origins) == 0 {
		return
	} else if least, most, _ := lanes.Bounds(origins); least == most {
		o.add(schema.Origin(least), int64(len(origins)))
		return
	}
	for _, origin := range origins {
		o.add(schema.Origin(origin), 1)
	}
}

func (o *Origins) add(origin schema.Origin, rows int64) {
	if origin.IsInserted() {
		o.Inserted = o.Inserted.Union(schema.OriginRange{First: origin, Last: origin})
		return
	} else if o.Rows == nil {
		o.Rows = map[schema.Origin]int64{}
	}
	o.Rows[origin] += rows
}

// Merge adds those of other rows.
func (o *Origins) Merge(other Origins) {
	o.Inserted = o.Inserted.Union(other.Inserted)
	for origin, rows := range other.Rows {
		o.add(origin, rows)
	}
}

// Set covers them all.
func (o Origins) Set() schema.OriginSet {
	ranges := []schema.OriginRange{o.Inserted}
	for origin := range o.Rows {
		ranges = append(ranges, schema.OriginRange{First: origin, Last: origin})
	}
	return schema.Origins(ranges...)
}

// OriginByFile reports whether every row of an import gets its file's origin. Otherwise only those do whose primary key
// AUTO_INCREMENT has made, since an origin that varies from row to row costs about two bytes.
func (r *Recipe) OriginByFile() bool {
	return !r.GivesKeys(false) || r.Options.OnDuplicate != "" && !r.Options.Dialect.Kind.IsLake() // a lake is one input
}

// Brought describes them for a ledger.
func (o Origins) Brought() loaded.Brought {
	return loaded.Brought{Counts: o.Rows, Inserted: o.Inserted, Origins: o.Set()}
}
