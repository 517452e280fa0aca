package replica_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAReplicaThatHasTheLogServesOnlyOnceItHasAppliedIt(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.converge()
	c.kill(1) // which is meant to lead
	var missed []string
	for i := range 300 {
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
	require.True(t, c.node(1).Status()[0].Stalled)
	require.True(t, c.node(1).CatchingUp())

	release()
	c.converge()
	c.expect(missed, 1)
	require.False(t, c.node(1).CatchingUp())
}
