//go:build testhooks

package expiry

import (
	"fmt"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// The model would pass with deletions alone. Here a job that wrote one would never end.
func TestAWholeNightGoesWithoutAFile(t *testing.T) {
	const perNight = 400
	keys := map[string]string{
		"a number":           "id BIGINT AS (n - 500) STORED, PRIMARY KEY (id)",
		"a time":             "at DATETIME(3) AS ('2027-01-01' + INTERVAL n * 250000 MICROSECOND) STORED, PRIMARY KEY (at)",
		"the night and text": "PRIMARY KEY (night, word)",
		"none":               "KEY (n)",
	}
	for name, key := range keys {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Test(t, virtual.Config{Shards: 3}, func(t *testing.T, cluster *virtual.Cluster) {
				m := newModel(t, cluster, 1)
				m.exec("CREATE TABLE s (n INT NOT NULL, night INT NOT NULL, word VARCHAR(9) COLLATE utf8mb4_0900_ai_ci NOT NULL, %s, KEY (word, night))", key)
				var last string
				for night := range 4 {
					lines := []string{"n,night,word"}
					for n := night * perNight; n < (night+1)*perNight; n++ {
						lines = append(lines, fmt.Sprintf("%d,%d,w%d", n, night, n*7919%10007))
					}
					cluster.WriteFile(fmt.Sprint(night, ".csv"), strings.Join(lines, "\n")+"\n")
					last = m.query("IMPORT INTO s (n, night, word) FROM 'file://%d.csv'", night)[0]["job_id"]
				}
				m.exec("CREATE UNIQUE INDEX since ON s (word)")
				m.exec("UPDATE s SET word = 'edited' WHERE n = 450")

				defer testhook.Set("before-deletions")()
				require.EqualValues(t, perNight, m.exec("DELETE FROM s WHERE night = 1"))
				require.Equal(t, fmt.Sprint(perNight), m.query("UNDO IMPORT JOB %s", last)[0]["deleted_rows"])
				for range 2 {
					require.Equal(t, []map[string]string{{"night": "0", "n": "400"}, {"night": "2", "n": "400"}},
						m.query("SELECT night, COUNT(*) AS n FROM s GROUP BY night ORDER BY night"))
					require.Equal(t, "OK", m.query("CHECK TABLE s")[0]["Msg_text"])
					time.Sleep(3 * retention)
				}
			})
		})
	}
}

// The screening has not counted a row that is replaced by its key alone.
func TestARowThatStaysInAStretchCanBeReplacedBesideIt(t *testing.T) {
	virtual.Test(t, virtual.Config{Shards: 3}, func(t *testing.T, cluster *virtual.Cluster) {
		m := newModel(t, cluster, 1)
		var night []row
		for i := range 3000 {
			night = append(night, m.newRow(1+int64(i%100/99)))
		}
		m.load(night, "")
		again := night[1499]
		again.night = 1
		maps.DeleteFunc(m.rows, func(_ int64, r row) bool { return r.night == 1 })
		m.load([]row{night[0], again}, "WITH replace_where = 'night = 1', on_duplicate = 'replace'")
		m.audit()
	})
}
