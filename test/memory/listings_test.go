//go:build linux

package memory

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestManyClientsListColumnsInTurn(t *testing.T) {
	w := startWith(t, 256, 1, 1)
	for i := range 30 {
		w.do(fmt.Sprintf("CREATE TABLE t%d (%s)", i, listOf(300, "c%d INT")))
	}
	var clients errgroup.Group
	for range 100 {
		clients.Go(func() error {
			const query = "SELECT column_type FROM information_schema.columns WHERE table_name = 't7' AND column_name = 'c7'"
			return w.dbs[0].QueryRowContext(w.ctx, query).Scan(new(string))
		})
	}
	require.NoError(t, clients.Wait())
	w.requirePeakBelow(256)
}
