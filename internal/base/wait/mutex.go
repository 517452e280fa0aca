package wait

import (
	"sync"
	"sync/atomic"
	"testing"
)

// Mutex is for a lock that is held across a call to another member, a sleep or any other wait. Use sync.Mutex for all
// others. A virtual clock moves only while every goroutine waits, and waiting for a sync.Mutex does not count,
// so the holder's wait would never end. The zero value is unlocked.
//
// Only a test's process can have such a clock. In any other this is a sync.Mutex, because handing the lock from each
// waiter to the next made an import twice as slow: see journal/a-cluster-on-a-virtual-clock.md.
type Mutex struct {
	plain sync.Mutex
	// users counts the holder and those who wait.
	users atomic.Int32
	once  sync.Once
	next  chan struct{}
}

// Lock waits for the lock.
func (m *Mutex) Lock() {
	if !testing.Testing() {
		m.plain.Lock()
	} else if m.users.Add(1) > 1 {
		<-m.handOver()
	}
}

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool {
	if !testing.Testing() {
		return m.plain.TryLock()
	}
	return m.users.CompareAndSwap(0, 1)
}

// Unlock gives it back.
func (m *Mutex) Unlock() {
	if !testing.Testing() {
		m.plain.Unlock()
		return
	}
	switch waiters := m.users.Add(-1); {
	case waiters > 0:
		m.handOver() <- struct{}{}
	case waiters < 0:
		panic("unlock of an unlocked wait.Mutex")
	}
}

func (m *Mutex) handOver() chan struct{} {
	m.once.Do(func() { m.next = make(chan struct{}, 1) })
	return m.next
}

// OnceValues is sync.OnceValues for a function that waits, with the same reason as Mutex.
func OnceValues[T any](get func() (T, error)) func() (T, error) {
	var mu Mutex
	once := sync.OnceValues(get)
	return func() (T, error) {
		mu.Lock()
		defer mu.Unlock()
		return once()
	}
}

// OnceFunc is OnceValues for a function with no result.
func OnceFunc(do func()) func() {
	var mu Mutex
	once := sync.OnceFunc(do)
	return func() {
		mu.Lock()
		defer mu.Unlock()
		once()
	}
}
