package replica

import (
	"io"
	"math"
	"math/rand/v2"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/replica/membership"
)

// OpenLogs is Open for a node whose Machine is lost. Its replicas are quarantined, and keep all their entries and files.
// They still pass those on, which may be the only way for a confirmed write to reach a whole replica.
func OpenLogs(config Config) (*Host, error) {
	config.Machine = lostMachine{}
	return Open(config)
}

func (h *Host) logsOnly() bool { return h.config.Machine == lostMachine{} }

// handOverToAnotherLog is for a leader that has no snapshot for a member which lags past its log. Each node cuts its
// log by itself, so another may still have what that member lacks. One that has data is chosen by converge.
func (g *group) handOverToAnotherLog() {
	if !g.leads() || g.now < g.handOverAt {
		return
	}
	heirs := slices.DeleteFunc(slices.Clone(g.log.Config.Voters), func(id membership.ID) bool {
		_, lags := g.lagsSince[id]
		_, heard := g.followers[id]
		return id == g.verdict.ID || lags || !heard
	})
	if len(heirs) > 0 {
		g.transferTo(uint64(heirs[rand.N(len(heirs))]))
	}
}

var errLostMachine = fault.New(fault.Unavailable, "this node's data cannot be opened")

// lostMachine claims to be past every entry, so that only changes of members are applied. All else fails.
type lostMachine struct{}

func (lostMachine) Applied(int) (uint64, error)                      { return math.MaxUint64, nil }
func (lostMachine) Apply(int, []Entry) ([]any, error)                { return nil, errLostMachine }
func (lostMachine) Sync() error                                      { return errLostMachine }
func (lostMachine) Files(int) ([]File, error)                        { return nil, errLostMachine }
func (lostMachine) Snapshot(int) (Snapshot, error)                   { return nil, errLostMachine }
func (lostMachine) Receive(int, uint64, io.Reader) (Incoming, error) { return nil, errLostMachine }
func (lostMachine) Drop(int) error                                   { return errLostMachine }
