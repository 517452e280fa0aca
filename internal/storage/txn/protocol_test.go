package txn

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/storage/shard"
	"bulkhead/internal/storage/store/remote"
)

var (
	began    = schema.Table{ID: 1, Name: "t", Generation: 4, LastLoad: mvcc.At(5, 0)}
	start    = mvcc.At(10, 1)
	commitAt = mvcc.At(12, 1)
)

func key(id int, name string) []byte {
	return append(codec.AppendPrefix(nil, id, began.ID, schema.PrimaryID), name...)
}

func only(table *schema.Table) Tables { return func(schema.TableID) *schema.Table { return table } }

func twoShards(t *testing.T) *Protocol {
	p, err := NewProtocol(start, only(&began), []shard.Mutation{{Op: shard.Put, Key: key(2, "a")}, {Op: shard.Lock, Key: key(1, "b")}})
	require.NoError(t, err)
	return p
}

func resolve(commit mvcc.Timestamp) remote.Proposal {
	return remote.Proposal{Shard: 1, Command: shard.Command{Resolve: &shard.Resolve{Start: start, Commit: commit}}}
}

func TestChangedTableRefusesTheCommit(t *testing.T) {
	altered := began
	altered.Generation++
	for name, now := range map[string]*schema.Table{"altered": &altered, "dropped": nil} {
		t.Run(name, func(t *testing.T) {
			p := twoShards(t)
			_, err := p.Decision(commitAt, only(now))
			require.True(t, fault.Is(err, fault.Conflict))
			rollBack := remote.Proposal{Shard: 2, Command: shard.Command{Decide: &shard.Decide{Start: start}}}
			require.Equal(t, []remote.Proposal{rollBack, resolve(0)}, p.Cleanup())
		})
	}
}

func TestEachPrewriteHasTheLoadsOfItsOwnSnapshot(t *testing.T) {
	loaded, later := began, start+1
	loaded.LastLoad = mvcc.At(8, 0)
	mutations := []shard.Mutation{{Op: shard.Put, Key: key(1, "a")}, {Op: shard.Put, Key: key(1, "b")}}
	p, err := NewProtocol(start, only(&loaded), mutations, start, later)
	require.NoError(t, err)
	p.passed = []passedLoad{{began.ID, began.LastLoad, start}}
	prewrites := p.Prewrites()
	require.Equal(t, began.LastLoad, prewrites[0].Command.Prewrite.LastLoad[began.ID])
	require.Equal(t, loaded.LastLoad, prewrites[1].Command.Prewrite.LastLoad[began.ID])
}

func TestOnlyThePrimarysAnswerCounts(t *testing.T) {
	decided := func(result shard.Result, err error) (*Protocol, error) {
		p := twoShards(t)
		_, refusal := p.Decision(commitAt, only(&began))
		require.NoError(t, refusal)
		return p, p.Decided(result, err)
	}
	p, err := decided(shard.Result{Outcome: shard.Outcome{Decided: true, Commit: commitAt}}, nil)
	require.NoError(t, err)
	require.Equal(t, []remote.Proposal{resolve(commitAt)}, p.Cleanup())

	p, err = decided(shard.Result{Outcome: shard.Outcome{Decided: true}}, nil)
	require.True(t, fault.Is(err, fault.Conflict))
	require.Equal(t, []remote.Proposal{resolve(0)}, p.Cleanup())

	for _, kind := range []fault.Kind{fault.Unavailable, fault.TooOld} {
		p, err = decided(shard.Result{}, fault.New(kind, "no answer"))
		require.ErrorIs(t, err, ErrUnknown)
		require.False(t, fault.Is(err, fault.Conflict, fault.TooOld, fault.Unavailable), "it must not look retryable")
		require.Empty(t, p.Cleanup())
	}
}

func TestLargeTransactionGoesInBatchesUpToItsLimit(t *testing.T) {
	var b buffer
	var err error
	value := make([]byte, 100<<10)
	for n := 0; err == nil; n++ {
		err = b.add(write{Mutation: shard.Mutation{Op: shard.Put, Key: key(n%2, fmt.Sprint(n)), Value: value}}, UsualSize)
	}
	require.Equal(t, CodeTooLarge, fault.From(err).Code)
	require.InDelta(t, UsualSize, b.size, float64(2*len(value)))

	p, err := NewProtocol(start, only(&began), mutationsOf(&b))
	require.NoError(t, err)
	var sent []shard.Mutation
	for _, proposal := range p.Prewrites() {
		require.Less(t, len(proposal.Command.Encode()), 2*prewriteSize)
		sent = append(sent, proposal.Command.Prewrite.Mutations...)
	}
	require.Len(t, sent, b.tree.Len())
}

func TestOnlyTheFirstWriteOfAKeyReleasesItsOwner(t *testing.T) {
	k := key(0, "x")
	put := func(owner string) shard.Mutation { return shard.Mutation{Op: shard.Put, Key: k, Value: []byte(owner)} }
	del := func(owner string) shard.Mutation {
		return shard.Mutation{Op: shard.Delete, Key: k, Releases: []byte(owner)}
	}
	for _, c := range []struct {
		steps []shard.Mutation
		want  shard.Mutation
	}{
		{[]shard.Mutation{del("1"), put("2")}, shard.Mutation{Op: shard.Put, Key: k, Value: []byte("2"), Releases: []byte("1")}},
		{[]shard.Mutation{del("1"), put("2"), del("2")}, del("1")},
		{[]shard.Mutation{put("2"), del("2")}, shard.Mutation{Op: shard.Delete, Key: k}},
	} {
		var b buffer
		for _, m := range c.steps {
			require.NoError(t, b.add(write{Mutation: m}, UsualSize))
		}
		require.Equal(t, []shard.Mutation{c.want}, mutationsOf(&b))
	}
}

func mutationsOf(b *buffer) []shard.Mutation {
	mutations, _ := b.all()
	return mutations
}

func TestTheLargestTransactionGoesByTheSmallestNode(t *testing.T) {
	for want, nodes := range map[int][]placement.Node{
		UsualSize: {{Memory: 200 << 20}, {Memory: 64 << 30}},
		512 << 20: {{Memory: 64 << 30}, {Memory: 5 << 30}, {Memory: 200 << 20, GivenUp: true}},
		1 << 30:   {{Memory: 64 << 30}},
	} {
		m := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}
		for id, node := range nodes {
			m.Nodes[placement.NodeID(id)] = node
		}
		require.Equal(t, want, largestOn(m))
	}
}
