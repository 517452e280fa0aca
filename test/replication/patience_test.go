package replication

import (
	"testing"

	"bulkhead/test/testcluster"
)

func TestTheScrubDoesNotWaitForJobsWithoutEnd(t *testing.T) {
	c := start(t, testcluster.Options{Shards: 3, Hooks: true})
	c.insertRows(1)
	c.Hook("impatient-scrub")
	publish := c.stageImport()
	c.scrubOften()
	c.awaitScrubbed()
	publish()
	c.verify(1)
}
