package store

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/store/remote"
)

// heated is a leader whose readers do as it asks.
type heated struct {
	heat
	now   time.Time
	idle  float64
	asked remote.Relief
}

func newHeated(cores int, idle float64) *heated {
	h := &heated{now: time.Unix(1, 0), idle: idle}
	h.keys, h.cores, h.spare = map[uint64]demand{}, func() int { return cores }, func() float64 { return h.idle }
	return h
}

// read has the hot key read so often a second, each time beside so many others. It returns the fewest relays asked for.
func (h *heated) read(perSecond, others int, length time.Duration) (fewest int) {
	fewest = mostRelays
	for end, n := h.now.Add(length), 0; h.now.Before(end); {
		reads := max(h.asked.Relays, leastGathered*min(h.asked.Relays, 1), 1)
		h.now = h.now.Add(time.Duration(reads) * time.Second / time.Duration(perSecond))
		h.asked = h.note([]byte("hot"), reads, h.asked, h.now)
		for range reads * others {
			n++
			h.note(fmt.Append(nil, n), 1, remote.Relief{}, h.now)
		}
		fewest = min(fewest, h.asked.Relays)
	}
	return fewest
}

func TestOnlyAKeyThatFillsItsNodeGetsRelays(t *testing.T) {
	for _, c := range []struct {
		cores, perSecond, others int
		idle                     float64
		relays                   int
	}{
		{cores: 1, perSecond: 1000, relays: 10},
		{cores: 1, perSecond: 30_000, relays: 10},
		{cores: 1, perSecond: 400, others: 2, relays: 4},
		{cores: 1, perSecond: 60, others: 3, relays: 1},
		{cores: 1, perSecond: 20},
		{cores: 16, perSecond: 400},
		{cores: 0, perSecond: 1000},
		{cores: 1, perSecond: 1000, idle: 0.2},
		{cores: 1, perSecond: 1000, others: 20},
	} {
		h := newHeated(c.cores, c.idle)
		h.read(c.perSecond, c.others, 3*time.Second)
		require.Equal(t, c.relays, h.asked.Relays, "%+v", c)
		require.InDelta(t, float64(c.relays*max(c.relays, leastGathered))/float64(c.perSecond), h.asked.Apart.Seconds(), 0.01, "%+v", c)
	}
}

func TestNodesOnOneMachineRelieveNoneOfEachOther(t *testing.T) {
	for machines, cores := range map[int]int{1: 0, 4: 2, 16: 8} {
		layout := &placement.Map{Nodes: map[placement.NodeID]placement.Node{}}
		for id := range placement.NodeID(16) {
			machine := fmt.Sprint("machine", int(id)%machines)
			layout.Nodes[id] = placement.Node{ID: id, Live: true, Cores: 8, Addr: machine + ":1", BootID: machine}
		}
		require.Equal(t, cores, coresToRelieve(layout, 1), machines)
	}
}

func TestRelaysStayWhileTheyAreNeeded(t *testing.T) {
	h := newHeated(1, 0)
	h.read(1000, 0, 3*time.Second)
	h.idle = 0.4
	require.Equal(t, 10, h.read(1000, 0, 10*time.Second), "the relief itself leaves time to spare")

	for _, late := range []time.Duration{0, heatWindow / 3, heatWindow - time.Millisecond} {
		successor := newHeated(1, 0.4)
		successor.note([]byte("other"), 1, remote.Relief{}, successor.now)
		successor.now, successor.asked = successor.now.Add(late), h.asked
		require.Equal(t, 10, successor.read(1000, 0, 3*time.Second))
	}

	h.idle = 0.9
	require.GreaterOrEqual(t, h.read(1000, 0, time.Second), 7)
	require.Zero(t, h.read(1000, 0, 6*time.Second))

	h.idle = 0
	h.read(1000, 0, 2*time.Second)
	stale := h.asked
	require.Equal(t, 10, stale.Relays)
	require.Zero(t, h.note([]byte("hot"), 1, stale, h.now.Add(time.Minute)), "the key has cooled")
}
