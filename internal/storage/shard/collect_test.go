package shard

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/mvcc"
)

func (r *rig) collectAll(safe mvcc.Timestamp) {
	for {
		garbage, err := r.Garbage(testShard, past.SafePoints{Floor: safe})
		require.NoError(r.t, err)
		command := &Collect{Safe: safe}
		for _, load := range garbage.Deletions {
			if slices.ContainsFunc(r.published, func(s mvcc.Snapshot) bool { return s.At <= garbage.Floor && s.LastLoad == load.Version }) {
				command.Seen = append(command.Seen, load)
			}
		}
		if len(garbage.Due)+len(garbage.Records)+len(command.Seen) == 0 {
			return
		}
		for _, record := range garbage.Records {
			command.Forget = append(command.Forget, record.Start)
		}
		r.do(Command{Collect: command})
	}
}

func TestCollectLeavesOneVersionOfEachLiveKey(t *testing.T) {
	r := newRig(t)
	first := r.snapshot()
	require.NoError(t, r.prewrite(first, put("kept", "0"), put("deleted", "0")))
	r.decide(first, r.now())
	for i := range collectBatch + 10 {
		r.write(put("kept", fmt.Sprint(i%10)))
	}
	r.write(del("deleted", ""))
	safe := r.snapshot()
	r.write(put("kept", "new"))
	r.collectAll(safe.At)

	require.Equal(t, 2, r.count(dataSpan(testShard)))
	require.Equal(t, 4, r.count(stateSpan(testShard)), "applied, header, and the last write's record and garbage")
	r.sees(safe, fmt.Sprint("kept=", (collectBatch+9)%10))
	_, _, err := r.Get(t.Context(), first, key("kept"))
	require.True(t, fault.Is(err, fault.TooOld))
	require.True(t, fault.Is(r.prewrite(first, put("late", "1")), fault.TooOld))
	require.Error(t, r.decide(first, r.now()).Err, "a forgotten commit must not be reported as rolled back")
}

func TestSafePointStopsAtLocksAndLoads(t *testing.T) {
	r := newRig(t)
	build := r.claim(true)
	r.stage(build, map[string]string{"x": "1"})
	r.write(del("x", "1"))
	r.prepare(build)
	writer := r.snapshot()
	require.NoError(t, r.prewrite(writer, put("y", "2")))

	r.do(Command{Collect: &Collect{Safe: r.now()}})
	require.Equal(t, build.Version, r.shard(testShard).header.Safe)
	r.publish(build)
	r.end(build, true)
	r.do(Command{Collect: &Collect{Safe: r.now()}})
	require.Equal(t, writer.At, r.shard(testShard).header.Safe)
	r.decide(writer, r.now())
	r.sees(r.snapshot(), "y=2")
}

func (r *rig) importRandom(rows int) {
	load := r.claim(false)
	r.stageWith(load, func(add func(name, payload string)) {
		for i := range rows {
			add(fmt.Sprintf("%06d", i), rand.Text()+rand.Text()+rand.Text()+rand.Text())
		}
	})
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
}

func (r *rig) diskUsage() uint64 { return uint64(r.Metrics().Total().TablesSize) }

func TestSpaceComesBack(t *testing.T) {
	const rows = 20000
	for name, remove := range map[string]func(*rig){
		"dropped index": func(r *rig) {
			garbage, err := r.Garbage(testShard, past.SafePoints{Floor: r.now()})
			require.NoError(t, err)
			require.Zero(t, r.count(kindSpan(testShard, kindGarbage)), "imported rows are no work for the collector")
			require.Equal(t, []Index{{testTable, unique}}, garbage.Indexes)
			r.do(Command{Collect: &Collect{Safe: r.now(), Drop: garbage.Indexes}})
		},
		"deleted rows": func(r *rig) {
			var mutations []Mutation
			for i := range rows {
				mutations = append(mutations, del(fmt.Sprintf("%06d", i), ""))
			}
			r.write(mutations...)
			r.collectAll(r.now())
		},
		"dropped replica": func(r *rig) { require.NoError(t, r.Drop(testShard)) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.importRandom(rows)
			full := r.diskUsage()
			remove(r)
			r.rewriteRuns(PickRewrites)
			require.NoError(t, r.Reclaim(t.Context()))
			require.Less(t, r.diskUsage(), full/20)
		})
	}
}

// The owner lost the answer to its decision, and sleeps until the record is collected.
// Meanwhile somebody who once met its lock takes it for abandoned.
func TestForgottenCommitIsNeverCalledRolledBack(t *testing.T) {
	r := newRig(t)
	writer := r.snapshot()
	require.NoError(t, r.prewrite(writer, put("a", "1")))
	commit := r.now()
	require.Equal(t, commit, r.decide(writer, commit).Outcome.Commit)
	r.do(Command{Collect: &Collect{Safe: r.now(), Forget: []mvcc.Timestamp{writer.At}}})

	require.Equal(t, Outcome{Decided: true}, r.decide(writer, 0).Outcome)
	require.True(t, fault.Is(r.decide(writer, commit).Err, fault.TooOld))
	r.sees(r.snapshot(), "a=1")
}
