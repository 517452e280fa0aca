package wait

import (
	"sync"
	"sync/atomic"
)

// Mutex is for a lock that is held across a call to another member, a sleep or any other wait. Use sync.Mutex for all
// others. A virtual clock moves only while every goroutine waits, and waiting for a sync.Mutex does not count,
// so the holder's wait would never end. Without a rival it costs what sync.Mutex does. The zero value is unlocked.
type Mutex struct {
	// users counts the holder and those who wait.
	users atomic.Int32
	once  sync.Once
	next  chan struct{}
}

// Lock waits for the lock.
func (m *Mutex) Lock() {
	if m.users.Add(1) > 1 {
		<-m.handOver()
	}
}

// TryLock takes the lock if it is free.
func (m *Mutex) TryLock() bool { return m.users.CompareAndSwap(0, 1) }

// Unlock gives it back.
func (m *Mutex) Unlock() {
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
