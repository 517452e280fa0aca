package replica_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/storage/replica"
)

// Each node cuts its log by itself. The one that has cut it is the shard's first choice of leader.
func TestALogWithoutDataHandsOverToOneThatReachesFurtherBack(t *testing.T) {
	t.Parallel()
	c := newCluster(t, options{})
	c.mustWrite(0, "before")
	c.read(3, 0)
	c.kill(3)
	c.mustWrite(0, "missed", c.stage(1, small))
	c.read(2, 0)
	c.eventually(func(t *assert.CollectT) {
		c.node(1).SweepLogsSoon(0)
		require.Zero(t, c.node(1).LoggedFiles(0))
	})
	c.kill(1, 2)

	c.startBy(replica.OpenLogs, 1, 2)
	c.start(3)
	c.expect([]string{"before", "missed"}, 3)
}
