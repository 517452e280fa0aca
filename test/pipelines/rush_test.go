//go:build testhooks

package pipelines_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/test/virtual"
)

var (
	rushFor    = flag.Duration("rush-for", 12*time.Second, "how long files keep coming")
	rushDelay  = flag.Duration("rush-delay", 10*time.Millisecond, "what each message between nodes takes")
	rushBad    = flag.Float64("rush-bad", 0.05, "the share of files that repeat a key")
	rushOption = flag.String("rush-option", "poll_seconds = 1", "the pipeline's")
)

// Only the shards can see that a file repeats a unique key, unless its keys are looked up before it boards a tick.
func TestFilesThatKeepRepeatingAKeySpoilFewTicks(t *testing.T) {
	onVirtualClock(t, virtual.Config{}, func(c *client, cluster *virtual.Cluster) {
		const perSecond, partners = 50, 20
		c.run("DROP TABLE t", "CREATE TABLE t (id INT PRIMARY KEY, note VARCHAR(40), UNIQUE (note))", create+" WITH "+*rushOption)
		files, random := int(rushFor.Seconds())*perSecond, rand.New(rand.NewPCG(1, 2))
		c.run(fmt.Sprintf("INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d) "+
			"SELECT -i, CONCAT('old ', i) FROM n", 900))
		for _, from := range cluster.Nodes {
			for _, to := range cluster.Nodes {
				if from != to {
					cluster.Delay(from, to, *rushDelay)
				}
			}
		}
		cameAt, bad := map[string]time.Time{}, 0
		for i := range files {
			name, content := fmt.Sprintf("%02d/%05d.csv", i%partners, i), tens(i)
			if random.Float64() < *rushBad {
				bad++
				content = strings.Replace(content, fmt.Sprint("parcel ", 10*i+3), fmt.Sprint("old ", bad), 1)
			}
			c.put(name, content)
			cameAt["$/"+name] = time.Now()
			time.Sleep(time.Second / perSecond)
		}
		c.await("SELECT SUM(state = 'failed'), SUM(state = 'loaded') FROM information_schema.pipeline_files", fmt.Sprint(bad, "|", files-bad))
		c.holds(900 + 10*(files-bad))
		var took []time.Duration
		for _, line := range c.run("SELECT url, loaded_at FROM information_schema.pipeline_files WHERE state = 'loaded'") {
			url, text, _ := strings.Cut(line, "|")
			at, err := time.Parse(time.DateTime, text)
			require.NoError(c, err)
			took = append(took, at.Sub(cameAt[url]))
		}
		slices.Sort(took)
		c.Logf("median %v, 99%% %v, %d spoiled ticks", took[len(took)/2], took[len(took)*99/100], cluster.Logged("a tick has failed"))
		require.LessOrEqual(c, cluster.Logged("a tick has failed"), 4)
	})
}
