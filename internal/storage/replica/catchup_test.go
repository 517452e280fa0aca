package replica_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReplicaThatHasTheLogServesOnlyOnceItHasAppliedIt(t *testing.T) { returnAfter(t, 300, true) }

func TestANodeThatMissedFewEntriesIsCatchingUpUntilItHasAppliedThem(t *testing.T) {
	returnAfter(t, 10, false)
}

func returnAfter(t *testing.T, writes int, refusesReads bool) {
	t.Parallel()
	c := newCluster(t, options{})
	c.converge()
	c.kill(1) // which is meant to lead
	var missed []string
	for i := range writes {
		missed = append(missed, fmt.Sprint(i))
		c.mustWrite(0, missed[i])
	}
	c.isolate(1)
	c.start(1)
	held := make(chan struct{})
	release := sync.OnceFunc(func() { close(held) })
	defer release()
	c.node(1).machine.intercept(func(int) error {
		<-held
		return nil
	})
	c.sever()
	c.eventually(func(t *assert.CollectT) { require.True(t, c.node(1).Status()[0].Trusted) })
	require.Equal(t, refusesReads, c.node(1).Status()[0].Stalled)
	require.True(t, c.node(1).CatchingUp())

	release()
	c.converge()
	c.expect(missed, 1)
	require.False(t, c.node(1).CatchingUp())
}
