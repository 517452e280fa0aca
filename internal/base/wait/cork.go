package wait

import (
	"slices"
	"sync"
	"time"
)

// longestCork bounds the delay that a holder which is held up itself can cause.
const longestCork = 20 * time.Millisecond

// Cork holds nudges back while somebody fills queues. A receiver that woke at the first item would make a system
// call for that one alone.
type Cork struct {
	mu      sync.Mutex
	holders int
	held    []chan<- struct{}
	overdue *time.Timer
}

// Hold lasts until Release.
func (c *Cork) Hold() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holders++
}

// Release delivers all nudges so far, even if there are other holders.
func (c *Cork) Release() {
	c.mu.Lock()
	c.holders--
	c.mu.Unlock()
	c.flush()
}

// Nudge is that of the package, once the cork lets it pass.
func (c *Cork) Nudge(to chan<- struct{}) {
	if !c.holdBack(to) {
		Nudge(to)
	}
}

func (c *Cork) holdBack(to chan<- struct{}) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.holders == 0:
		return false
	case c.overdue == nil:
		c.overdue = time.AfterFunc(longestCork, c.flush)
	case slices.Contains(c.held, to):
		return true
	}
	c.held = append(c.held, to)
	return true
}

func (c *Cork) flush() {
	c.mu.Lock()
	held := c.held
	if c.overdue != nil {
		c.overdue.Stop()
	}
	c.held, c.overdue = nil, nil
	c.mu.Unlock()
	for _, to := range held {
		Nudge(to)
	}
}
