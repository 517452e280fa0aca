//go:build linux

package links

import (
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/faults/netns"
)

// A stream that outlasts a cut stays dead until TCP's next try, which may be two minutes after the repair.
func TestAMetaEndsTheRaftStreamsThatACutHasStopped(t *testing.T) {
	t.Parallel()
	c := startWithMetas(t, 3)
	var followers []*netns.Host
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		followers = nil
		for _, m := range c.Local.Metas() {
			log := c.Log(m.Name)
			require.Contains(collect, log, "this meta has caught up")
			if strings.Contains(log, "this meta is elected") {
				followers = append(followers, c.hosts[m.Name])
			} else {
				followers = slices.Insert(followers, 0, c.hosts[m.Name])
			}
		}
	}, 2*time.Minute, 100*time.Millisecond)
	a, b := followers[0], followers[1]
	awaitStreams := func(want func(open, stuck int) bool) {
		list := slices.Concat(a.Prefix, strings.Fields("ss -Htn state established sport = :4201 dst "+b.IP))
		require.EventuallyWithT(t, func(collect *assert.CollectT) {
			out, err := exec.CommandContext(t.Context(), list[0], list[1:]...).Output()
			require.NoError(collect, err)
			open, stuck := 0, 0
			for line := range strings.Lines(string(out)) {
				if open++; strings.Fields(line)[1] != "0" {
					stuck++
				}
			}
			require.True(collect, want(open, stuck), string(out))
		}, 2*time.Minute, 200*time.Millisecond)
	}
	awaitStreams(func(open, _ int) bool { return open >= 3 })
	for _, ends := range [][2]*netns.Host{{a, b}, {b, a}} {
		_, err := netns.Drop(netns.All, ends[0], ends[1])
		require.NoError(t, err)
	}
	awaitStreams(func(_, stuck int) bool { return stuck > 0 })
	awaitStreams(func(_, stuck int) bool { return stuck == 0 })
}
