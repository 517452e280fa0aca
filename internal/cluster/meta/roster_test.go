package meta

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/test/knownbug"
)

var threeMetas = topology.Roster{Version: 6, Peers: map[string]string{"b": "b:4100", "c": "c:4100", "d": "d:4100"}}

func startedWith(t *testing.T, dir string, flags map[string]string) *server {
	s := &server{Config: Config{Name: "b", Dir: dir, Peers: flags}}
	require.NoError(t, s.loadRoster())
	return s
}

func TestFlagsChangeOnlyTheAddressesOfAStoredRoster(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, startedWith(t, dir, map[string]string{"a": "a:4100", "b": "b:4100"}).adopt(threeMetas))
	require.Equal(t, threeMetas, startedWith(t, dir, map[string]string{"b": "b:4100"}).roster.Load().Roster)
	moved := map[string]string{"b": "b:5100", "c": "c:5100", "d": "d:5100"}
	require.Equal(t, moved, startedWith(t, dir, moved).peers())
}

func TestFlagsThatFollowedOnlyTheFirstOfTwoMovesDoNotUndoTheSecond(t *testing.T) {
	dir := t.TempDir()
	s := startedWith(t, dir, threeMetas.Peers)
	first := topology.Roster{Version: 7, Peers: map[string]string{"b": "b:4100", "c": "c:4100", "d": "e:4100"}}
	second := topology.Roster{Version: 8, Peers: map[string]string{"b": "b:4100", "c": "c:4100", "d": "f:4100"}}
	require.NoError(t, s.adopt(first))
	require.NoError(t, s.adopt(second))
	found := startedWith(t, dir, first.Peers).peers()["d"]
	knownbug.Open(t, "metas-forget-a-moved-peer-at-a-power-cut", func() error {
		if found != second.Peers["d"] {
			return fmt.Errorf("it looks for d at %s", found)
		}
		return nil
	})
}

func TestNoMetaStopsForOneThatStartedFromAnOldDisk(t *testing.T) {
	s := startedWith(t, t.TempDir(), threeMetas.Peers)
	require.NoError(t, s.adopt(threeMetas))
	require.False(t, s.isLeftOutBy(metarpc.Status{RosterVersion: 3, Peers: map[string]string{"c": "c:4100"}}))
	rival := metarpc.Status{RosterVersion: 6, Peers: threeMetas.Peers, GivenUp: []string{"b", "d"}}
	require.True(t, s.isLeftOutBy(rival))
	rival.Refusal = "the catalog is behind"
	require.False(t, s.isLeftOutBy(rival))
}
