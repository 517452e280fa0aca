package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/data/mvcc"
)

func TestTallyCountsWhatAScanVisits(t *testing.T) {
	r := newRig(t)
	load := func(from, to int) {
		load := r.claim(false)
		r.stageWith(load, func(add func(name, payload string)) {
			for i := from; i < to; i++ {
				add(fmt.Sprintf("%05d", i), "1")
			}
		})
		r.prepare(load)
		r.publish(load)
		r.end(load, true)
	}
	var snapshots []mvcc.Snapshot
	for _, step := range []func(){
		func() { load(0, 6000) },
		func() { load(6000, 12000) },
		func() { r.write(put("new", "2"), del("00007", "1"), handOver("00008", "1", "2"), del("never", "3")) },
		func() { r.write(del("new", "2"), put("00007", "4")) },
		func() { r.write(put("a", "5"), put("b", "6"), del("11999", "1")) }, // too many to look up
		func() { load(5000, 7000) },
	} {
		step()
		snapshots = append(snapshots, r.snapshot())
		for _, snapshot := range snapshots {
			read := Read{Snapshot: snapshot, Spans: wholeIndex(), Lazy: true}
			visited, err := r.scan(read)
			require.NoError(t, err)
			cursor, err := r.Open(read)
			require.NoError(t, err)
			keys, err := cursor.Tally(t.Context())
			require.NoError(t, err)
			require.NoError(t, cursor.Close())
			require.EqualValues(t, len(visited), keys)
		}
	}
}
