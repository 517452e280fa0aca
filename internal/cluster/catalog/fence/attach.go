package fence

import (
	"fmt"

	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
	"bulkhead/internal/data/mvcc"
)

// Attachment is a statement that its label has led to an earlier job. It has no ticket, but must not report that job's
// rows while an UNDO, TRUNCATE, DROP or RENAME that was sent before it may still take them away.
type Attachment struct {
	Name    order.Name
	Earlier Job
	// Turn is the statement's own place, if it has one.
	Turn Turn
	// Line is above the tickets that it waits for. Confirm sets it once.
	Line mvcc.Timestamp
}

// Confirm returns a ticket to wait for, or else whether the job still holds the label. It changes nothing.
func (a *Attachment) Confirm(tx *kv.Tx) (_ *order.Blocker, holds bool) {
	if own, found := getTicket(tx, string(a.Turn)); found {
		a.Line = own.Number
	} else if a.Line == 0 {
		a.Line = order.Number(tx.Revision(), 0)
	}
	for _, ticket := range peekQueue(tx) {
		if ticket.Number < a.Line && a.Name.Overlaps(ticket.Names...) && a.mayLoseTo(tx, ticket) {
			return &order.Blocker{Job: ticket.Job, What: ticket.What}, false
		}
	}
	table, err := tables.Named(tx, a.Name)
	if err != nil {
		return nil, false
	}
	holder, found := sameLabel(tx, Job{Kind: Import, Label: a.Earlier.Label, Database: table.Database, TableName: table.Name}, table)
	return nil, found && holder.ID == a.Earlier.ID
}

// mayLoseTo counts the undo of any job, if the earlier one may have left out files or rows for that job's sake.
func (a *Attachment) mayLoseTo(tx *kv.Tx, ticket *order.Ticket) bool {
	if ticket.Role != order.Remove || ticket.Job == 0 {
		return ticket.Role == order.Drop
	}
	job, _ := activeJob(tx, ticket.Job)
	leftOut := a.Earlier.Progress.SkippedFiles+a.Earlier.Progress.DuplicateRows > 0
	return job.Kind == Undo && (leftOut || job.Source == fmt.Sprint("JOB ", a.Earlier.ID))
}
