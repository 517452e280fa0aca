package check

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
)

func TestACheckYieldsToALargeImportButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waited := func(bytes int64, lasts time.Duration) time.Duration {
			began, ended := time.Now(), make(chan struct{})
			defer time.AfterFunc(lasts, func() { close(ended) }).Stop()
			yieldToImports(t.Context(), func() ([]*catalog.Job, <-chan struct{}) {
				if time.Since(began) >= lasts {
					return nil, nil
				}
				return []*catalog.Job{{State: fence.Running, Claimed: true}}, ended
			}, func(context.Context, uint64) (catalog.Job, error) {
				return catalog.Job{Progress: catalog.Progress{Bytes: bytes}}, nil
			})
			return time.Since(began)
		}
		require.Zero(t, waited(1000, time.Hour))
		require.Equal(t, time.Second, waited(largeImport, time.Second))
		require.Equal(t, longestYield, waited(largeImport, time.Hour))
	})
}
