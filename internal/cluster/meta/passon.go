package meta

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/metarpc"
)

// A give-up that finds no leader has reached only the metas that ran, and etcd still counts the lost one.
// The process that was told passes it on. A list that was only found on a disk is never passed on, since the disk may be old.

const passOnGiveUp = wire.Method[lostMeta, heardGiveUp]("meta.pass-on-give-up")

type heardGiveUp struct {
	// Replaced is set if the name is another member's now, so that nothing was given up.
	Replaced bool `cbor:",omitempty"`
}

// lostMeta is the meta that an operator meant. A replacement has the same name, but is another member of etcd.
type lostMeta struct {
	Name string
	// Member is 0 if the meta that was told knew of none.
	Member uint64
}

// memberID is the id that a meta has or last had in etcd as far as this one knows, or 0.
func (s *server) memberID(name string) uint64 {
	if session := s.session.Load(); session != nil {
		session.members()
	}
	seen, _ := s.lastMembers.LoadOrStore(name, uint64(0))
	return cmp.Or(s.status().Members[s.raftURLs()[name]], seen.(uint64))
}

// replaced reports whether the lost meta's name belongs to another member now.
func (s *server) replaced(lost lostMeta) bool {
	member := s.memberID(lost.Name)
	return member != 0 && member != lost.Member
}

func (s *server) passOnGiveUps(ctx context.Context) {
	for wait.Sleep(ctx, retryEvery) {
		s.unsettled.Range(func(name, told any) bool {
			if s.passOn(ctx, *told.(*lostMeta)) {
				s.unsettled.CompareAndDelete(name, told)
			}
			return true
		})
	}
}

// passOn reports whether the give-up is settled: all the others have heard of it under a leader, or the name is removed or in use again.
func (s *server) passOn(ctx context.Context, lost lostMeta) (settled bool) {
	name := lost.Name
	if s.peers()[name] == "" {
		return true
	}
	metas, givenUp := s.survey(ctx), s.givenUp.list()
	if slices.ContainsFunc(metas, func(m metarpc.Status) bool { return m.Name == name && m.Live }) {
		return true
	}
	metas = slices.DeleteFunc(metas, func(m metarpc.Status) bool { return m.Name == name || slices.Contains(givenUp, m.Name) })
	led := !slices.ContainsFunc(metas, func(m metarpc.Status) bool { return !m.Quorate })
	var err error
	others, replaced := 0, 0
	for _, m := range metas {
		if led || m.Live && !slices.Contains(m.GivenUp, name) {
			brief, cancel := context.WithTimeout(ctx, reconfigureTimeout)
			heard, refusal := passOnGiveUp.Call(brief, s.client, m.Addr, lost)
			cancel()
			err = errors.Join(err, refusal)
			if m.Name == s.Name {
				continue
			} else if others++; heard.Replaced {
				replaced++
			}
		}
	}
	if led && others > 0 && replaced == others { // the replacement may have lost its vote again before this meta saw it
		err = errors.Join(err, s.givenUp.replace(slices.DeleteFunc(s.givenUp.list(), func(other string) bool { return other == name })))
	}
	return led && err == nil
}
