package meta

import (
	"cmp"
	"context"
	"crypto/rand"
	"log/slog"
	"os"
	"slices"
	"time"

	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/catalog/metarpc"
	"bulkhead/internal/cluster/catalog/topology"
)

// Raft assumes that a disk remembers, and a process cannot tell that its own is old.
// So a meta never starts etcd as the member that it was:
//
//   - If the others have a leader, they remove it and add it as a new member. It copies
//     their catalog, and then drops its own (aside.go).
//   - If not, it waits until every meta waits. The one with the most advanced log
//     among the whole copies (inspect.go) then founds the catalog again alone, and
//     the others join it as above.
//   - It need not wait for those that a meta which ran on can spare (absent.go),
//     nor for any if most have marks (marks.go).
//   - In all cases it waits for the operator if a copy would give way to a catalog
//     that does not continue it (descent.go).
//
// A new cluster is the second case, with every log empty.

const (
	// A waiting meta asks the others at these intervals, the first doubling up to the second.
	retrySoon  = 20 * time.Millisecond
	retryEvery = 320 * time.Millisecond
	// joinTries is how often an admitted meta starts etcd before it asks to be admitted anew.
	joinTries = 10
	// warnEvery is how often a waiting meta logs what it waits for.
	warnEvery = 10 * time.Second
)

// start says how etcd is to start.
type start struct {
	// found is set for the one that founds the catalog: from its disk if that has a log, or else anew.
	found, hasLog bool
	// forsakes and doubt are as in topology.RollCall.
	forsakes bool
	doubt    topology.Doubt
	// members names the members that a joining meta will find, itself among them.
	members []string
	// countedOn has the processes by whose marks a founder does without the others, by name.
	countedOn map[string]string
}

// awaitStart waits until it is safe to start etcd, and prepares the disk for that.
func (s *server) awaitStart(ctx context.Context) (start, error) {
	own, err := s.ownCopy(ctx)
	if err != nil {
		return start{}, err
	}
	if own.Damage != "" {
		slog.Error("this meta's copy of the catalog is damaged, and will not be used", "error", own.Damage)
	}
	foreign, spares, silence := false, s.status().Spares, s.unheard
	if own.Damage != "" || slices.ContainsFunc(spares, func(name string) bool { return own.Members[s.raftURLs()[name]] != 0 }) {
		spares = nil // one of them was being admitted as the session ended
	}
	var misses []string
	beginWaiting := func() {
		s.setPhase(metarpc.Status{Phase: metarpc.Waiting, Wait: rand.Text(), Copy: own, Foreign: foreign, Spares: spares, Misses: misses})
	}
	beginWaiting()
	warned := time.Now()
	for pauses := (wait.Backoff{First: retrySoon, Longest: retryEvery}); ctx.Err() == nil; {
		if err := s.awaitRoom(ctx); err != nil {
			return start{}, err
		}
		surveyed := s.roster.Load().Version
		metas := s.surveyInOutage(ctx)
		if outdated, err := s.adoptNewest(metas, surveyed); err != nil {
			return start{}, err
		} else if outdated {
			continue
		}
		if err := cmp.Or(checkVersions(metas), s.givenUp.repair(metas)); err != nil {
			return start{}, err
		}
		if now := silence.note(metas, missedFor); !slices.Equal(now, misses) {
			misses = now
			beginWaiting()
		}
		chosen, missing := founder(metas, append(s.excused(), dispensable(metas)...))
		if len(missing) > 0 {
			chosen = sparingFounder(metas, missing)
		}
		byMarks := chosen == "" && len(missing) > 0
		if byMarks {
			chosen = s.markedFounder(metas, silence.note(metas, markedWait))
		}
		i := joinThrough(metas)
		// Once another goes on, this meta no longer has every write. The founder waits until it has said so.
		if spares != nil && (chosen != "" && chosen != s.Name || i >= 0 && metas[i].Elected) {
			spares = nil
			beginWaiting()
		}
		refuses := i >= 0 && !continues(metas[i].Copy, own)
		if was := foreign; was != (refuses || chosen == "" && missing == nil) {
			if foreign = !was; foreign {
				slog.Error("this meta " + metarpc.ForeignCopy)
			}
			beginWaiting()
		}
		if i >= 0 && !refuses && metas[i].Peers[s.Name] != "" {
			s.setPhase(metarpc.Status{Phase: metarpc.Starting})
			admitted, err := admit.Call(ctx, s.client, metas[i].Addr, applicant{s.Name, s.Peers[s.Name], s.process, own})
			if err == nil {
				slog.Info("joining the other metas with an empty disk", "through", metas[i].Name)
				if err := cmp.Or(s.adopt(admitted.Roster), s.givenUp.replace(admitted.GivenUp)); err != nil {
					return start{}, err
				}
				return start{members: admitted.Members}, s.setAside()
			}
			slog.Info("the other metas cannot admit this one yet", "reason", err)
			beginWaiting()
		}
		hasRight := func(m metarpc.Status) bool { return m.Name != s.Name && sparesAny(m) }
		if chosen == s.Name && s.listed() && !slices.ContainsFunc(metas, hasRight) {
			// It says so before it looks again, so of two that choose themselves at most one finds the other waiting.
			s.setPhase(metarpc.Status{Phase: metarpc.Starting})
			if slices.EqualFunc(metas, s.surveyInOutage(ctx), s.stillWaits) {
				how, err := s.found(own.Log, metas)
				how.forsakes = s.forsakes(own, metas)
				if byMarks {
					how.countedOn = processes(metas)
				} else if len(missing) == 0 { // otherwise this meta has run on, and has every write
					how.doubt = doubt(own, metas, s.raftURLs())
				}
				return how, err
			}
			beginWaiting()
		}
		if time.Since(warned) > warnEvery {
			s.explainWait(metas, missing)
			warned = time.Now()
		}
		pauses.Sleep(ctx)
	}
	return start{}, ctx.Err()
}

func (s *server) explainWait(metas []metarpc.Status, missing []string) {
	if i := joinThrough(metas); i >= 0 && metas[i].Peers[s.Name] == "" {
		slog.Warn("this meta is not one of the cluster's: add it with bulkhead add-meta, or stop it")
		return
	}
	slog.Warn("no majority of the metas has kept running, so all of them are needed",
		"waiting_for", missing, "metas", metarpc.Explain(metas))
}

// checkVersions refuses to join, or to found the catalog with, metas whose cluster has gone on to a later release.
func checkVersions(metas []metarpc.Status) error {
	for _, m := range metas {
		if m.Cluster.Version > compat.Newest {
			return m.Cluster.Version.Check("the cluster")
		}
	}
	return nil
}

func processes(metas []metarpc.Status) map[string]string {
	byName := map[string]string{}
	for _, m := range metas {
		byName[m.Name] = m.Process
	}
	return byName
}

// joinThrough returns the position of a meta that has a leader, or -1. One that serves comes first,
// since another may be a founder that nobody has joined.
func joinThrough(metas []metarpc.Status) int {
	if i := slices.IndexFunc(metas, func(m metarpc.Status) bool { return m.Quorate && m.Elected }); i >= 0 {
		return i
	}
	return slices.IndexFunc(metas, isQuorate)
}

// founder names the whole copy with the most advanced log among those that continue all others, once all metas
// are waiting. Until then it names those that are missing. Only a meta that was given up may be silent.
func founder(metas []metarpc.Status, givenUp []string) (name string, missing []string) {
	var best *metarpc.Status
	for _, m := range metas {
		switch {
		case !m.Live && slices.Contains(givenUp, m.Name):
		case !m.Live || m.Phase != metarpc.Waiting:
			missing = append(missing, m.Name)
		case outvoted(m, metas):
		case slices.ContainsFunc(metas, func(other metarpc.Status) bool {
			lost := other.Damage != "" || outvoted(other, metas) || slices.Contains(givenUp, other.Name)
			return !lost && !continues(m.Copy, other.Copy)
		}):
		case best == nil || betterFounder(m, *best):
			best = &m
		}
	}
	if best == nil || missing != nil {
		return "", missing
	}
	return best.Name, nil
}

// outvoted judges a copy that has no checksums. It is damaged if most of the
// metas that ended in the same term agree on another digest at one of its revisions.
func outvoted(m metarpc.Status, metas []metarpc.Status) bool {
	for revision, own := range m.Sums {
		votes := map[uint64]int{}
		for _, other := range metas {
			if sum, known := other.Sums[revision]; known && other.Log.LastTerm == m.Log.LastTerm {
				if votes[sum]++; sum != own && 2*votes[sum] > len(metas) {
					return true
				}
			}
		}
	}
	return false
}

// betterFounder prefers the more advanced log, and of two equal ones the disk that has room.
func betterFounder(a, b metarpc.Status) bool {
	ahead := a.Log.Compare(b.Log)
	return ahead > 0 || ahead == 0 && b.Full && !a.Full
}

// stillWaits compares a meta in two surveys. If it holds for all, there was one instant at which none of them ran.
func (s *server) stillWaits(before, now metarpc.Status) bool {
	return before.Name == s.Name || before.Live == now.Live && before.Wait == now.Wait
}

// found prepares this meta's disk for founding. It refuses if a damaged copy
// has confirmed writes that this one lacks, since joining would wipe that copy.
func (s *server) found(log metarpc.LogPosition, metas []metarpc.Status) (start, error) {
	for _, m := range metas {
		if m.Damage != "" && log.LastIndex < max(1, m.Committed) {
			return start{}, fault.New(fault.Corrupt, "no meta has a whole and current copy of the catalog: that of '%s' is damaged: %s", m.Name, m.Damage)
		}
	}
	if log.LastIndex > 0 {
		slog.Info("founding the catalog again from this meta's disk", "term", log.LastTerm, "index", log.LastIndex)
		latest := slices.MaxFunc(metas, func(a, b metarpc.Status) int { return cmp.Compare(a.Log.Term, b.Log.Term) })
		return start{found: true, hasLog: true, members: []string{s.Name}}, commitWholeLog(s.etcdDir(), latest.Log.Term+1)
	}
	if s.MustExist {
		return start{}, fault.New(fault.Corrupt, "the catalog is lost: every meta's disk is empty")
	}
	slog.Info("founding a new cluster")
	return start{found: true, members: []string{s.Name}}, os.RemoveAll(s.etcdDir())
}
