// Package goroutines reuses goroutines, for the sake of their grown stacks.
package goroutines

import (
	"runtime"
	"sync"
)

// mostIdle bounds the goroutines that wait for work. The collector shrinks their stacks.
const mostIdle = 128

// idle has a channel to each of them. The last to have worked is on top, since its stack is the warmest.
var idle struct {
	sync.Mutex
	workers []chan func()
}

// Go is the go statement for short work that calls deep. A new goroutine would copy its stack several times over.
func Go(work func()) {
	idle.Lock()
	last := len(idle.workers) - 1
	if last < 0 {
		idle.Unlock()
		go keepWorking(work)
		return
	}
	worker := idle.workers[last]
	idle.workers = idle.workers[:last]
	idle.Unlock()
	worker <- work
}

func keepWorking(work func()) {
	next := make(chan func(), 1)
	for {
		work()
		idle.Lock()
		if len(idle.workers) == mostIdle {
			idle.Unlock()
			return
		}
		idle.workers = append(idle.workers, next)
		idle.Unlock()
		work = <-next
	}
}

// Grow is for the first line of a coroutine, which cannot be reused. Its stack grows while there is little to copy.
//
//go:noinline
func Grow() {
	var room [9 << 10]byte
	runtime.KeepAlive(&room)
}
