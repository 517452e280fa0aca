//go:build testhooks

package staging

import (
	"context"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
)

func TestEachGuardOfAHeldFileIsNeeded(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	stalled := func(t *testing.T) (nodes [4]*node, w *Writer) {
		nodes = openNodes(t)
		resume := nodes[1].stallDisk()
		building, end := context.WithCancel(t.Context())
		w, _ = nodes[1].writeHeld(building, t, 3*extentSize+100)
		require.NoError(t, errors.Join(w.Close(), w.Durable(building)))
		t.Cleanup(func() { end(); resume(); <-w.naming; _ = w.partial.held.awaitWritten() })
		return nodes, w
	}
	t.Run("a file with holes passes for whole", func(t *testing.T) {
		defer testhook.Set("held-file-is-named-before-it-is-written")()
		nodes, w := stalled(t)
		<-w.naming
		k := key{0, w.File()}
		require.True(t, nodes[1].sealed(k))
		require.Error(t, nodes[1].compare(k))
	})
	t.Run("a file that is on its way to the disk is taken for lost", func(t *testing.T) {
		defer testhook.Set("held-file-is-not-awaited")()
		nodes, w := stalled(t)
		for _, n := range nodes[2:] {
			require.NoError(t, os.Remove(n.path(key{0, w.File()})))
		}
		require.ErrorAs(t, nodes[1].Secure(t.Context(), 0, []File{w.File()}), new(*LostError))
	})
}
