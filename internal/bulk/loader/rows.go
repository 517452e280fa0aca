package loader

import (
	"encoding/binary"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

// Rows are keys without their prefix, each followed by its payload. Their lengths come first.
type Rows []byte

const lengthsSize = 8

// Append adds the entries of a batch.
func (r Rows) Append(entries *columns.Batch) Rows {
	for i := range entries.Len {
		start := len(r) + lengthsSize
		r = columns.AppendEntry(binary.LittleEndian.AppendUint64(r, 0), entries.Key(), i)
		keyEnd := len(r)
		r = columns.AppendEntry(r, entries.Payload(), i)
		binary.LittleEndian.PutUint64(r[start-lengthsSize:], uint64(keyEnd-start)|uint64(len(r)-keyEnd)<<32)
	}
	return r
}

// row is an entry of any index. On a node, shift is what its origin still lacks, and member is as in blame.
type row struct {
	key, payload []byte
	shift        int64
	member       int
}

var errMalformed = fault.New(fault.Corrupt, "the rows of a batch are malformed")

func (r Rows) split(count int) []row {
	rows := make([]row, 0, count)
	for len(r) > 0 {
		keyEnd := lengthsSize + int(binary.LittleEndian.Uint32(r))
		end := keyEnd + int(binary.LittleEndian.Uint32(r[4:]))
		rows, r = append(rows, row{key: r[lengthsSize:keyEnd:keyEnd], payload: r[keyEnd:end:end]}), r[end:]
	}
	return rows
}

// eachBatch visits some entries by column. A batch is valid only during the visit.
func eachBatch(cutter *columns.Cutter, layout columns.Layout, entries []row, visit func(*columns.Batch) error) error {
	const batchBytes = 128 << 10
	for i, entry := range entries {
		if cutter.Add(entry.key, entry.payload); cutter.Len() < columns.BatchLen && cutter.Size() < batchBytes && i < len(entries)-1 {
			continue
		}
		if err := visit(cutter.Cut(layout)); err != nil {
			return err
		}
	}
	return nil
}
