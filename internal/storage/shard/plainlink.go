package shard

import (
	"errors"
	"slices"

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

func (c *change) unpackFile(load *Load, f LoadFile) (err error) {
	file, err := c.m.openLoadFile(c.state.id, load, f)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	var key, value []byte
	for valid := file.First(); valid; valid = file.Next() {
		tag, payload, err := file.Value()
		key, value = mvcc.AppendVersion(append(key[:0], file.Key()...), load.Version), append(append(value[:0], tag), payload...)
		if err = errors.Join(err, c.batch.Set(key, value, nil)); err != nil {
			return err
		}
	}
	if f.Deletes {
		var run *packed.Run
		if run, err = file.StoreUnpacked(c.batch); err == nil && f.Kept {
			key, value := run.Restamp(load.Version)
			err = c.batch.Set(key, value, nil)
		}
		c.mirror = append(c.mirror, func() { c.state.runs = c.state.runs.With(run) })
	}
	return err
}
