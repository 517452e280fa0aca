package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestDepthFollowsTheDisk(t *testing.T) {
	var d depth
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
	assert.Equal(t, firstDepth, settle(time.Microsecond, false), "an idle disk shows nothing")
	assert.InDelta(t, 7, settle(logTarget/7, true), 2)
	assert.Equal(t, 1, settle(2*logLimit, true), "files never stop")
	assert.InDelta(t, 4, d.rest(now), 0.01)
	assert.Equal(t, 1, settle(logLimit-1, true))
	assert.Zero(t, d.rest(now))
	assert.Equal(t, depthAlone, settle(logTarget/100, true))
	assert.Equal(t, 1, settle(2*logLimit, true))
	assert.Equal(t, depthAlone, d.limit(now.Add(2*rowsLately)))
}

func TestDepthKeepsASlowDisksQueueShort(t *testing.T) {
	var d depth
	now := time.Unix(1e9, 0)
	settle := func(took func(write, queued int) time.Duration) int {
		for write := range 500 {
			d.wrote(took(write, d.limit(now)))
		}
		return d.limit(now)
	}
	disk := func(perBuffer time.Duration) func(int, int) time.Duration {
		return func(_, queued int) time.Duration { return perBuffer * time.Duration(queued) }
	}
	assert.InDelta(t, 10, settle(disk(writeTarget/10)), 1)
	assert.Equal(t, firstDepth, settle(disk(2*writeTarget)))
	assert.Equal(t, depthAlone, settle(disk(writeTarget/100)))
	busyCore := func(write, _ int) time.Duration { return time.Duration(write%2) * time.Second }
	assert.Equal(t, depthAlone, settle(busyCore))
}
