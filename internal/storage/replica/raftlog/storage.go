package raftlog

import (
	"fmt"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"bulkhead/internal/base/wire"
	"bulkhead/internal/storage/replica/membership"
)

// ConfState is a membership in Raft's terms.
func ConfState(config membership.Config) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, id := range config.After() {
		state.Voters = append(state.Voters, uint64(id))
	}
	if config.Leaving != 0 {
		for _, id := range config.Before() {
			state.VotersOutgoing = append(state.VotersOutgoing, uint64(id))
		}
	}
	for _, id := range config.Learners {
		state.Learners = append(state.Learners, uint64(id))
	}
	return state
}

// ConfChange is a step as Raft takes it. Its context has the next members.
func ConfChange(step membership.Step) (pb.ConfChangeI, error) {
	next, err := wire.Marshal(step.Next)
	kind := pb.ConfChangeRemoveNode
	switch step.Action {
	case membership.BeginSwap:
		return &pb.ConfChangeV2{Transition: pb.ConfChangeTransitionJointExplicit.Enum(), Context: next, Changes: []*pb.ConfChangeSingle{
			{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(step.Next.Joining))},
			{Type: pb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(step.Next.Leaving))},
		}}, err
	case membership.EndSwap:
		return &pb.ConfChangeV2{Context: next}, err
	case membership.AddLearner:
		kind = pb.ConfChangeAddLearnerNode
	case membership.Promote:
		kind = pb.ConfChangeAddNode
	}
	return &pb.ConfChange{Type: &kind, NodeId: new(uint64(step.Member)), Context: next}, err
}

// Storage returns the log as Raft reads it.
func (l *Log) Storage() raft.Storage { return storage{l} }

type storage struct{ *Log }

func (s storage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(s.State.Term), Vote: new(s.Vote), Commit: new(s.Commit)}, ConfState(s.Config), nil
}

func (s storage) FirstIndex() (uint64, error) { return s.base.Index + 1, nil }
func (s storage) LastIndex() (uint64, error)  { return s.last, nil }

func (s storage) Term(index uint64) (uint64, error) {
	switch {
	case index < s.base.Index:
		return 0, raft.ErrCompacted
	case index > s.last:
		return 0, raft.ErrUnavailable
	}
	return s.termOf(index), nil
}

func (s storage) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= s.base.Index {
		return nil, raft.ErrCompacted
	}
	if kept := s.tail.get(lo, hi); kept != nil && maxSize >= 2*tailBytes {
		return kept, nil
	}
	var entries []*pb.Entry
	var total uint64
	get, done := s.getterFor(lo, hi)
	defer done()
	for index := lo; index < hi; index++ {
		entry, size, err := s.read(get, index)
		if err != nil {
			return nil, fmt.Errorf("shard %d: %w", s.shard, err)
		}
		if total += uint64(size); total > maxSize && len(entries) > 0 {
			break
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// Snapshot only lets Raft ask for one. The sender captures the state, at this index or later.
func (s storage) Snapshot() (*pb.Snapshot, error) {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(s.base.Index), Term: new(s.base.Term)}}, nil
}
