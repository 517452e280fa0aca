package replica_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/test/knownbug"
)

// Its process answers pings and writes its log, as when its store waits for a flush.
func TestALeaderThatAppliesNothingSaysSoAndHandsOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "a")
	c.expect([]string{"a"}, 1, 2, 3)
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(1).Leads(0)) })
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	c.node(1).machine.intercept(func(int) error {
		<-held
		return nil
	})
	go func() { _, _ = c.write(t.Context(), 0, "b") }()
	time.Sleep(100 * tick)
	knownbug.Open(t, "a node that applies nothing counts as healthy", func() error {
		if !c.node(1).Status()[0].Stalled {
			return errors.New("it is not stalled")
		}
		return nil
	})
}
