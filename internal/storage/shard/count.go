package shard

import (
	"bytes"
	"context"
	"errors"

	"bulkhead/internal/base/yield"
)

// Count returns how many keys the cursor visits in all, and ends it. It is the witness of a scan that must be
// whole, so it shares no step with Next: it goes backwards, and takes whole pages at their word.
func (c *Cursor) Count(ctx context.Context) (total int64, err error) {
	var key []byte
	for _, span := range c.spans {
		c.iter.Within(span.Lo, span.Hi)
		for valid, steps := c.iter.Last(), 0; valid; steps++ {
			if skipped := c.iter.SkipBack(); skipped > 0 && c.read.Snapshot.Sees(c.iter.Version()) {
				total += int64(skipped)
			}
			live := false
			for key = append(key[:0], c.iter.Key()...); valid && bytes.Equal(c.iter.Key(), key); valid = c.iter.Next() {
				if !c.read.Snapshot.Sees(c.iter.Version()) {
					continue
				}
				if live, err = isLive(c.iter); err != nil {
					return 0, err
				}
			}
			if live {
				total++
			}
			if steps%1024 == 0 {
				if err := yield.Pause(ctx); err != nil {
					return 0, err
				}
			}
		}
	}
	return total, c.iter.Error()
}

// ScanFile visits the entries in a file of a load that Prepared has returned.
func (m *Machine) ScanFile(shard int, load *Load, file LoadFile, visit func(userKey, payload []byte) error) error {
	f, err := m.openRepaired(shard, load, file)
	if err != nil {
		return err
	}
	for valid := f.First(); valid && err == nil; valid = f.Next() {
		var v version
		if v, err = versionAt(f); err == nil {
			err = visit(f.Key(), v.payload)
		}
	}
	return errors.Join(err, f.Close())
}
