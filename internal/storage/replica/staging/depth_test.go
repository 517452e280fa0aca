package staging

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDepthFollowsTheDisk(t *testing.T) {
	d := depth{urgency: ofRows}
	now := time.Unix(1e9, 0)
	assert.Equal(t, depthAlone, d.limit(now))
	// An append waits behind every buffer at the device.
	settle := func(perBuffer time.Duration, busy bool) int {
		for range 200 {
			began := now
			now = now.Add(perBuffer * time.Duration(min(d.limit(now), max(int(d.buffers), 1))))
			d.logged(began, now, busy)
		}
		return d.limit(now)
	}
	assert.Equal(t, int(d.firstDepth), settle(time.Microsecond, false), "an idle disk shows nothing")
	assert.InDelta(t, 7, settle(d.target/7, true), 2)
	assert.Equal(t, 1, settle(2*d.tooSlow, true), "files never stop")
	assert.InDelta(t, 4, d.rest(now), 0.01)
	assert.Equal(t, 1, settle(d.tooSlow-1, true))
	assert.Zero(t, d.rest(now))
	assert.Equal(t, depthAlone, settle(d.target/100, true))
	assert.Equal(t, 1, settle(2*d.tooSlow, true))
	assert.Equal(t, depthAlone, d.limit(now.Add(2*d.lately)))
}

func TestBatchesShortenTheQueueOnlyOfASlowDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newDisk(1)
		d.dirty <- extent{}
		settle := func(perBuffer time.Duration, rows bool) int {
			for range 100 {
				began := time.Now()
				time.Sleep(perBuffer * time.Duration(d.limit()))
				d.logged(began, rows)
			}
			return d.limit()
		}
		assert.Equal(t, depthAlone, settle(time.Millisecond, false))
		assert.InDelta(t, 4, settle(10*time.Millisecond, false), 1)
		assert.Equal(t, 1, settle(10*time.Millisecond, true), "statements ask for more")
		time.Sleep(2 * ofJobs.lately)
		assert.Equal(t, depthAlone, d.limit())
	})
}
