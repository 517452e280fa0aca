package meta

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/placement"
)

// ward has nodes that poll every second, and stores the verdicts as the elected meta does.
type ward struct {
	chart
	nodes map[placement.NodeID]placement.Node
	now   time.Duration
}

const unheard = -1

func newWard(size int) *ward {
	w := &ward{nodes: map[placement.NodeID]placement.Node{}}
	for i := range placement.NodeID(size) {
		w.nodes[i+1] = placement.Node{ID: i + 1, Live: true}
	}
	w.pass(time.Minute)
	return w
}

// pass has the first nodes say that they are so far behind. It returns how many are then slow, and overtaxed.
func (w *ward) pass(length time.Duration, behind ...time.Duration) (counts [2]int) {
	behind = append(behind, make([]time.Duration, len(w.nodes))...)
	for end := w.now + length; w.now < end; w.now += time.Second {
		for id, node := range w.nodes {
			if behind[id-1] != unheard {
				w.polled(metarpc.Poll{Lease: leaseOf(node), Behind: behind[id-1]}, w.now, time.Now())
			}
		}
		counts = [2]int{}
		for id, verdict := range w.examine(examination{nodes: w.nodes, now: w.now, rebuildAfter: time.Hour}) {
			w.nodes[id] = placement.Node{ID: id, Live: verdict.live, Slow: verdict.slow, Overtaxed: verdict.overtaxed}
			for i, is := range []bool{verdict.slow, verdict.overtaxed} {
				if is {
					counts[i]++
				}
			}
		}
	}
	return counts
}

var allWell, oneSlow, oneOvertaxed = [2]int{}, [2]int{1, 0}, [2]int{1, 1}

const far = 10 * time.Second

func TestANodeStaysSlowTheLongerItHasBeenBehind(t *testing.T) {
	w := newWard(6)
	require.Equal(t, allWell, w.pass(time.Minute, 2*time.Second))
	require.Equal(t, oneSlow, w.pass(10*time.Second, far))
	require.Equal(t, oneSlow, w.pass(15*time.Second))
	require.Equal(t, allWell, w.pass(10*time.Second))
	require.Equal(t, oneSlow, w.pass(10*time.Second, far))
	require.Equal(t, oneSlow, w.pass(30*time.Second))
	require.Equal(t, allWell, w.pass(10*time.Second))
}

func TestNoNodeIsBehindWhereAllAre(t *testing.T) {
	require.Equal(t, allWell, newWard(6).pass(10*time.Minute, 3*far, far, far, far, far, far))
}

func TestANodeThatStaysBehindGivesUpItsReplicasForAWhile(t *testing.T) {
	w := newWard(6)
	require.Equal(t, oneSlow, w.pass(overtaxing-5*time.Second, far))
	require.Equal(t, oneOvertaxed, w.pass(5*time.Second, far))
	w.chart, w.now = chart{}, 0 // an election
	require.Equal(t, [2]int{0, 1}, w.pass(19*time.Minute))
	require.Equal(t, allWell, w.pass(2*time.Minute))
}

func TestANodeThatHasGoneIsNoLongerOvertaxed(t *testing.T) {
	w := newWard(6)
	require.Equal(t, oneOvertaxed, w.pass(overtaxing, far))
	require.Equal(t, [2]int{0, 1}, w.pass(time.Minute, unheard))
	require.Equal(t, allWell, w.pass(time.Hour, unheard))
}

func TestOnlyOneNodeInAHundredIsOvertaxed(t *testing.T) {
	require.Equal(t, [2]int{2, 1}, newWard(6).pass(10*time.Minute, far, far))
	require.Equal(t, [2]int{6, 3}, newWard(200).pass(3*time.Minute, far, far, far, far, far, far))
}

func TestANodeThatWasAwayIsNotBlamedForCatchingUp(t *testing.T) {
	w := newWard(6)
	w.pass(time.Minute, unheard)
	require.Equal(t, oneSlow, w.pass(3*time.Minute, far))
	require.Equal(t, allWell, w.pass(time.Second))

	w.pass(time.Minute, unheard)
	require.Equal(t, oneOvertaxed, w.pass(longestExcuse+overtaxing+time.Second, far), "unless it never does")
}

func TestABriefLapseIsNoLongExcuse(t *testing.T) {
	w := newWard(6)
	w.pass(6*time.Second, unheard)
	require.False(t, w.nodes[1].Live)
	require.Equal(t, oneOvertaxed, w.pass(overtaxing+15*time.Second, far))
}

func TestALaggingNodeIsSlowWithoutAJobIfEntriesWaitForIt(t *testing.T) {
	for behind, isSlow := range map[time.Duration]bool{0: false, time.Second: true} {
		e := during("abcabc")
		for id, v := range e.vitals {
			lag := ms
			if id == 1 {
				lag, v.poll.Behind = time.Second, behind
			}
			v.lags = [lagSamples]time.Duration(slices.Repeat([]time.Duration{lag}, lagSamples))
			e.vitals[id] = v
		}
		e.jobRuns = false
		verdicts, _ := diagnose(e)
		require.Equal(t, isSlow, verdicts[1].slow)
	}
}
