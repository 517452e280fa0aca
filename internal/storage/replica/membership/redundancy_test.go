package membership

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"bulkhead/internal/cluster/placement"
)

func TestAReplicaIsSpareOnlyIfOthersHaveAllOfIt(t *testing.T) {
	type copies = map[placement.NodeID]Copy
	at := func(index uint64) Position { return Position{Term: 2, Index: index} }
	good, behind := Copy{Base: 5, Commit: 9, Last: at(9)}, Copy{Base: 1, Commit: 3, Last: at(3)}
	damaged, lagging, moved := good, good, good
	damaged.Damaged, lagging.Lagging, moved.Version = true, true, 1
	const none = "no other node has a good copy"
	for name, c := range map[string]struct {
		copies  copies
		stopped *Position
		want    string
	}{
		"both are good":                      {copies{2: good, 3: good}, nil, ""},
		"one is damaged too":                 {copies{2: damaged, 3: good}, nil, ""},
		"both are damaged":                   {copies{2: damaged, 3: damaged}, nil, none},
		"the good one needs a snapshot":      {copies{2: damaged, 3: behind}, nil, none},
		"one is silent":                      {copies{2: good}, nil, "c does not answer"},
		"one has just discarded its own":     {copies{2: {}, 3: good}, nil, "b is not in step"},
		"one is catching up":                 {copies{2: lagging, 3: good}, nil, "b is not in step"},
		"the catalog lacks the members":      {copies{2: moved, 3: good}, nil, "b is not in step"},
		"one has all of a stopped log":       {copies{3: good}, new(at(9)), ""},
		"the stopped log has more":           {copies{3: good}, new(at(10)), "b does not answer"},
		"only a damaged one has all of that": {copies{3: damaged}, new(at(9)), "b does not answer"},
	} {
		err := Redundancy{
			Self: 1, Place: placement.Shard{Replicas: []placement.NodeID{1, 2, 3}}, Copies: c.copies, Stopped: c.stopped,
			Nodes: map[placement.NodeID]placement.Node{2: {Name: "b"}, 3: {Name: "c"}},
		}.Check()
		if c.want == "" {
			assert.NoError(t, err, name)
		} else {
			assert.EqualError(t, err, c.want, name)
		}
	}
	assert.EqualError(t, Redundancy{Self: 1, Place: placement.Shard{Replicas: []placement.NodeID{1}}, Stopped: new(at(9))}.Check(), none)
}

func TestLogsWithoutDataDoNotWaitForEachOtherToCatchUp(t *testing.T) {
	good := Copy{Base: 5, Commit: 9, Last: Position{Term: 2, Index: 9}}
	check := func(logOnly bool, reached uint64, other Copy) error {
		return Redundancy{
			Self: 1, Place: placement.Shard{Replicas: []placement.NodeID{1, 2, 3}}, Nodes: map[placement.NodeID]placement.Node{2: {Name: "b"}},
			Copies: map[placement.NodeID]Copy{2: other, 3: good}, Reached: &Position{Term: 2, Index: reached}, LogOnly: logOnly,
		}.Check()
	}
	stuck := Copy{Last: Birth, Lagging: true, Damaged: true}
	assert.NoError(t, check(true, 9, stuck))
	assert.EqualError(t, check(true, 10, stuck), "it may have writes that only b had too")
	assert.EqualError(t, check(false, 9, stuck), "b is not in step")
	assert.EqualError(t, check(true, 9, Copy{}), "b is not in step")
}

func TestALogIsKeptForReplicasThatMayHaveStartedFromOldCopies(t *testing.T) {
	waiting := Copy{Base: 5, Commit: 9, Last: Position{Term: 2, Index: 9}, Waiting: true}
	check := func(logRuns bool, end uint64) error {
		return Redundancy{
			Self: 1, Place: placement.Shard{Replicas: []placement.NodeID{1, 2, 3}}, Nodes: map[placement.NodeID]placement.Node{3: {Name: "c"}},
			Copies: map[placement.NodeID]Copy{2: waiting, 3: waiting}, Stopped: &Position{Term: 2, Index: end}, LogRuns: logRuns,
		}.Check()
	}
	assert.NoError(t, check(true, 9))
	assert.EqualError(t, check(true, 10), "it may have writes that only c had too")
	assert.NoError(t, check(false, 10), "they could never get the entry, and wait for this node")
}

// The third node has the entries up to 3. Emptying the two others would lose those that they have cut from their logs.
func TestTwoStoresThatDoNotOpenAreKeptForWritesThatOnlyTheyHave(t *testing.T) {
	end := Position{Term: 2, Index: 9}
	check := func(ownBase, otherBase uint64) error {
		return Redundancy{
			Self: 1, Place: placement.Shard{Replicas: []placement.NodeID{1, 2, 3}}, Nodes: map[placement.NodeID]placement.Node{3: {Name: "c"}},
			Reached: &end, LogOnly: true, LogRuns: true, Base: ownBase, Copies: map[placement.NodeID]Copy{
				2: {Base: otherBase, Commit: 9, Last: end, Damaged: true},
				3: {Base: 1, Commit: 3, Last: Position{Term: 2, Index: 3}, Lagging: true},
			},
		}.Check()
	}
	assert.ErrorContains(t, check(5, 5), "c lacks confirmed writes that only damaged stores still have")
	assert.EqualError(t, check(3, 5), "c is not in step")
	assert.EqualError(t, check(5, 3), "c is not in step")
}
