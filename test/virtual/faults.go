package virtual

import (
	"log/slog"
	"time"
)

// Cut holds back all that one member sends to another. The other direction, and the clients, are not affected.
func (c *Cluster) Cut(from, to *Member) {
	slog.Info("FAULT: cut", "from", from.Name, "to", to.Name)
	c.fabric.change(func() { c.fabric.cut[link{from.ip, to.ip}] = true })
}

// Isolate cuts a member off from all others, both ways. Clients still reach it.
func (c *Cluster) Isolate(m *Member) {
	for _, other := range c.Members() {
		if other != m {
			c.Cut(m, other)
			c.Cut(other, m)
		}
	}
}

// Delay slows all that one member sends to another.
func (c *Cluster) Delay(from, to *Member, by time.Duration) {
	slog.Info("FAULT: delay", "from", from.Name, "to", to.Name, "by", by)
	c.fabric.change(func() { c.fabric.delays[link{from.ip, to.ip}] = by })
}

// Pause looks like SIGSTOP from outside: the member's machine accepts connections and bytes, but the member reads and
// sends nothing, also to clients. Its own timers and goroutines go on.
func (c *Cluster) Pause(m *Member) {
	slog.Info("FAULT: pause", "member", m.Name)
	c.fabric.change(func() { c.fabric.paused[m.ip], c.fabric.pauses[m.ip] = true, span{from: time.Now()} })
}

// Heal ends every cut, delay and pause, and starts the members that are down.
func (c *Cluster) Heal() {
	slog.Info("FAULT: heal")
	c.fabric.change(func() {
		clear(c.fabric.cut)
		clear(c.fabric.delays)
		for ip := range c.fabric.paused {
			c.fabric.pauses[ip] = span{c.fabric.pauses[ip].from, time.Now()}
		}
		clear(c.fabric.paused)
	})
	for _, m := range c.Members() {
		m.Start()
	}
}
