package shard

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// A small load's files come inside its prepare. The shard keeps them with its state, and links them by copying their
// records. So no replica creates, syncs or ingests a file for them, which would cost far more than their rows.

// inlineFiles are those of one prepared load.
type inlineFiles struct {
	// contents has a packed.Inline for each of its Files.
	contents [][]byte
	// ssts has the same runs as files, for the few readers that must seek in them.
	ssts []func() ([]byte, error)
	// hashes has those of the unique keys, in order. Nearly every write is told by them that it meets no staged key.
	hashes func() ([]uint64, error)
}

func inlineKey(shard int, version mvcc.Timestamp) []byte {
	return stateKey(shard, kindInline, uint64(version))
}

// keepInline gives a load that has just been prepared a record of its own, since the header is written often.
func (c *change) keepInline(p *prepared) {
	if p.Load.inline == nil {
		p.Load.inline = newInlineFiles(&p.Load)
	}
	stored := *p
	stored.Load.Contents, p.Load.Contents = p.Load.inline.contents, nil
	c.set(inlineKey(c.state.id, p.Load.Version), encode(stored))
}

// stored is the header without the loads that have records of their own.
func (h header) stored() header {
	var others []prepared
	for _, p := range h.Prepared {
		if !p.Load.Inline {
			others = append(others, p)
		}
	}
	h.Prepared = others
	return h
}

// loadInline adds those to a header that was read from the store.
func (m *Machine) loadInline(s *state) error {
	return walk(m.db, kindSpan(s.id, kindInline), func(_, value []byte) (bool, error) {
		var p prepared
		if err := wire.Unmarshal(value, &p); err != nil {
			return false, err
		}
		p.Load.inline = newInlineFiles(&p.Load)
		p.Load.Contents = nil
		s.header.Prepared = byVersion(append(s.header.Prepared, p))
		return true, nil
	})
}

// byVersion gives prepared loads one order on all replicas, whichever have restarted.
func byVersion(loads []prepared) []prepared {
	slices.SortStableFunc(loads, func(a, b prepared) int { return cmp.Compare(a.Load.Version, b.Load.Version) })
	return loads
}

func newInlineFiles(load *Load) *inlineFiles {
	files, contents := load.Files, load.Contents
	inline := &inlineFiles{contents: contents}
	inline.hashes = sync.OnceValues(func() ([]uint64, error) { return hashKeys(files, contents) })
	for _, content := range contents {
		inline.ssts = append(inline.ssts, sync.OnceValues(packed.Inline(content).SST))
	}
	return inline
}

func hashKeys(files []LoadFile, contents [][]byte) (hashes []uint64, err error) {
	keys := keyChunks.Get().(*packed.Keys)
	defer keyChunks.Put(keys)
	add := func() (bool, error) {
		for _, bare := range keys.Bare {
			hashes = append(hashes, xxh3.Hash(bare[:len(bare)-1]))
		}
		return true, nil
	}
	for i, f := range files {
		if f.unique() {
			err = errors.Join(err, packed.Inline(contents[i]).ReadKeys(keys, probeChunk, add))
		}
	}
	slices.Sort(hashes)
	return hashes, err
}

func (f LoadFile) isPlain() bool { return f.Plain }

// positionOf finds one of the load's Files.
func (l *Load) positionOf(f LoadFile) int {
	return slices.IndexFunc(l.Files, func(own LoadFile) bool { return own.File == f.File })
}

// isKey reports whether the span is the keySpan of its Lo.
func (s Span) isKey() bool {
	rest, extends := bytes.CutPrefix(s.Hi, s.Lo)
	return extends && string(rest) == "\x00"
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
		file, err = m.openInline(load, f)
	} else {
		file, err = m.openStaged(m.filePath(shard, f.File))
	}
	if err == nil {
		index := IndexSpan(shard, load.Table, f.Index)
		file.Within(index.Lo, index.Hi)
	}
	return file, err
}

func (m *Machine) openInline(load *Load, f LoadFile) (*packed.Iter, error) {
	sst, err := load.inline.ssts[load.positionOf(f)]()
	if err != nil {
		return nil, err
	}
	return packed.OpenFile(m.options, vfs.NewMemFile(sst))
}

// probeInline is intersect for a file of an inline load that deletes nothing.
func (v *storeView) probeInline(ctx context.Context, load *Load, f LoadFile, found *findings) (err error) {
	index := IndexSpan(v.state.id, load.Table, f.Index)
	prober, err := v.newProber(index)
	if err != nil {
		return err
	}
	plain := plainProber{view: v, index: index, all: prober.Plain}
	keys := keyChunks.Get().(*packed.Keys)
	defer keyChunks.Put(keys)
	err = packed.Inline(load.inline.contents[load.positionOf(f)]).ReadKeys(keys, probeChunk, func() (bool, error) {
		shared, err := plain.shared(keys)
		if err == nil {
			err = v.judgeHits(ctx, prober, keys, shared, found, verdict{load.collides, load.follows})
		}
		return !found.full(), err
	})
	return errors.Join(err, plain.closeFiles(), prober.Close(), v.iter.Error())
}

// linkInline leaves the store with the records that ingesting the files would.
func (c *change) linkInline(load *Load) error {
	c.keepRewritesOut() // as in link
	c.m.inflow.seen.Store(true)
	var runs []*packed.Run
	for i, f := range load.Files {
		if f.Plain {
			continue
		}
		run, err := packed.Inline(load.inline.contents[i]).Store(c.batch)
		if err == nil && f.Kept {
			key, value := run.Restamp(load.Version)
			err = c.batch.Set(key, value, nil)
		}
		if err != nil {
			return err
		}
		runs = append(runs, run)
	}
	c.mirror = append(c.mirror, func() { c.state.runs = c.state.runs.With(runs...) })
	return c.linkUnpacked(load, LoadFile.isPlain)
}
