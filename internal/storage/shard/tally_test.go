package shard

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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
		r.requireTallies(snapshots)
	}
}

func TestTallyCountsTheKeysOfRunsThatOverlap(t *testing.T) {
	for seed := range uint64(4) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		someName := func() string { return fmt.Sprintf("INV-%05d", random.IntN(40_000)) }
		var snapshots []mvcc.Snapshot
		for step := range 10 {
			entries := map[string]string{}
			for range 1 + random.IntN(8000) {
				entries[someName()] = "1"
			}
			load := r.claim(false)
			if step%4 == 3 {
				r.stageDeletions(load, slices.Compact(slices.Sorted(slices.Values([]string{someName(), someName(), someName()})))...)
			} else {
				r.stage(load, entries)
			}
			r.prepare(load)
			r.publish(load)
			r.end(load, true)
			r.write(put(fmt.Sprint(someName(), "+", step), "2"), del(someName(), "1"))
			snapshots = append(snapshots, r.snapshot())
		}
		r.requireTallies(snapshots)
	}
}

func (r *rig) requireTallies(snapshots []mvcc.Snapshot) {
	for _, snapshot := range snapshots {
		visited, err := r.scan(Read{Snapshot: snapshot, Spans: wholeIndex(), Lazy: true})
		require.NoError(r.t, err)
		require.EqualValues(r.t, len(visited), r.tally(snapshot))
	}
}

func (r *rig) tally(snapshot mvcc.Snapshot) int64 {
	cursor, err := r.Open(Read{Snapshot: snapshot, Spans: wholeIndex(), Lazy: true})
	require.NoError(r.t, err)
	keys, err := cursor.Tally(context.Background())
	require.NoError(r.t, err)
	require.NoError(r.t, cursor.Close())
	return keys
}

func TestTallyCountsLoneRunsAmongThoseThatOverlap(t *testing.T) {
	const nights, night = 8, 4500
	name := func(id int) string { return fmt.Sprintf("%06d", id) }
	for seed := range uint64(6) {
		r, random := newRig(t), rand.New(rand.NewPCG(seed, 0))
		// Faults would show where one run ends and the next begins, and in the gap between two.
		nearAnEdge := func() string { return name((1+random.IntN(nights))*night + random.IntN(4) - 2) }
		var snapshots []mvcc.Snapshot
		for step := range nights + 4 {
			entries, load := map[string]string{}, r.claim(false)
			for id := step * night; step < nights && id < (step+1)*night-step%2; id++ {
				entries[name(id)] = "1"
			}
			switch {
			case step < nights:
				r.stage(load, entries)
			case step%2 == 0:
				r.stageDeletions(load, nearAnEdge())
			default:
				r.stage(load, map[string]string{nearAnEdge(): "1"})
			}
			r.prepare(load)
			r.publish(load)
			r.end(load, true)
			r.write(put(fmt.Sprint(nearAnEdge(), "+", step), "2"), del(nearAnEdge(), "1"))
			snapshots = append(snapshots, r.snapshot())
		}
		r.requireTallies(snapshots)
	}
}
