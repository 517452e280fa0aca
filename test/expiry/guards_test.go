//go:build testhooks

package expiry

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/mutation"
	"bulkhead/test/virtual"
)

func TestAWrongRetirementIsNoticed(t *testing.T) {
	if mutation.Rerun(t) {
		return
	}
	const statement = "DELETE FROM t WHERE night = 1"
	play := func(name string, judge func(*testing.T, *model)) {
		t.Run(name, func(t *testing.T) {
			virtual.Test(t, virtual.Config{Shards: 3}, func(t *testing.T, cluster *virtual.Cluster) {
				m := newModel(t, cluster, 1)
				var night []row
				for i := range 3000 {
					night = append(night, m.newRow(1+int64(i%100/99)))
				}
				m.load(night, "")
				defer testhook.Set(name)()
				judge(t, m)
			})
		})
	}
	for _, name := range []string{"bounds-prove-anything", "heads-count-one-more"} {
		play(name, func(t *testing.T, m *model) {
			_, err := m.db.Exec(statement)
			require.ErrorContains(t, err, "verification failed")
			m.expect(m.rows.sorted(), "t ORDER BY id")
		})
	}
	play("no-look-for-moved-rows", func(t *testing.T, m *model) {
		require.NoError(t, m.resendAfterRenumbering("none"))
		require.Equal(t, "3001", m.query("SELECT COUNT(*) AS n FROM s")[0]["n"])
	})
	// The rows leave all indexes together, so only the condition can show the loss.
	play("no-holes-beside-the-witness", func(t *testing.T, m *model) {
		require.Greater(t, m.exec(statement), int64(2970))
		m.exec("ALTER TABLE t RENAME COLUMN night TO day")
		require.Contains(t, fmt.Sprint(m.query("CHECK TABLE t")), "such as one whose key ranks")

		defer testhook.Set("keep-retired")()
		m.exec("ALTER TABLE t DROP KEY by_word, DROP COLUMN day")
		time.Sleep(5 * retention)
		require.Contains(t, fmt.Sprint(m.query("CHECK TABLE t")), "such as the one with primary key")
		defer testhook.Set("no-check-of-old-retirements")()
		require.Equal(t, "OK", m.query("CHECK TABLE t")[0]["Msg_text"])
	})
}
