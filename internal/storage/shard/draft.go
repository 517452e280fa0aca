package shard

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// follow has a load take the place of its job's draft, whose keys stay guarded.
func (l *Load) follow(draft *Load) {
	l.Files, l.DraftReport = slices.Clone(l.Files), draft.Report
	for _, f := range draft.Files {
		if f.Kept = l.KeepsDraft && !f.Aside; f.Kept {
			l.Files = append(l.Files, f)
		} else {
			l.Drafted = append(l.Drafted, f)
		}
	}
}

// Draft is a job's sorted input on one shard.
type Draft struct {
	Rows   []DraftFile
	Report []byte
}

// DraftFile is a file of a Draft, with the path of this replica's copy.
type DraftFile struct {
	LoadFile
	Path string
}

// Draft returns a job's, also once its real load is prepared.
func (m *Machine) Draft(shard int, job uint64) (draft Draft, err error) {
	for _, load := range m.Prepared(shard) {
		if load.Job != job {
			continue
		}
		files := load.Files
		if draft.Report, err = load.Report, m.repair(shard, load.Attached()); !load.Draft {
			kept := slices.DeleteFunc(slices.Clone(files), func(f LoadFile) bool { return !f.Kept })
			files, draft.Report = append(kept, load.Drafted...), load.DraftReport
		}
		for _, f := range files {
			if f.Index == schema.PrimaryID {
				draft.Rows = append(draft.Rows, DraftFile{f, m.filePath(shard, f.File)})
			}
		}
	}
	return draft, err
}

// Lookup returns the positions of those entries of a batch whose keys are live. The batches must ascend.
// Visit, unless nil, gets the stored entry of each, which is valid only meanwhile.
type Lookup func(entries *columns.Batch, visit func(key, payload []byte) error) ([]int, error)

// WithLookup lets use ask for keys in the snapshot of a new cursor, whose one span is their index.
func (c *Cursor) WithLookup(ctx context.Context, use func(Lookup) error) (err error) {
	index := c.read.Spans[0]
	c.iter.ReadFiles(c.m.newRunFiles(c.state))
	prober, err := c.newProber(index)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, prober.Close()) }()
	var keys packed.Keys
	var positions []int
	return use(func(entries *columns.Batch, visit func(key, payload []byte) error) ([]int, error) {
		keyAt := func(i int) []byte { return columns.AppendEntry(slices.Clip(index.Lo), entries.Key(), i) }
		if first, err := prober.Reach(keyAt(0)); err != nil || first == nil || bytes.Compare(first, keyAt(entries.Len-1)) > 0 {
			return nil, err
		}
		keys.Set(index.Lo, entries)
		shared, err := seekShared(prober.Plain, keys.Bare)
		if err != nil {
			return nil, err
		}
		live := findings{limit: entries.Len + 1}
		err = c.judgeHits(ctx, prober, &keys, shared, &live, verdict{collides: func(iter *packed.Iter) (bool, error) {
			if live, err := c.sees(iter); !live || err != nil || visit == nil {
				return live, err
			}
			payload := c.Payload()
			if c.err != nil {
				return false, c.err
			}
			return true, visit(c.key, payload)
		}})
		positions = positions[:0]
		for _, key := range live.keys {
			at, _ := slices.BinarySearchFunc(keys.Bare, key, bytes.Compare)
			positions = append(positions, at)
		}
		return positions, err
	})
}
