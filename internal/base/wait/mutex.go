package wait

import "sync"

// Mutex is for a lock that is held across a call to another member, a sleep or any other wait. Use sync.Mutex for all
// others. A virtual clock moves only while every goroutine waits, and waiting for a sync.Mutex does not count.
// So the holder's wait would never end. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

// Lock waits for the lock.
func (m *Mutex) Lock() {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	m.held <- struct{}{}
}

// Unlock gives it back.
func (m *Mutex) Unlock() {
	select {
	case <-m.held:
	default:
		panic("unlock of an unlocked wait.Mutex")
	}
}
