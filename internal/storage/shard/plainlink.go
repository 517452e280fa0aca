package shard

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

// A shard's part of a load with deletions is linked unpacked, if its files and its entries have no more bytes than these.
// Its runs would lie among the keys of others, so every read would open them, and they cannot be merged until they are purged.
const smallCorrection, smallUnpacked = 128 << 10, 512 << 10

func (m *Machine) isSmallCorrection(shard int, load *Load) (bool, error) {
	const keyOverhead = 32
	var size, unpacked int64
	for _, f := range load.Files {
		size += f.Size
	}
	if size > smallCorrection || slices.ContainsFunc(load.Files, LoadFile.isPlain) || !slices.ContainsFunc(load.Files, func(f LoadFile) bool { return f.Deletes }) {
		return false, nil
	} else if err := m.repair(shard, load.Attached()); err != nil {
		return false, err
	}
	for _, f := range load.Files { // a page can hold hundreds of entries in a few bytes
		run, err := m.runOf(shard, load, f)
		if err != nil {
			return false, err
		}
		unpacked += run.Entries * int64(keyOverhead+run.Longest)
	}
	return unpacked <= smallUnpacked, nil
}

// linkUnpacked leaves the store as linking and then unpacking some of the load's files would.
func (c *change) linkUnpacked(load *Load, picks func(LoadFile) bool) error {
	for _, deletes := range []bool{true, false} { // an entry takes the place of the tombstone that has its key
		for _, f := range load.Files {
			if f.Deletes == deletes && picks(f) {
				c.note(c.unpackFile(load, f))
			}
		}
	}
	return c.err
}

// records are a load's file, in whichever form.
type records interface {
	Each(visit func(key, payload []byte) error) error
	Store(*pebble.Batch) (*packed.Run, error)
}

type openFile struct{ *packed.Iter }

func (f openFile) Each(visit func(key, payload []byte) error) (err error) {
	for valid := f.First(); valid && err == nil; valid = f.Next() {
		var payload []byte
		if _, payload, err = f.Value(); err == nil {
			err = visit(f.Key(), payload)
		}
	}
	return err
}

func (c *change) unpackFile(load *Load, f LoadFile) error {
	if load.Inline {
		return c.unpack(load, f, packed.Inline(load.inline.contents[load.positionOf(f)]))
	}
	file, err := c.m.openLoadFile(c.state.id, load, f)
	if err != nil {
		return err
	}
	return errors.Join(c.unpack(load, f, openFile{file}), file.Close())
}

func (c *change) unpack(load *Load, f LoadFile, file records) error {
	var key, value []byte
	err := file.Each(func(userKey, payload []byte) error {
		if key, value = mvcc.AppendVersion(append(key[:0], userKey...), load.Version), append(value[:0], mvcc.Tombstone); !f.Deletes {
			value = append(append(value[:0], mvcc.Live), payload...)
		}
		return c.batch.Set(key, value, nil)
	})
	if err != nil || !f.Deletes {
		return err
	}
	run, err := file.Store(c.batch)
	if err == nil {
		run, err = run.MarkUnpacked(c.batch)
	}
	if err == nil && f.Kept {
		key, value := run.Restamp(load.Version)
		err = c.batch.Set(key, value, nil)
	}
	c.mirror = append(c.mirror, func() { c.state.runs = c.state.runs.With(run) })
	return err
}
