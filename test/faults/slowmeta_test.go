//go:build linux

package faults

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/storage/health"
)

func TestElectedMetaOnAFullLinkLosesItsPlace(t *testing.T) { fillElectedMetasLink(t, false) }

func TestElectedMetaOnAFullLinkLosesItsPlaceWhileAnotherIsAway(t *testing.T) {
	fillElectedMetasLink(t, true)
}

func fillElectedMetasLink(t *testing.T, anotherIsAway bool) {
	needNamespaces(t)
	t.Parallel()
	c := startCluster(t, 3)
	metas := c.awaitHealth(t).Metas
	victim := metas[slices.IndexFunc(metas, func(m health.Meta) bool { return m.Elected })].Name
	if anotherIsAway {
		c.Kill(metas[slices.IndexFunc(metas, func(m health.Meta) bool { return !m.Elected })].Name)
	}
	_, err := c.hosts[victim].Throttle("1mbit")
	require.NoError(t, err)

	ctx, cancel := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	for i := range 8 * len(c.dbs) {
		clients.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_, _ = c.dbs[i%len(c.dbs)].ExecContext(ctx, "SHOW IMPORT JOBS") // only to fill the link
			}
		})
	}
	require.Eventually(t, func() bool {
		report, err := sqlclient.Status(ctx, c.dbs[0])
		return err == nil && slices.ContainsFunc(report.Metas, func(m health.Meta) bool { return m.Elected && m.Name != victim })
	}, 2*time.Minute, 200*time.Millisecond, "%s is still elected", victim)
}
