//go:build linux

package promises

import (
	"fmt"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/local"
	"bulkhead/internal/base/compat"
	"bulkhead/test/faults/netns"
	"bulkhead/test/testcluster"
)

const (
	// noticeTime is a little over the 10 s in which a member notices a silent peer.
	noticeTime = 12 * time.Second
	// restartTime is how soon a cluster that lacks a zone must serve again after another member's restart.
	restartTime = 30 * time.Second
	// probeRows are enough to reach every shard.
	probeRows = 200
)

// upgradeUntil moves the members to the next release one at a time, by restarts of any kind and among other faults.
// Some go back once. It finishes the upgrade even if that takes past the end, and then causes the usual faults.
func (s striker) upgradeUntil(end time.Time) {
	upgraded := fmt.Sprint("The cluster is at version ", compat.Newest+1)
	for _, i := range s.random.Perm(len(s.Local.Members)) {
		member := s.Local.Members[i]
		require.NotContains(s.t, s.finishUpgrade(), upgraded, "%s still runs the old release", member.Name)
		s.restartOn(member, s.binary)
		switch s.random.IntN(6) {
		case 0:
			s.report.count("steps back")
			s.restartOn(member, testcluster.Binary(s.t))
			s.restartOn(member, s.binary)
		case 1, 2:
			s.strikeOne()
			s.awaitSafety(s.t)
		}
	}
	require.Contains(s.t, s.finishUpgrade(), upgraded)
	s.t.Log(time.Now().Format(clock), "the upgrade is finished")
	s.report.count("upgrades")
	s.strikeUntil(end)
}

func (s striker) finishUpgrade() (said string) {
	out, _ := s.command(s.t.Context(), "upgrade", "finish").CombinedOutput() // which tells whether it was refused
	return string(out)
}

func (s striker) restartOn(member *local.Member, binary string) {
	restart := pick(s.random, restarts...)
	launch := s.hold(restart, s.choose(restart, func(m *local.Member) bool { return m == member }))
	member.Binary = binary
	launch()
	s.awaitSafety(s.t)
	time.Sleep(upTo(s.random, 3*time.Second))
}

// strikeZonesUntil causes faults of many members at once, and moves replicas in between.
func (s striker) strikeZonesUntil(end time.Time) {
	s.require(s.t, "CREATE TABLE IF NOT EXISTS probe (id BIGINT AUTO_INCREMENT PRIMARY KEY)")
	for s.awaitSafety(s.t); time.Now().Before(end); s.awaitSafety(s.t) {
		time.Sleep(upTo(s.random, 5*time.Second))
		pick(s.random, s.restartWithoutAZone, s.restartWithoutAZone, s.crashAll, s.moveReplicas)()
	}
}

// restartWithoutAZone takes a zone away with its meta, and restarts one of the other members after another.
// The cluster must serve after each, before the zone is back.
func (s striker) restartWithoutAZone() {
	zone := pick(s.random, s.Local.Members...).Zone
	var turns []func()
	roles := pick(s.random, []string{local.RoleNode, local.RoleMeta}, []string{local.RoleMeta, local.RoleNode})
	for _, role := range roles {
		restart := pick(s.random, restarts...)
		victim := s.choose(restart, func(m *local.Member) bool { return m.Role == role && m.Zone != zone })
		turns = append(turns, func() {
			defer s.report.allowAborts()()
			s.report.count("pairs of faults")
			s.hold(restart, victim)()
			s.requireService(fmt.Sprintf("%s of %s without %s", restart.name, victim.Name, zone))
		})
	}
	defer s.takeAway(zone)()
	time.Sleep(noticeTime)
	for _, turn := range turns {
		turn()
	}
}

// takeAway kills a zone's members, pauses them, or leaves them running together behind a cut.
func (s striker) takeAway(zone string) (bringBack func()) {
	members, way := s.named(func(m *local.Member) bool { return m.Zone == zone }), pick(s.random, "kill", "pause", "cut")
	s.t.Log(time.Now().Format(clock), way, "of", members)
	s.report.count("fault: " + way + " of a zone with its meta")
	switch way {
	case "kill":
		s.Kill(members...)
		return func() { s.Launch(members...) }
	case "pause":
		s.Pause(members...)
		return func() { s.Resume(members...) }
	}
	return s.separate(s.t, netns.All, members, anyMember)
}

// requireService waits until some node has written to every shard.
func (s striker) requireService(after string) {
	began, served := time.Now(), make(chan struct{}, nodes)
	insert, done := "INSERT INTO probe VALUES (NULL)"+strings.Repeat(", (NULL)", probeRows), make(chan struct{})
	defer close(done)
	for node, pool := range s.pools {
		go func() {
			for pause(done, time.Duration(node+1)*200*time.Millisecond) {
				if (session{nodeName(node), pool}).send(insert).Outcome == Done {
					served <- struct{}{}
					return
				}
			}
		}()
	}
	select {
	case <-served:
		s.t.Logf("%s served %.1f s after the %s", time.Now().Format(clock), time.Since(began).Seconds(), after)
	case <-time.After(restartTime):
		status, _ := s.command(s.t.Context(), "status").CombinedOutput() // which fails, since a zone is away
		s.t.Fatalf("%s: nothing was served within %s of the %s:\n%s", Late, restartTime, after, status)
	}
}

// crashAll kills every member at once. One of them comes back on an old or an empty disk.
func (s striker) crashAll() {
	loss := pick(s.random, restarts[2:]...)
	victim, all := s.choose(loss, anyMember), s.named(anyMember)
	s.t.Log(time.Now().Format(clock), "crash of all members")
	s.report.count("fault: crash of all members")
	defer s.report.allowAborts()()
	s.Kill(all...)
	s.hold(loss, victim)
	for _, i := range s.random.Perm(len(all)) {
		s.Launch(all[i])
		time.Sleep(upTo(s.random, time.Second))
	}
	s.awaitSafety(s.t)
}

// moveReplicas goes to five replicas and back, with a fault after each change.
func (s striker) moveReplicas() {
	for _, replicas := range []int{5, 3} {
		s.t.Log(time.Now().Format(clock), replicas, "replicas")
		s.report.count("changes of the number of replicas")
		s.set(s.t, "replicas", replicas)
		s.strikeOne()
		s.awaitSafety(s.t)
	}
}
