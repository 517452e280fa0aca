package order

import "slices"

// HeldUp says what waits for an upload, whose pace is its client's.
type HeldUp struct {
	// Job is set if any waits for it. Migration is set if one waits behind such a job, and so may keep batches out.
	Job, Migration bool
}

// HeldUpBy returns what waits for a statement's ticket, directly or by way of others.
func (q Queue) HeldUpBy(id string) (up HeldUp) {
	var held []*Ticket
	for _, t := range q {
		isAhead := func(other *Ticket) bool { return t.meets(other) && q.waits(t, other) }
		switch {
		case t.ID == id:
			held = append(held, t)
		case t.Stage != Waiting || t.Job == 0 && t.Role.IsLoad(): // a transaction never asks for its turn
		case !slices.ContainsFunc(held, isAhead):
		case !t.Role.IsLoad():
			return HeldUp{Job: true, Migration: true}
		default:
			up.Job, held = true, append(held, q.withPartners(t)...)
		}
	}
	return up
}

func (q Queue) withPartners(t *Ticket) []*Ticket {
	if !t.Joint {
		return []*Ticket{t}
	}
	return slices.DeleteFunc(slices.Clone(q), func(other *Ticket) bool { return other.Number != t.Number })
}
