//go:build testhooks

package testhook

import (
	"sync/atomic"
	"time"
)

// The hooks clock-ahead and clock-behind move this process's wall clock by an hour, for libraries too.
// As when a machine's clock is set, the monotonic one goes on. A time namespace can shift only that one.

// clockShift is the seconds that shiftedClock adds.
var clockShift atomic.Int64

// divertClock makes the runtime read the time through shiftedClock. It is false without a vDSO.
func divertClock() bool

func init() {
	if dir == "" || !divertClock() {
		return
	}
	go func() {
		for range time.Tick(50 * time.Millisecond) {
			clockShift.Store(wantedShift())
		}
	}()
}

func wantedShift() int64 {
	for name, shift := range map[string]int64{"clock-ahead": 3600, "clock-behind": -3600} {
		if On(name) {
			if clockShift.Load() == shift {
				reached(name)
			}
			return shift
		}
	}
	return 0
}
