package model

import (
	"fmt"
	"time"

	"bulkhead/internal/base/testhook"
	"bulkhead/test/virtual"
)

// faults each strike one member, and last until the cluster is healed.
var faults = []struct {
	name   string
	strike func(c *client, victim *virtual.Member)
}{
	{"kill", func(_ *client, m *virtual.Member) { m.Kill() }},
	{"power loss", func(_ *client, m *virtual.Member) { m.LosePower() }},
	{"stop", func(_ *client, m *virtual.Member) { m.Stop() }},
	{"pause", func(c *client, m *virtual.Member) { c.cluster.Pause(m) }},
	{"isolation", func(c *client, m *virtual.Member) { c.cluster.Isolate(m) }},
	{"one-way cut", func(c *client, m *virtual.Member) { c.cluster.Cut(m, c.otherMember(m)) }},
	{"slow links", func(c *client, m *virtual.Member) {
		delay := time.Duration(10+c.IntN(300)) * time.Millisecond
		for range 2 {
			c.cluster.Delay(m, c.otherMember(m), delay)
		}
	}},
	{"power loss of all, first", func(c *client, m *virtual.Member) {
		m.LosePower()
		for _, other := range c.cluster.Members() {
			other.LosePower()
		}
	}},
}

func (c *client) otherMember(m *virtual.Member) *virtual.Member {
	return pick(c, where(c.cluster.Members(), func(other *virtual.Member) bool { return other != m })...)
}

// strike causes a fault, or sometimes two, and heals them.
func (c *client) strike() {
	time.Sleep(c.someTime())
	c.faultAt = clock()
	for range pick(c, 1, 1, 1, 2) {
		fault, victim := pick(c, faults...), pick(c, c.cluster.Members()...)
		c.note(fmt.Sprintf("%s of %s", fault.name, victim.Name))
		fault.strike(c, victim)
		time.Sleep(time.Duration(c.IntN(pick(c, 500, 5000, 15000))) * time.Millisecond)
	}
	c.note("healed")
	c.cluster.Heal()
}

// Computing takes no virtual time, so a job of any size ends within a few round trips. A hold stops all work
// that reaches one test hook for a while, as a large input would.
var (
	// removalHolds stop no plain import, so a batch of new keys must pass whatever they hold.
	removalHolds = []string{"before-removal", "before-removal", "before-removal", "before-undo-scan", "after-draft", "after-restamp", "after-diversion"}
	// jobHolds come after a statement has its place.
	jobHolds = []string{
		"before-plan", "before-claim", "before-input", "after-gather", "before-conflict-check", "before-contend", "before-settling", "before-group",
		"before-group-publish", "before-index-scan", "before-slice-commit", "before-index-check", "after-index-check", "before-rewrite-scan", "after-rewrite-copy",
		"before-rewrite-turn", "before-rewrite-swap", "before-backup-scan", "before-export-scan", "before-naming",
	}
	// commonHolds are those that most jobs reach.
	commonHolds = []string{"after-claim", "before-build", "before-prepare", "after-prepare", "before-publish", "before-link"}
	// statementHolds may come before that.
	statementHolds = []string{"before-prewrite", "after-prewrite", "after-stamp", "before-decision", "before-migration", "before-swap"}
)

func (c *client) hold(hook string, length time.Duration) {
	c.note(fmt.Sprintf("%s is held for %v", hook, length))
	defer testhook.Set(hook)()
	time.Sleep(length)
}

// someTime is when something begins or ends. Within a wave things race, and between waves there is no doubt who came first.
func (c *client) someTime() time.Duration {
	return time.Duration(c.IntN(c.waves))*waveEvery + time.Duration(c.Int64N(int64(c.spread)))
}
