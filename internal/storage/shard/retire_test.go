package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/packed"
	"bulkhead/internal/data/schema"
)

// claimToRetire takes the number that a payload begins with for its row's primary key.
func (r *rig) claimToRetire(ranks ...columns.Interval) *Load {
	load := r.claim(false)
	field := packed.RowField{Layout: []columns.Field{columns.Number}}
	load.Retires = &Retirement{UpTo: load.Version, Ranks: columns.Unite(ranks), Fields: map[schema.IndexID]packed.RowField{unique: field}}
	return load
}

func ranks(least, most int) columns.Interval { return between(least, most)[0].Interval }

// retireSome also adds entries, some of them under keys that it frees.
// It returns its version, and the entries that it has found.
func (m *model) retireSome() (mvcc.Timestamp, map[string]string) {
	defer m.remember()
	var some []columns.Interval
	for range 1 + m.random.IntN(3) {
		least := m.random.IntN(modelNumbers)
		some = append(some, ranks(least, least+m.random.IntN(modelNumbers/3)))
	}
	load, left, fresh := m.claimToRetire(some...), maps.Clone(m.latest), map[string]string{}
	maps.DeleteFunc(left, func(_, value string) bool {
		number := int(value[0] - smallNumber(0)[0])
		return load.Retires.Ranks.Covers(ranks(number, number))
	})
	for _, name := range m.stretch() {
		if left[name] == "" {
			fresh[name] = modelValue(len(m.log), name)
		}
	}
	if m.random.IntN(2) == 0 && len(fresh) > 0 {
		m.stage(load, fresh)
		maps.Copy(left, fresh)
	}
	m.prepare(load)
	require.Empty(m.t, m.conflicts(load))
	m.remember()
	m.publish(load)
	m.end(load, true)
	found := m.latest
	m.latest = left
	return load.Version, found
}

// checkRetired requires the entries that retirements hide to be those that their jobs found, and counts them.
func (m *model) checkRetired(found map[mvcc.Timestamp]map[string]string) (hidden int) {
	c, err := m.Open(Read{Snapshot: m.snapshot(), Spans: wholeIndex()})
	require.NoError(m.t, err)
	require.NoError(m.t, c.EachRetired(context.Background(), func(by mvcc.Timestamp, key, payload []byte) error {
		hidden++
		require.Equal(m.t, found[by][string(key[codec.PrefixLen:])], string(payload))
		return nil
	}))
	require.NoError(m.t, c.Close())
	return hidden
}

// checkChanges requires every key that differs between two moments, with its later value.
func (m *model) checkChanges(earlier, later moment) (err error) {
	c, err := m.Open(Read{Snapshot: later.snapshot, Spans: wholeIndex()})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.Close()) }()
	changes, err := c.Changes(Since{Snapshot: earlier.snapshot, Settled: earlier.snapshot.LastLoad})
	entries, visited := maps.Clone(earlier.entries), int64(0)
	for ; err == nil && changes.Next(); visited++ {
		name := string(changes.Key()[codec.PrefixLen:])
		payload, live, failure := changes.Value()
		if entries[name], err = string(payload), failure; !live {
			delete(entries, name)
		}
	}
	if err != nil {
		return err
	}
	counted, err := changes.Count(context.Background())
	if err == nil && (counted != visited || !maps.Equal(entries, later.entries)) {
		return fmt.Errorf("%d changes, counted as %d, leave %d entries that are not the model's %d", visited, counted, len(entries), len(later.entries))
	}
	return err
}

func TestRetirementsMatchAModelWhileRunsAreRewritten(t *testing.T) {
	for _, seed := range bothKindsOfSeeds(*modelSeeds / 2) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m, found, hidden := newModel(t, seed), map[mvcc.Timestamp]map[string]string{}, 0
			for range 120 {
				switch action := m.random.IntN(20); {
				case action < 3:
					version, entries := m.retireSome()
					found[version] = entries
				case action < 7:
					m.rewriteRuns(atRandom(m.random))
				case action == 7:
					m.crash()
				default:
					m.change()
				}
				require.NoError(t, m.somePast().check(m.rig, m.random))
				require.NoError(t, m.checkChanges(m.somePast(), m.kept[len(m.kept)-1]))
				hidden += m.checkRetired(found)
			}
			require.Positive(t, hidden)
			m.collectAll(m.now())
			m.endsClean(m.rig)
			require.Empty(t, m.shard(testShard).retired)
			require.Zero(t, m.count(kindSpan(testShard, kindRetired)))
		})
	}
}

// newNightsRig has a run whose rows have the keys 1 and 2, and another with 3 and 4.
func newNightsRig(t *testing.T) *rig {
	r := newRig(t)
	r.payloadLayout = []columns.Field{columns.Number}
	r.importAll(map[string]string{"a": smallNumber(1), "c": smallNumber(2)})
	r.importAll(map[string]string{"b": smallNumber(3), "d": smallNumber(4)})
	return r
}

func TestAPurgeDropsARetiredRunAndMasksOneThatLosesSome(t *testing.T) {
	r := newNightsRig(t)
	load := r.claimToRetire(ranks(1, 3))
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
	r.collectAll(r.now())
	r.rewriteRuns(func(Stack) Rewrites { return Rewrites{} })

	runs := slices.Concat(r.lanes()...)
	require.Len(t, runs, 1)
	require.EqualValues(t, 1, runs[0].Masks.Entries)
	require.Empty(t, r.shard(testShard).retired)
	r.sees(r.snapshot(), "d="+smallNumber(4))
}

func TestWritersMeetARetirementAsTheyDoDeletions(t *testing.T) {
	r := newNightsRig(t)
	load := r.claimToRetire(ranks(1, 2))
	r.prepare(load)
	require.NotNil(t, r.blocked(r.try(del("a", smallNumber(1)))).Load)
	r.write(del("b", smallNumber(3)), put("e", smallNumber(2)))
	require.Empty(t, r.conflicts(load))

	early := r.snapshot()
	r.publish(load)
	r.end(load, true)
	require.True(t, fault.Is(r.prewrite(early, put("c", smallNumber(9))), fault.Conflict))
	r.write(put("c", smallNumber(9)))
	r.sees(r.snapshot(), "c="+smallNumber(9), "d="+smallNumber(4), "e="+smallNumber(2))
}

func TestARetirementFailsIfOneOfItsEntriesWasWrittenSinceItsJobRead(t *testing.T) {
	r := newNightsRig(t)
	load := r.claimToRetire(ranks(1, 2))
	r.write(handOver("a", smallNumber(1), smallNumber(9)))
	r.prepare(load)
	_, err := r.Conflicts(t.Context(), testShard, load.ID(), 1)
	require.Equal(t, CodeRowChanged, fault.From(err).Code)
}

func TestALoadThatWantsARetiringKeyFindsItsRival(t *testing.T) {
	r := newNightsRig(t)
	removal := r.claimToRetire(ranks(1, 2))
	removal.Shared = true
	r.prepare(removal)
	for name, rivals := range map[string]int{"a": 1, "b": 0, "e": 0} {
		load := r.claim(false)
		load.Shared, load.Job = true, uint64(name[0])
		r.stage(load, map[string]string{name: smallNumber(9)})
		r.prepare(load)
		found, err := r.Overlapping(t.Context(), testShard, load.ID())
		require.NoError(t, err)
		require.Len(t, found, rivals, name)
	}
}

func TestACheckReadsARunThatItsBoundsCallRetired(t *testing.T) {
	r := newNightsRig(t)
	load := r.claimToRetire(ranks(1, 1))
	r.prepare(load)
	r.publish(load)
	r.end(load, true)
	check := func() (problems []error) {
		denied := func(err error) { problems = append(problems, err) }
		require.NoError(t, r.checkOneScan(r.layout(), Read{Snapshot: r.snapshot(), Spans: wholeIndex(), Denied: denied, Unordered: true}, nil))
		return problems
	}
	require.Empty(t, check())

	byAge(slices.Concat(r.lanes()...))[0][0].Bounds.Payload[0] = ranks(1, 1)
	r.sees(r.snapshot(), "b="+smallNumber(3), "d="+smallNumber(4))
	require.ErrorContains(t, errors.Join(check()...), "not retired")
}

func TestAnEarlierLockOnARetiringRowIsAContender(t *testing.T) {
	r := newRig(t)
	row := func(id int) []byte {
		return append(IndexSpan(testShard, testTable, schema.PrimaryID).Lo, smallNumber(id)...)
	}
	load := r.claimToRetire(ranks(1, 2))
	load.Retires.Fields[schema.PrimaryID] = packed.RowField{InKey: true, Layout: []columns.Field{columns.Number}}
	inside := r.snapshot()
	require.NoError(t, r.prewrite(inside, Mutation{Op: Delete, Key: row(2)}))
	require.NoError(t, r.prewrite(r.snapshot(), Mutation{Op: Delete, Key: row(3)}))
	r.prepare(load)
	owners, err := r.Contenders(testShard, load.ID())
	require.NoError(t, err)
	require.Len(t, owners, 1)
	require.Equal(t, inside.At, owners[0].Start)
}
