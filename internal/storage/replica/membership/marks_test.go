package membership_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// An entry is committed, applied and read before the metas hear of it. So a log that reaches their marks can still lack
// one, and the two that answer then look just as they do when nothing is lacking.
func TestTheMetasMarksCannotSpareAnAbsentReplica(t *testing.T) {
	for name, copied := range map[string]int{"an empty disk": 0, "an old disk": 1} {
		w := newWorld(0, 3, 0, "")
		require.True(t, w.recovers())
		absent, restarted, steady := w.nodes[0], w.nodes[1], w.nodes[2]
		marked := restarted.disk.last()
		restarted.copies = append(restarted.copies, restarted.disk)
		w.isolate(steady)
		require.True(t, w.recovers())
		w.stop(absent, false)
		w.stop(restarted, false)
		w.spoil(restarted, copied)
		clear(w.cut)
		w.start(restarted)
		require.True(t, steady.disk.last().Covers(marked), name)
		require.False(t, w.recovers(), name)

		w.flaw = trustsItsDisk
		func() {
			defer func() { require.Contains(t, recover(), "in place of", name) }()
			w.recovers()
		}()
	}
}

// sameMachines never draws a reboot or a move.
type sameMachines struct{}

func (sameMachines) Uint64() uint64 { return math.MaxUint64 }

func TestOnlyADiskThatReachesItsOwnMarkSparesAnAbsentReplica(t *testing.T) {
	for name, copied := range map[string]int{"an empty disk": 0, "an old disk": 1, "the current disk": 2} {
		w := newWorld(0, 3, 0, "")
		w.machines = rand.New(sameMachines{})
		require.True(t, w.recovers())
		absent, restarted, steady := w.nodes[0], w.nodes[1], w.nodes[2]
		restarted.copies = append(restarted.copies, restarted.disk)
		w.isolate(steady)
		require.True(t, w.recovers())
		w.stop(absent, false)
		w.stop(restarted, false)
		w.spoil(restarted, copied)
		clear(w.cut)
		w.start(restarted)
		require.Equal(t, copied == 2, w.recovers(), name)
	}
}
