package shard

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
)

func TestARunIsNeverMissingWhileAPurgeReplacesIt(t *testing.T) {
	const purges, deletedEach, readers = 40, fewPages + 1, 4
	for name, find := range map[string]func(*rig, mvcc.Snapshot) (bool, error){
		"from a read": func(r *rig, s mvcc.Snapshot) (bool, error) {
			_, found, err := r.Get(t.Context(), s, key("kept"))
			return found, err
		},
		"from a replica's snapshot": func(r *rig, _ mvcc.Snapshot) (bool, error) {
			s, err := r.Snapshot(testShard)
			if err != nil {
				return false, err
			}
			runs, err := packed.Find(s.(*snapshot).parts[2])
			return slices.ContainsFunc(runs, func(run *packed.Run) bool { return !run.Deletes() }), errors.Join(err, s.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			var names []string
			entries := map[string]string{"kept": "1"}
			for i := range purges * deletedEach {
				names = append(names, fmt.Sprint(i))
				entries[names[i]] = "2"
			}
			r.importAll(entries)
			for deleted := range slices.Chunk(names, deletedEach) {
				load := r.claim(false)
				r.stageDeletions(load, deleted...)
				r.publishAll(load)
				r.collectAll(r.now())

				s := r.snapshot()
				var purged atomic.Bool
				var group errgroup.Group
				for range readers {
					group.Go(func() error {
						for !purged.Load() {
							if found, err := find(r, s); err != nil || !found {
								return errors.Join(errors.New("the run is missing"), err)
							}
						}
						return nil
					})
				}
				err := r.RewriteRuns(t.Context(), PickRewrites)
				purged.Store(true)
				require.NoError(t, errors.Join(err, group.Wait()))
			}
			require.EqualValues(t, 1, slices.Concat(r.lanes()...)[0].Entries)
		})
	}
}

func TestAPurgeThatMeetsAReadErrorBringsNothingBack(t *testing.T) {
	const rows = 3000
	for failing, met := int64(1), true; met; failing++ {
		r := newRig(t)
		r.small = true
		var names []string
		var puts []Mutation
		for i := range rows {
			names = append(names, fmt.Sprintf("%05d", i))
			puts = append(puts, put(names[i], fmt.Sprintf("%016x", xxh3.HashString(names[i]))))
		}
		r.write(puts...)
		require.NoError(t, r.db.Flush())
		load := r.claim(false)
		r.stageDeletions(load, names...)
		r.publishAll(load)
		r.collectAll(r.now())
		require.NoError(t, errors.Join(r.db.Flush(), r.Sync()))
		r.crash() // which empties the cache

		var reads atomic.Int64
		r.onDisk.Store(new(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && reads.Add(1) == failing {
				return errorfs.ErrInjected
			}
			return nil
		}))
		err := r.purge(t.Context(), r.shard(testShard))
		r.onDisk.Store(nil)
		if met = reads.Load() >= failing; !met {
			require.NoError(t, err)
			require.Greater(t, failing, int64(4), "the purge hardly read the disk")
		}
		r.sees(r.snapshot())
	}
}
