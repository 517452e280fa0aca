package shard

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/columns"
)

func TestUnpackingThatWouldOutgrowItsRoomStoresNothing(t *testing.T) {
	r := newRig(t)
	field := string(0x20+rune(90)) + strings.Repeat("the same ", 10) // a length, and as many bytes
	row := strings.Repeat(field, 4)
	r.payloadLayout = slices.Repeat([]columns.Field{columns.Counted}, 4)
	load := r.claim(false)
	r.stageWith(load, func(add func(name, payload string)) {
		for i := range 6 * fullSlice / len(row) {
			add(fmt.Sprintf("%07d", i), row)
		}
	})
	r.publishAll(load)
	packed := r.diskUsage()
	r.room = func() (uint64, error) { return packed*3 + packed/10, nil }
	err := r.RewriteRuns(t.Context(), unpackEvery)
	require.True(t, fault.Is(err, fault.NoSpace), err)
	require.Zero(t, r.count(dataSpan(testShard)))
}

func TestPurgeEndsThoughCollectionSpoilsEveryCopy(t *testing.T) {
	const rows = 40_000
	r := newRig(t)
	r.importRandom(rows)
	full := r.diskUsage()
	var deleted []string
	for i := range rows {
		if i%4 != 0 {
			deleted = append(deleted, fmt.Sprintf("%06d", i))
		}
	}
	load := r.claim(false)
	r.stageDeletions(load, deleted...)
	r.publishAll(load)
	r.collectAll(r.now())

	copies := 0
	r.onDisk.Store(new(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpCreate || !strings.Contains(op.Path, "scratch") {
			return nil
		} else if copies++; copies > 3 {
			return errorfs.ErrInjected
		}
		r.write(del(fmt.Sprintf("%06d", 4*copies), ""))
		r.collectAll(r.now())
		return nil
	}))
	r.rewriteRuns(PickRewrites)
	r.onDisk.Store(nil)

	require.Len(t, slices.Concat(r.lanes()...), 1)
	left, err := r.scan(Read{Snapshot: r.snapshot(), Spans: wholeIndex()})
	require.NoError(t, err)
	require.Len(t, left, rows/4-copies)
	require.NoError(t, r.Reclaim(t.Context()))
	require.Less(t, r.diskUsage(), full/2)
}
