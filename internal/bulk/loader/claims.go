package loader

import (
	"math/rand/v2"
	"slices"
	"time"
)

// claimsKept is longer than a batch usually takes from its lookup to its tick.
const claimsKept = 3 * time.Second

// claims are the sampled keys of a tick's members, of which no two have one in common. They spare this and later ticks most
// members that the shards would find in the way.
type claims struct {
	keys map[uint64]bool
	// endedAt and isPublished belong to the line.
	endedAt     time.Time
	isPublished bool
}

func (c *claims) meet(m *member) bool {
	return slices.ContainsFunc(m.Routed.Sample, func(key uint64) bool { return c.keys[key] })
}

func (c *claims) isUnderWay() bool { return c.endedAt.IsZero() }

// outdates reports whether a batch that has one of the keys was routed too early to see what became of it.
func (c *claims) outdates(m *member) bool { return c.isPublished && c.endedAt.After(m.routedAt()) }

// claim returns those of some batches that can share a tick. Of two with one key, the later stays behind the tick of the
// earlier, and is routed again if that is published.
func (l *line) claim(candidates []*member) (own *claims, members []*member) {
	own = &claims{keys: map[uint64]bool{}}
	l.recent = slices.DeleteFunc(l.recent, func(c *claims) bool { return !c.isUnderWay() && (!c.isPublished || time.Since(c.endedAt) > claimsKept) })
	l.recent = append(l.recent, own)
	for _, m := range candidates {
		rival := slices.IndexFunc(l.recent, func(c *claims) bool { return (c.isUnderWay() || c.outdates(m)) && c.meet(m) })
		switch {
		case rival < 0:
			for _, key := range m.Routed.Sample {
				own.keys[key] = true
			}
			members = append(members, m)
		case l.recent[rival].isUnderWay():
			m.behind = l.recent[rival]
		default:
			m.sendAway(stale)
		}
	}
	return own, members
}

// keepApart is for two batches whose samples have missed their common key.
func keepApart(a, b *member) {
	key := rand.Uint64()
	a.Routed.Sample, b.Routed.Sample = append(a.Routed.Sample, key), append(b.Routed.Sample, key)
}
