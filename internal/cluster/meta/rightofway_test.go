package meta

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/cluster/catalog/kv"
)

func TestOnlyWhatWouldBeatALoserAgainWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var r rightOfWay
		send := func(key string) chan bool {
			passed := make(chan bool, 1)
			go func() {
				r.yield(kv.Commit{Writes: []kv.Write{{Span: kv.Span{Key: key}}}})
				passed <- true
			}()
			synctest.Wait()
			return passed
		}
		group := kv.Commit{Guards: []kv.Guard{{Span: kv.Span{Key: "sharer/", Prefix: true}}}}
		r.note(group, true)
		require.Len(t, send("other"), 1)
		claim := send("sharer/1")
		require.Empty(t, claim)
		r.note(group, false)
		synctest.Wait()
		require.Len(t, claim, 1)

		r.note(group, true)
		require.True(t, <-send("sharer/2"), "the loser never tries again")
	})
}
