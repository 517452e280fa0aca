package wire

import (
	"context"
	"errors"
	"sync"
)

// Identity says which process is at one end of a connection, since all members share one certificate
// and an address can change hands. It is zero for one that is no node, or not yet.
type Identity struct {
	// Era is the stretch of the catalog's history that the node follows.
	Era string
	// Start counts the processes that have been that Node.
	Node  uint32
	Start uint64
}

var (
	errOtherEra = errors.New("it follows another catalog, or has yet to hear that the metas have restarted")
	errReplaced = errors.New("a later process has replaced it")
)

// roster knows the nodes that a client, and the server that is paired with it, are connected to.
type roster struct {
	mu     sync.Mutex
	own    func() Identity
	known  func(node uint32) (start uint64)
	starts map[uint32]uint64
	// sessions has those whose other end has named itself.
	sessions map[*session]struct{}
}

// Identify names this node in every handshake from now on. Connections are then refused to nodes of another
// era, and to a process whose successor has connected, or is known. It must come before the first call to a node.
func (c *Client) Identify(own func() Identity, known func(node uint32) (start uint64)) {
	r := &c.roster
	r.mu.Lock()
	defer r.mu.Unlock()
	r.own, r.known, r.starts, r.sessions = own, known, map[uint32]uint64{}, map[*session]struct{}{}
}

// DropPeers closes the connections to all other nodes, so that each must show its identity again.
func (c *Client) DropPeers() {
	c.roster.mu.Lock()
	defer c.roster.mu.Unlock()
	for s := range c.roster.sessions {
		s.close(errClosed)
	}
}

func (r *roster) identity() Identity {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.own == nil {
		return Identity{}
	}
	return r.own()
}

// admit comes before the session's first call. So once a node has answered a process, it no longer hears its predecessor.
func (r *roster) admit(s *session) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	who := s.theirs.Identity
	switch {
	case r.own == nil || who == Identity{}:
		return nil
	case who.Era != r.own().Era:
		return errOtherEra
	case who.Start < max(r.starts[who.Node], r.known(who.Node)):
		return errReplaced
	case who.Start > r.starts[who.Node]:
		r.starts[who.Node] = who.Start
		for old := range r.sessions {
			if old.theirs.Identity.Node == who.Node {
				old.close(errReplaced)
			}
		}
	}
	r.sessions[s] = struct{}{}
	context.AfterFunc(s.ctx, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.sessions, s)
	})
	return nil
}
