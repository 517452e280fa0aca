package shard

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/damage"
)

// Deleted rows leave the disk in three steps, which together take at most Config.EraseAfter. A purge may wait for a
// seventh of that time. In each quarter, a sweep compacts the files that may still hold deleted records, which Pebble
// alone might keep for ever. In the rest of the time, a run is rewritten without its masked entries.
const sweepsPerErasure, gatheringsPerErasure = 4, 7

func (m *Machine) longestGathering() time.Duration { return m.eraseAfter() / gatheringsPerErasure }

func (m *Machine) sweepInterval() time.Duration { return m.eraseAfter() / sweepsPerErasure }

// maskLifetime is how long a run may keep masked entries.
func (m *Machine) maskLifetime() time.Duration {
	return m.eraseAfter() - m.longestGathering() - m.sweepInterval()
}

// hasPassed reports whether a time in Unix seconds lies so long ago. One that lies as far ahead came from a wrong
// clock, and must not put anything off.
func (m *Machine) hasPassed(since int64, wait time.Duration) bool {
	return m.now().Sub(time.Unix(since, 0)).Abs() >= wait
}

// sweptKey has the time at which this node's last whole sweep began.
const sweptKey = formatKey + "swept"

// sweep runs if it is due.
func (m *Machine) sweep(ctx context.Context) error {
	last, err := m.get([]byte(sweptKey))
	if err != nil || last != nil && !m.hasPassed(int64(binary.BigEndian.Uint64(last)), m.sweepInterval()) {
		return err
	}
	began := binary.BigEndian.AppendUint64(nil, uint64(m.now().Unix()))
	if last != nil {
		if !m.hasPassed(m.sweepFailedAt.Load(), min(m.sweepInterval(), 10*time.Minute)) {
			return nil
		}
		if err := m.eraseDeleted(ctx); err != nil {
			m.sweepFailedAt.Store(m.now().Unix())
			return err
		}
	}
	return m.db.Set(mvcc.Bare([]byte(sweptKey)), began, pebble.NoSync)
}

// eraseDeleted takes the logs last, since a compaction's markers quote deleted keys.
func (m *Machine) eraseDeleted(ctx context.Context) error {
	if err := m.compactDeleted(ctx); err != nil {
		return err
	}
	if err := m.checkRoomToErase(uint64(m.options.MaxManifestFileSize)); err != nil {
		return err
	}
	m.sweepLogs(m.sweepInterval() / 2) // what this sweep spares, the next takes
	return errors.Join(damage.RenewLogs(ctx, m.db, m.options), m.renewManifest(ctx))
}

// compactDeleted rewrites the files that have been partly cut out, and those that lie above the last level together
// with what they overlap. A run that nothing has touched is neither.
func (m *Machine) compactDeleted(ctx context.Context) error {
	if err := m.flusher.flush(); err != nil {
		return err
	}
	due, err := m.unsweptTables()
	if err != nil || len(due) == 0 {
		return err
	}
	// Files are numbered as they are made. Those that come after the sweep has begun are left to the next.
	byNumber := func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.FileNum, b.FileNum) }
	newest := slices.MaxFunc(due, byNumber).FileNum
	for len(due) > 0 && err == nil {
		next := slices.MinFunc(due, byNumber)
		if err := m.rewriteIfRoom(ctx, spanOf(next)); err != nil {
			return err
		}
		due, err = m.unsweptTables() // that may have replaced many of the others
		due = slices.DeleteFunc(due, func(t pebble.SSTableInfo) bool { return t.FileNum <= next.FileNum || t.FileNum > newest })
	}
	return err
}

func (m *Machine) unsweptTables() ([]pebble.SSTableInfo, error) {
	levels, err := m.db.SSTables()
	if err != nil {
		return nil, err
	}
	last := len(levels) - 1
	levels[last] = slices.DeleteFunc(levels[last], func(table pebble.SSTableInfo) bool {
		return !table.Virtual && !beginsWithMarker(table) // which a crash in rewriteSpan may leave
	})
	return slices.Concat(levels...), nil
}

func (m *Machine) rewriteIfRoom(ctx context.Context, span Span) error {
	size, err := m.diskUsage(span)
	if err = errors.Join(err, m.checkRoomToErase(size)); err != nil {
		return err
	}
	return m.rewriteSpan(ctx, span)
}

func (m *Machine) checkRoomToErase(size uint64) error {
	room, err := m.room()
	if err == nil && room <= size {
		return fault.New(fault.NoSpace, "erasing deleted rows needs more than %d MiB, and the disk has %d", size>>20, room>>20)
	}
	return err
}
