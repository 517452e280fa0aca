package loaded

import "context"

// Gap says that a table may hold files of which it has no mark, as after a dump's restore or an accepted loss.
// The zero Gap says that it holds none.
type Gap struct {
	// UnknownUntil is when the last of them can have been loaded, in nanoseconds since 1970.
	UnknownUntil int64 `cbor:",omitempty"`
	// Declared is set once a user has said, by mark_loaded, which files those are.
	Declared bool `cbor:",omitempty"`
}

// hides reports whether a file that was last written at a time may be in the table.
// Until the files are declared a time proves nothing, since one that is touched or copied gets a new one.
func (g Gap) hides(modified int64) bool {
	return g != Gap{} && (!g.Declared || modified <= g.UnknownUntil)
}

// join is the Gap of a table that has the rows of both.
func (g Gap) join(other Gap) Gap {
	switch {
	case g == Gap{}:
		return other
	case other == Gap{}:
		return g
	}
	return Gap{max(g.UnknownUntil, other.UnknownUntil), g.Declared && other.Declared}
}

// gap is that of the table as it is now. Each import's record takes it over from the one before.
func (r *reader) gap(ctx context.Context) (Gap, error) {
	if r.table.LastImport == 0 {
		return Gap{UnknownUntil: max(r.table.RestoredAt, r.lossAt())}, nil
	}
	if err := r.readRecords(ctx, []mark{{Job: r.table.LastImport}}); err != nil {
		return Gap{}, err
	}
	last := r.records[r.table.LastImport]
	if last.LossSeen != r.lossAt() {
		return last.join(Gap{UnknownUntil: r.lossAt()}), nil
	}
	return last.Gap, nil
}
