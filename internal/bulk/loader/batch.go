package loader

import (
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/loaded"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// Load hands a batch to a loader. After an error the batch may have been published, or may yet be.
const Load = wire.Method[Batch, Answer]("loader.load")

// Batch is a small import whose files have been read.
type Batch struct {
	Member fence.Member
	Name   catalog.Name
	// Table, Generation and Shape are what it was read for.
	Table             schema.TableID
	Generation, Shape uint64
	Shards            int
	// Rows are in the order of the input, and Digest is what their readers made of them.
	Rows   Rows
	Digest verify.Digest
	// Corrects is as in its Job. OnDuplicate is empty even then if the table has no key to compare.
	Corrects    bool
	OnDuplicate plan.OnDuplicate
	Files       loaded.Entrant
	// Sender is the same for the batches of one connection, of which each waits for the one before it.
	Sender string
	// Patience is how long it may wait for a migration.
	Patience time.Duration
	// Insists is set if it has no other loader to try.
	Insists bool
}

// ShapeOf stands for all that a table's rows are made and judged by. A loader derives their entries itself, so no
// batch need be read again for an index build.
func ShapeOf(t *schema.Table) uint64 {
	encoded, _ := wire.Marshal([]any{t.Columns, t.Visible, t.Indexes[0], t.Checks, t.Unproven}) // the catalog has stored it
	return xxh3.Hash(encoded)
}

// Outcome is what has become of a batch for certain.
type Outcome uint8

const (
	// Published is the only one that changes anything.
	Published Outcome = iota + 1
	// Alone is for a batch that must stage its own rows, since it may have to wait for another job, or to fail.
	Alone
	// Queue is for one that must wait its turn as a job, and may then come back.
	Queue
	// Failed is for one whose ticks keep failing, through no fault of its own.
	Failed
	// Full is for one that should try the next loader, since this one is behind.
	Full
)

// Answer has the Job of a batch that is Published.
type Answer struct {
	Outcome Outcome
	Job     *catalog.Job
}

// Rows are keys without their prefix, each followed by its payload. Their lengths come first.
type Rows []byte

// Append adds the entries of a batch.
func (r Rows) Append(entries *columns.Batch) Rows {
	for i := range entries.Len {
		r = r.appendAt(entries, i)
	}
	return r
}

const lengthsSize = 8

func (r Rows) appendAt(entries *columns.Batch, i int) Rows {
	start := len(r) + lengthsSize
	r = columns.AppendEntry(binary.LittleEndian.AppendUint64(r, 0), entries.Key(), i)
	keyEnd := len(r)
	r = columns.AppendEntry(r, entries.Payload(), i)
	binary.LittleEndian.PutUint64(r[start-lengthsSize:], uint64(keyEnd-start)|uint64(len(r)-keyEnd)<<32)
	return r
}

// row is an entry of any index.
type row struct{ key, payload []byte }

var errMalformed = fault.New(fault.Corrupt, "the rows of a batch are malformed")

func (r Rows) cut() (first row, rest Rows, _ error) {
	if len(r) < lengthsSize {
		return first, nil, errMalformed
	}
	keyEnd := lengthsSize + int(binary.LittleEndian.Uint32(r))
	end := keyEnd + int(binary.LittleEndian.Uint32(r[4:]))
	if end > len(r) {
		return first, nil, errMalformed
	}
	return row{r[lengthsSize:keyEnd:keyEnd], r[keyEnd:end:end]}, r[end:], nil
}

func (r Rows) split() (rows []row, err error) {
	for len(r) > 0 && err == nil {
		var next row
		next, r, err = r.cut()
		rows = append(rows, next)
	}
	return rows, err
}
