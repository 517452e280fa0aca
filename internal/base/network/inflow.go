package network

import (
	"net"
	"time"
)

// Inflow is what a connection's machine has received on it, whenever the process came to read that.
type Inflow struct {
	// Segments counts those that had data, and Last is when the last of them came.
	Segments uint32
	Last     time.Time
	// Awake is Last, unless the process stood still then. It is then when it last ran before that.
	Awake time.Time
	// IsRead says that the process has read all of it. That need be set only if Awake is not Last.
	IsRead bool
}

// Arrivals dates the requests of one connection.
type Arrivals struct {
	inflow   func() Inflow
	segments uint32
	idleFrom time.Time
	// start is the inflow when a long request began to be read, if the process had stood still just then.
	start Inflow
}

// ArrivalsOf takes a connection as it was accepted.
func ArrivalsOf(conn net.Conn) *Arrivals {
	if own, knows := conn.(interface{ Inflow() Inflow }); knows {
		return &Arrivals{inflow: own.Inflow}
	}
	return &Arrivals{inflow: inflowOfSocket(conn)}
}

// Skip passes over what has come so far, which was no request.
func (a *Arrivals) Skip() { a.segments = a.inflow().Segments }

// Expect takes the length of a request that is yet to be read. A long one may have filled the socket of a process that
// stood still. Its end has then waited at the client, and says nothing of when it was sent.
func (a *Arrivals) Expect(length int) {
	const surelyFits = 16 << 10
	if length > surelyFits && a.start.Awake.IsZero() {
		if in := a.inflow(); in.Awake.Before(in.Last) {
			a.start = in
		}
	}
}

// Next returns the times between which the request came that has just been read. hasMore says that bytes behind it have
// been read too. The kernel dates only the last segment. Any other may have come at any time for which the process stood still.
func (a *Arrivals) Next(hasMore bool) (earliest, latest time.Time) {
	const longestJiffy = 10 * time.Millisecond
	in, start := a.inflow(), a.start
	isAlone := in.Segments-a.segments == 1 && in.Last.Add(longestJiffy).After(a.idleFrom) // or the request may have been sent ahead
	if a.segments, a.start = in.Segments, (Inflow{}); !start.Awake.IsZero() && start.Segments != in.Segments {
		return start.Awake, in.Last
	} else if isAlone || in.IsRead && !hasMore {
		return in.Last, in.Last
	}
	return in.Awake, in.Last
}

// Answered follows each request.
func (a *Arrivals) Answered() { a.idleFrom = time.Now() }
