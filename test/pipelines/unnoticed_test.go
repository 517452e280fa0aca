//go:build testhooks

package pipelines_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"bulkhead/test/knownbug"
	"bulkhead/test/virtual"
)

func TestAGrownCopyBringsNoRowBackAfterATruncate(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, _ *virtual.Cluster) {
		c.put("1.csv", tens(1))
		c.run(create)
		c.awaitFiles("1.csv|loaded")
		c.run("TRUNCATE t")
		c.put("2.csv", tens(1)+strings.TrimPrefix(tens(2), "id,note\n"))
		time.Sleep(idle)
		knownbug.Open(c.T, "pipeline-loads-a-grown-copy-after-a-truncate", func() error {
			if len(c.run("SELECT id FROM t WHERE id < 20")) > 0 {
				return errors.New("the first file's rows are back")
			}
			return nil
		})
	})
}
