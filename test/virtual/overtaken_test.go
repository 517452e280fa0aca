//go:build testhooks

package virtual

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (k *ticking) slowBatch(rows, options string, stall time.Duration) string {
	statement := k.batch(rows, options)
	k.StallObjects(fmt.Sprint("b", k.files.Load()), false, stall)
	return statement
}

// The longer stall outlasts the batch's patience, so it asks for a job.
func TestABatchIsRefusedOnceALaterReplaceWhereHasPassedIt(t *testing.T) {
	for _, stall := range []time.Duration{5 * moment, 5 * time.Second} {
		t.Run(stall.String(), func(t *testing.T) {
			withTicks(t, func(k *ticking) {
				earlier := k.send(1, k.slowBatch("1,a,5 2,b,5 3,c,6", "", stall))
				k.succeeds(k.send(2, k.batch("11,x,5 12,y,5", "replace_where = 'n = 5'")))
				k.fails(earlier, "1213")
				require.Equal(k, "11,x,5 12,y,5", k.rows())
			})
		})
	}
}

func TestReplaceWhereWaitsForAnEarlierBatchThatHasBecomeAJob(t *testing.T) {
	withTicks(t, func(k *ticking) {
		earlier := k.send(1, k.slowBatch("1,a,5 2,b,5 3,c,6", "", 10*time.Second))
		time.Sleep(6 * time.Second)
		k.succeeds(k.send(2, k.batch("11,x,5 12,y,5", "replace_where = 'n = 5'")))
		k.succeeds(earlier)
		require.Equal(k, "3,c,6 11,x,5 12,y,5", k.rows())
	})
}
