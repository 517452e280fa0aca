package shard

import (
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/storage/replica"
)

// A small load's files come inside its prepare. The shard keeps them with its state, and links them by copying their
// records. So no replica creates, syncs or ingests a file for them, which would cost far more than their rows.

// inlineFiles are those of one prepared load.
type inlineFiles struct {
	contents map[replica.File][]byte
	// hashes has those of the unique keys, in order. Nearly every write is told by them that it meets no staged key.
	hashes func() ([]uint64, error)
}

func inlineKey(shard int, version mvcc.Timestamp) []byte {
	return stateKey(shard, kindInline, uint64(version))
}

// keepInline moves the contents out of a load that has just been prepared, since the header is written often.
func (c *change) keepInline(load *Load) {
	c.set(inlineKey(c.state.id, load.Version), encode(load.Contents))
	c.m.takeInline(c.state.id, load, load.Contents)
}

// loadInline gives a header that was read from the store its loads' files.
func (m *Machine) loadInline(s *state) error {
	for i := range s.header.Prepared {
		load := &s.header.Prepared[i].Load
		if !load.Inline {
			continue
		}
		stored, err := m.get(inlineKey(s.id, load.Version))
		if err != nil {
			return err
		}
		var contents [][]byte
		if err := wire.Unmarshal(stored, &contents); err != nil {
			return err
		}
		m.takeInline(s.id, load, contents)
	}
	return nil
}

func (m *Machine) takeInline(shard int, load *Load, contents [][]byte) {
	load.Contents, load.inline = nil, &inlineFiles{contents: map[replica.File][]byte{}}
	for i, f := range load.Files {
		load.inline.contents[f.File] = contents[i]
	}
	own := *load
	load.inline.hashes = sync.OnceValues(func() ([]uint64, error) { return m.hashKeys(shard, &own) })
}

func (m *Machine) hashKeys(shard int, load *Load) (hashes []uint64, _ error) {
	for _, f := range load.Files {
		if !f.unique() {
			continue
		}
		file, err := m.openLoadFile(shard, load, f)
		if err != nil {
			return nil, err
		}
		for valid := file.First(); valid; valid = file.Next() {
			hashes = append(hashes, xxh3.Hash(file.Key()))
		}
		if err := errors.Join(file.Error(), file.Close()); err != nil {
			return nil, err
		}
	}
	slices.Sort(hashes)
	return hashes, nil
}

// mayHave is false only if the load has no such unique key.
func (l *Load) mayHave(key []byte) (bool, error) {
	if !l.Inline {
		return true, nil
	}
	hashes, err := l.inline.hashes()
	_, found := slices.BinarySearch(hashes, xxh3.Hash(key))
	return found, err
}

// mayOverlap is false only if two loads have no unique key in common.
func mayOverlap(a, b *Load) (bool, error) {
	if !a.Inline || !b.Inline {
		return true, nil
	}
	ours, ourErr := a.inline.hashes()
	theirs, theirErr := b.inline.hashes()
	for len(ours) > 0 && len(theirs) > 0 && ours[0] != theirs[0] {
		if ours[0] < theirs[0] {
			ours = ours[1:]
		} else {
			theirs = theirs[1:]
		}
	}
	return len(ours) > 0 && len(theirs) > 0, errors.Join(ourErr, theirErr)
}

// openLoadFile reads a file of a prepared load, within its index. The caller has repaired those that are attached.
func (m *Machine) openLoadFile(shard int, load *Load, f LoadFile) (file *packed.Iter, err error) {
	if load.Inline {
		file, err = packed.OpenFile(m.options, vfs.NewMemFile(load.inline.contents[f.File]))
	} else {
		file, err = m.openStaged(m.filePath(shard, f.File))
	}
	if err == nil {
		index := IndexSpan(shard, load.Table, f.Index)
		file.Within(index.Lo, index.Hi)
	}
	return file, err
}

// linkInline leaves the store with the records that ingesting the files would.
func (c *change) linkInline(load *Load) error {
	c.keepRewritesOut() // as in link
	c.m.inflow.seen.Store(true)
	var runs []*packed.Run
	for _, f := range load.Files {
		file, err := c.m.openLoadFile(c.state.id, load, f)
		if err != nil {
			return err
		}
		run, err := file.Store(c.batch)
		if err == nil && f.Kept {
			key, value := run.Restamp(load.Version)
			err = c.batch.Set(key, value, nil)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		runs = append(runs, run)
	}
	c.mirror = append(c.mirror, func() { c.state.runs = c.state.runs.With(runs...) })
	return nil
}
