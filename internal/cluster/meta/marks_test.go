package meta

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/volatile"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

func TestMarksProveALogOnlyIfMostAreCurrentAndItReachesThem(t *testing.T) {
	urls := map[string]string{"a": "url-a", "b": "url-b", "c": "url-c"}
	at := func(term, index uint64) metarpc.LogPosition {
		return metarpc.LogPosition{LastTerm: term, LastIndex: index}
	}
	for name, test := range map[string]struct {
		change func(restarted, ranOn *metarpc.Status)
		proven bool
	}{
		"as it is":                 {func(_, _ *metarpc.Status) {}, true},
		"an empty disk":            {func(r, _ *metarpc.Status) { r.Copy = metarpc.Copy{} }, true},
		"a mark past the log":      {func(r, _ *metarpc.Status) { r.Mark.Log = at(2, 11) }, false},
		"a mark of a later term":   {func(r, _ *metarpc.Status) { r.Mark.Log = at(3, 9) }, false},
		"a reboot":                 {func(r, _ *metarpc.Status) { r.Mark = metarpc.Mark{} }, false},
		"a mark of another member": {func(r, _ *metarpc.Status) { r.Mark.Member = 9 }, false},
		"a mark of another era":    {func(r, _ *metarpc.Status) { r.Mark.Era = "later" }, false},
		"both have restarted":      {func(_, o *metarpc.Status) { o.Mark.RanOn = false }, false},
		"one was given up":         {func(r, _ *metarpc.Status) { r.GivenUp = []string{"c"} }, false},
	} {
		disk := metarpc.Copy{
			Log: at(2, 10), Members: map[string]uint64{"url-a": 1, "url-b": 2, "url-c": 3},
			Cluster: topology.Cluster{Eras: []topology.Era{{ID: "era"}}},
		}
		metas := []metarpc.Status{
			{Name: "a"},
			{Name: "b", Live: true, Copy: disk, Mark: metarpc.Mark{Era: "era", Member: 2, Log: at(2, 10)}},
			{Name: "c", Live: true, Copy: disk, Mark: metarpc.Mark{Era: "era", Member: 3, Log: at(2, 8), RanOn: true}},
		}
		test.change(&metas[1], &metas[2])
		assert.Equal(t, test.proven, provenByMarks(metas[2], metas, urls), name)
	}
}

func TestAMarkStandsStillBetweenSessionsAndOutlastsItsProcess(t *testing.T) {
	dir := t.TempDir()
	m, mark := newMarker(volatile.Machine, dir), metarpc.Mark{Era: "era", Member: 7}
	raise := func(index uint64) error {
		_, err := m.raise(t.Context(), metarpc.Mark{Era: "era", Log: metarpc.LogPosition{LastTerm: 1, LastIndex: index}})
		return err
	}
	require.NoError(t, m.begin(mark))
	require.NoError(t, raise(100))
	require.NoError(t, raise(5))
	m.end()
	require.Error(t, raise(200))
	mark.Log = metarpc.LogPosition{LastTerm: 1, LastIndex: 100}
	require.Equal(t, mark, newMarker(volatile.Machine, dir).get())
}
