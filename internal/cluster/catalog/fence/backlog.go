package fence

import "slices"

// JobKey is the key that changes whenever an unsettled job does.
func JobKey(job uint64) string { return activeKey(job) }

// TicketKey is the key of a place in the queue.
func TicketKey(ticket string) string { return ticketPrefix + ticket }

// Ticket is the ID of the job's place in the queue.
func (h Hold) Ticket() string { return jobTicket(h.Job) }

// Pacemaker returns the ticket that is FarBack places ahead of a waiter, among those that ask for the very same.
// Whatever holds that one up holds up the waiter, which so has nothing to try until one of the two tickets changes.
func (s *State) Pacemaker(ticket string) (_ string, found bool) {
	own := len(s.Queue) - 1
	for own >= 0 && s.Queue[own].ID != ticket {
		own--
	}
	for i, ahead := own-1, 0; i >= 0; i-- {
		if !s.Queue[i].asksLike(&s.Queue[own]) {
			continue
		}
		if ahead++; ahead == FarBack {
			return s.Queue[i].ID, true
		}
	}
	return "", false
}

func (t *Ticket) asksLike(other *Ticket) bool {
	traits := func(t *Ticket) [5]bool { return [...]bool{t.PassesBuild, t.Shares, t.Brief, t.Removes, t.Corrects} }
	return traits(t) == traits(other) && slices.Equal(t.Names, other.Names)
}

// Claimed returns those of the Jobs that have claimed their tables. It leaves out a backlog, however long.
func (s *State) Claimed() []Job { return s.claimed }
