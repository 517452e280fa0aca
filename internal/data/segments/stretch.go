package segments

import (
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
)

// stretch is parts that have one codebook and one frame, and so are read as if they were one. On a fleet each has only some dozen entries.
type stretch struct {
	source  *source
	encoded []byte
	count   int
	parts   [][]byte // their Data
}

// partsAhead is how many parts are on their way from memory while one is read, and headLen how much of each.
const partsAhead, headLen = 16, 128

func prefetchHeads(parts [][]byte, n int) {
	for _, data := range parts[:min(len(parts), n)] {
		lanes.PrefetchAll(data[:min(len(data), headLen)])
	}
}

// partReader gives the records of a stretch.
type partReader struct {
	// records has what is left of each part's.
	records [][]byte
	size    int
	joined  []byte
}

// begin appends the literals of some parts to text. It overwrites parts.
func (r *partReader) begin(parts [][]byte, size int, text *[]byte) (entries int, literals columns.Cell, _ error) {
	r.records, r.size, literals.At = parts, size, uint32(len(*text))
	for i, data := range parts {
		prefetchHeads(parts[min(i+partsAhead, len(parts)):], 1)
		n, own, records, err := split(data, size)
		if err != nil {
			return 0, literals, err
		}
		entries, parts[i] = entries+n, records
		literals.Len += appendCell(text, own).Len
	}
	return entries, literals, nil
}

// next returns n records, which are valid until the next call.
func (r *partReader) next(n int) []byte {
	r.joined = r.joined[:0]
	for need := n * r.size; ; r.records = r.records[1:] {
		if len(r.records) > 1 {
			lanes.PrefetchAll(r.records[1][:min(len(r.records[1]), 4<<10)])
		}
		taken := r.records[0][:min(len(r.records[0]), need)]
		if r.records[0] = r.records[0][len(taken):]; len(taken) == n*r.size {
			return taken
		}
		if r.joined, need = append(r.joined, taken...), need-len(taken); need == 0 {
			return r.joined
		}
	}
}
