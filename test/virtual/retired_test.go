//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/testhook"
)

// Each transaction relies on the row 2, which is then retired. One that commits must have come before or after that.
func TestATransactionThatReliesOnARowNoticesItsRetirement(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		const bill = "INSERT INTO t VALUES (60, 'bill', 8)"
		for name, c := range map[string]struct{ before, after []string }{
			"skipped for its key":   {[]string{"INSERT IGNORE INTO t VALUES (2, 'x', 8)"}, []string{bill}},
			"skipped for its value": {[]string{"INSERT IGNORE INTO t VALUES (9, 'b', 8)"}, []string{bill}},
			"skipped too late":      {[]string{"SELECT * FROM t"}, []string{"INSERT IGNORE INTO t VALUES (2, 'x', 8)", bill}},
			"locked too late":       {[]string{"SELECT * FROM t"}, []string{"SELECT * FROM t WHERE n + 0 = 1 FOR UPDATE", bill}},
			"updated too late":      {[]string{"SELECT * FROM t"}, []string{"UPDATE t SET n = 8 WHERE id = 2"}},
			"read before a wait":    {[]string{"SELECT * FROM t WHERE n + 0 = 1"}, []string{"UPDATE t SET n = 9 WHERE id = 50", bill}},
		} {
			k.newMeeting()
			execute(k.T, k.db, "INSERT INTO t VALUES (50, 'kept', 7)")
			r := newReader(k.T, k.db)
			r.execute(append([]string{"BEGIN"}, c.before...)...)
			execute(k.T, k.db, "DELETE FROM t WHERE n = 1")
			if name == "read before a wait" { // so that the transaction would move to a later snapshot
				execute(k.T, k.db, "UPDATE t SET code = 'hot' WHERE id = 50")
			}
			var err error
			for _, statement := range append(c.after, "COMMIT") {
				if _, err = r.conn.ExecContext(k.Context(), statement); err != nil {
					break
				}
			}
			require.ErrorContains(k, err, "1213", name)
			require.NotContains(k, k.rows(), ",8", name)
		}
	}, "retire-any-rows")
}

func TestAnUndoAndAnImportNeverBothTakeAPrimaryKey(t *testing.T) {
	withMeetings(t, func(k *ticking) {
		const night = "1,a,1 2,b,1 3,c,1 4,d,1 "
		for _, steps := range meetingSteps {
			for _, undoFirst := range []bool{true, false} {
				m := k.newMeeting()
				statements := []string{k.batch("21,other,3", ""), fmt.Sprint("UNDO IMPORT JOB ", m.deletion.ID)}
				var ended [2]<-chan error
				var releases []func()
				for turn, step := range steps {
					i := turn
					if undoFirst {
						i = 1 - turn
					}
					releases = append(releases, testhook.Set(step))
					ended[i] = k.run(statements[i])
					testhook.LetOthersPass(step)
				}
				for _, release := range releases {
					release()
					time.Sleep(moment)
				}
				imported, undone := <-ended[0], <-ended[1]
				require.NotEqual(k, imported == nil, undone == nil, "%v, %v: %v, %v", steps, undoFirst, imported, undone)
				require.Equal(k, night+map[bool]string{true: "21,other,3", false: "21,gone,2 22,lost,2"}[imported == nil], k.rows())
				_, err := sqlclient.Check(k.Context(), k.db, "t")
				require.NoError(k, err)
			}
		}
	}, "retire-any-rows")
}
