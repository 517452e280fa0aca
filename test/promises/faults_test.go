//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

// A fault strikes a member, and returns what ends it.
type fault struct {
	name   string
	role   string // of its victim, if only one will do
	strike func(c *cluster, t *testing.T, victim string) (heal func())
}

var (
	restarts = []fault{
		{"kill", "", ending((*testcluster.Cluster).Kill)},
		{"stop", "", ending((*testcluster.Cluster).Stop)},
		{"wipe", "", ending((*testcluster.Cluster).Wipe)},
		{oldDisk, "", (*cluster).setBack},
	}
	absences = []fault{
		{"pause", "", func(c *cluster, _ *testing.T, victim string) func() {
			c.Pause(victim)
			return func() { c.Resume(victim) }
		}},
		{"cut", "", cutting(netns.All, "")},
		{"crash of the zone", local.RoleNode, (*cluster).killZone},
	}
	faults = slices.Concat(restarts, absences, []fault{
		{"cut of replies", "", cutting(netns.Replies, "")},
		// Such a node still gets timestamps, while its replicas fall behind.
		{"cut from the nodes", "", cutting(netns.All, local.RoleNode)},
		{"cut from the metas", "", cutting(netns.All, local.RoleMeta)},
		{"removal", local.RoleMeta, (*cluster).removeMeta},
		{"loss of the zone", local.RoleNode, (*cluster).loseZone},
	})
)

const oldDisk = "old disk"

func ending(end func(*testcluster.Cluster, ...string)) func(*cluster, *testing.T, string) func() {
	return func(c *cluster, _ *testing.T, victim string) func() {
		end(c.Cluster, victim)
		return func() { c.Launch(victim) }
	}
}

// copyDisk keeps a member's folder for setBack, and lets it grow old.
func (c *cluster) copyDisk(t *testing.T, victim string) {
	folder := c.Member(victim).DataDir
	c.Freeze(victim)
	out, err := exec.Command("cp", "--archive", "--sparse=always", folder, folder+".old").CombinedOutput()
	c.Resume(victim)
	require.NoError(t, err, "%s", out)
	time.Sleep(3 * time.Second)
	c.awaitSafety(t)
}

func (c *cluster) setBack(t *testing.T, victim string) func() {
	folder := c.Member(victim).DataDir
	c.Wipe(victim)
	require.NoError(t, os.Rename(folder+".old", folder))
	return func() { c.Launch(victim) }
}

func cutting(packets netns.Packets, role string) func(*cluster, *testing.T, string) func() {
	return func(c *cluster, t *testing.T, victim string) func() { return c.cut(t, victim, packets, role) }
}

// cut drops packets between the victim and the other members, or those of one role. Clients still reach it.
func (c *cluster) cut(t *testing.T, victim string, packets netns.Packets, role string) func() {
	return c.separate(t, packets, []string{victim}, func(m *local.Member) bool { return role == "" || m.Role == role })
}

// separate drops packets between the victims and those of the other members that fit.
func (c *cluster) separate(
	t *testing.T, packets netns.Packets, victims []string, fits func(*local.Member) bool,
) (heal func()) {
	var undos []netns.Undo
	drop := func(from, to string) {
		undo, err := netns.Drop(packets, c.hosts[from], c.hosts[to])
		require.NoError(t, err)
		undos = append(undos, undo)
	}
	for _, victim := range victims {
		for _, other := range c.named(fits) {
			if !slices.Contains(victims, other) {
				drop(victim, other)
				drop(other, victim)
			}
		}
	}
	return func() {
		for _, undo := range undos {
			require.NoError(t, undo())
		}
	}
}

// removeMeta takes a meta out of the catalog, and later adds it again with an empty disk.
func (c *cluster) removeMeta(t *testing.T, victim string) func() {
	change := func(args ...string) {
		out, err := c.command(t.Context(), args...).CombinedOutput()
		require.NoError(t, err, "%v: %s", args, out)
	}
	change("remove-meta", victim)
	c.Wipe(victim)
	return func() {
		change("add-meta", victim+"="+c.Member(victim).Advertise)
		c.Launch(victim)
	}
}

func (c *cluster) killZone(_ *testing.T, victim string) func() {
	lost := c.named(func(m *local.Member) bool { return m.Role == local.RoleNode && m.Zone == c.Member(victim).Zone })
	c.Kill(lost...)
	return func() { c.Launch(lost...) }
}

// loseZone keeps a zone's nodes away until the others have had time to rebuild its replicas.
func (c *cluster) loseZone(t *testing.T, victim string) func() {
	c.set(t, "replica_rebuild_seconds", 5)
	launch := c.killZone(t, victim)
	time.Sleep(20 * time.Second)
	return func() {
		launch()
		c.set(t, "replica_rebuild_seconds", "DEFAULT")
	}
}

// striker causes a cluster's faults.
type striker struct {
	*cluster
	t      *testing.T
	random *rand.Rand
	report *report
}

// strikeUntil mostly causes one fault at a time. Some end before any lease can lapse, and some after.
func (s striker) strikeUntil(end time.Time) {
	for shards := *firstShards; time.Now().Before(end); {
		s.awaitSafety(s.t)
		if s.random.IntN(12) == 0 && shards < 20 { // tables that are made or restored from now on have more
			shards += 3
			s.set(s.t, "shards", shards)
			s.awaitSafety(s.t)
		}
		time.Sleep(upTo(s.random, 3*time.Second))
		switch way := s.random.IntN(20); {
		case way == 0:
			s.restartInTurn()
		case way < 6:
			s.strikeTwo()
		case way < 7 || way < 14 && s.quiet:
			s.flicker()
		default:
			s.strikeOne()
		}
	}
	s.awaitSafety(s.t)
}

func anyMember(*local.Member) bool { return true }

// named returns the names of the members that fit.
func (c *cluster) named(fits func(*local.Member) bool) (names []string) {
	for _, member := range c.Local.Members {
		if fits(member) {
			names = append(names, member.Name)
		}
	}
	return names
}

func (s striker) strikeOne() {
	fault := pick(s.random, faults...)
	s.hold(fault, s.choose(fault, anyMember))()
}

// choose finds a victim that fits, and gets it ready for the fault.
func (s striker) choose(fault fault, fits func(*local.Member) bool) *local.Member {
	victim := pick(s.random, s.Local.Members...)
	for fault.role != "" && fault.role != victim.Role || !fits(victim) {
		victim = pick(s.random, s.Local.Members...)
	}
	if fault.name == oldDisk {
		s.copyDisk(s.t, victim.Name)
	}
	return victim
}

// hold causes a fault and lets it last for a while.
func (s striker) hold(fault fault, victim *local.Member) (heal func()) {
	lasts := upTo(s.random, pick(s.random, time.Second, 4*time.Second, 16*time.Second))
	s.t.Logf("%s %s of %s for %.1f s", time.Now().Format(clock), fault.name, victim.Name, lasts.Seconds())
	s.report.count(fmt.Sprintf("fault: %s of a %s", fault.name, victim.Role))
	heal = fault.strike(s.cluster, s.t, victim.Name)
	time.Sleep(lasts)
	return heal
}

// strikeTwo keeps a member or a zone away while another member restarts. Most often the two are of one group.
func (s striker) strikeTwo() {
	absence, restart := pick(s.random, slices.Concat(absences, restarts[:2])...), pick(s.random, restarts...)
	first, alike := s.choose(absence, anyMember), s.random.IntN(4) > 0
	second := s.choose(restart, func(m *local.Member) bool {
		sameZone := m.Role == local.RoleNode && first.Role == local.RoleNode && m.Zone == first.Zone
		return m != first && !sameZone && (m.Role == first.Role) == alike
	})
	comeBack := s.hold(absence, first)
	s.t.Log(first.Name, "stays away during the next")
	s.report.count("pairs of faults")
	defer s.report.allowAborts()()
	s.hold(restart, second)()
	time.Sleep(upTo(s.random, 12*time.Second))
	s.t.Log(time.Now().Format(clock), first.Name, "comes back")
	comeBack()
	s.awaitSafety(s.t)
}

// flicker has one node's replicas after another fall behind, for less time than it takes them to notice.
// Now and then a meta goes just then, so that its successor does not know of the commits which they have missed.
func (s striker) flicker() {
	for range 8 {
		victim, meta := pick(s.random, s.Local.Nodes()...).Name, fmt.Sprint("meta-", 1+s.random.IntN(3))
		s.t.Log(time.Now().Format(clock), "brief cut of", victim)
		s.report.count("fault: brief cut of a node")
		heal := s.cut(s.t, victim, netns.All, local.RoleNode)
		time.Sleep(upTo(s.random, 500*time.Millisecond))
		if s.random.IntN(4) == 0 {
			s.t.Log(time.Now().Format(clock), "stop of", meta)
			s.report.count("fault: stop of a meta")
			s.Stop(meta)
			s.Launch(meta)
			time.Sleep(upTo(s.random, 500*time.Millisecond))
		}
		heal()
		s.awaitSafety(s.t)
		time.Sleep(upTo(s.random, time.Second))
	}
}

// restartInTurn is a rolling restart, as quick as the status allows.
func (s striker) restartInTurn() {
	s.report.count("rolling restarts")
	for _, i := range s.random.Perm(len(s.Local.Members)) {
		member := s.Local.Members[i]
		s.t.Log(time.Now().Format(clock), "rolling restart of", member.Name)
		s.report.count("fault: stop of a " + member.Role)
		s.Stop(member.Name)
		s.Launch(member.Name)
		s.awaitSafety(s.t)
	}
}
