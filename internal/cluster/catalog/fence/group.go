package fence

import (
	"slices"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/schema"
)

// Group is the kind of a sharer that stages the rows of several others, its members, as one load. Its publication is
// theirs too. If it fails, nothing happens to them, and each stages its own rows. Users are not shown it.
//
// A member may stage its own rows at any time. It and the group are then rivals like any others, and whichever is
// published first ends the member.
const Group Kind = "group"

// Member is a sharer whose rows a group has staged, with what it would have published by itself.
type Member struct {
	Hold        Hold
	Publication Publication
}

// Keys bounds the primary keys of its rows. A group's rows have one version, so only this tells an undo whose they are.
func (m Member) Keys() schema.KeySpan { return m.Publication.Provenance.Keys }

// OpenGroup records a group that shares the table of one of its members. It waits for nobody, since its members have
// their turns. As in ClaimTable, its version is the revision of the commit. A repeat has the same token.
func OpenGroup(tx *kv.Tx, token string, member Hold, coordinator placement.NodeID, now time.Time) (Job, error) {
	if id, repeat := receipts.Find(tx, token); repeat {
		return FindJob(tx, id)
	}
	sharer, err := heldMember(tx, member)
	if err != nil {
		return Job{}, err
	}
	group := Job{
		ID: nextJobID(tx), Kind: Group, State: Running, Epoch: 1, Created: now, Claimed: true, Shared: true,
		Database: sharer.Database, TableName: sharer.TableName, Table: sharer.Table, Generation: sharer.Generation,
	}
	group.Ticket = nextNumber(tx)
	group.assign(tx, coordinator)
	ticket := group.ticket()
	ticket.Batch = true
	ticket.Enter(order.Claimed, tx.Revision())
	putTicket(tx, ticket)
	group.lock(tx)
	tx.Put(activeKey(group.ID), group)
	receipts.Put(tx, token, group.ID)
	return group, nil
}

func heldMember(tx *kv.Tx, hold Hold) (Job, error) {
	job, err := held(tx, hold)
	if err == nil && (!job.MayJoinGroup() || job.checkUnopposed(tx) != nil) {
		err = fault.New(fault.Conflict, "job %d cannot be loaded in a group", job.ID)
	}
	return job, err
}

// MayJoinGroup reports whether the job shares its table, and only adds rows.
func (j Job) MayJoinGroup() bool {
	return j.Kind == Import && j.SharesTable() && j.OnlyAddsFiles() && !j.IsJoint()
}

// OnlyAddsFiles reports whether the job neither copies a table nor changes a stored row.
func (j Job) OnlyAddsFiles() bool { return j.role() == order.Append && !j.copies() }

// publishMembers is part of a group's publication, which stores the table afterwards.
func (j Job) publishMembers(tx *kv.Tx, table *schema.Table, members []Member, now time.Time) error {
	for i, m := range members {
		member, err := heldMember(tx, m.Hold)
		if err != nil { // which must not pass for the end of the group's own hold
			return fault.New(fault.Conflict, "group %d has lost a member: %v", j.ID, err)
		}
		if member.Table != j.Table || member.Generation != j.Generation {
			return fault.New(fault.SchemaChanged, "job %d has not claimed the table that its group has", member.ID)
		}
		if slices.ContainsFunc(members[:i], func(other Member) bool { return other.Keys().Overlaps(m.Keys()) }) {
			return fault.New(fault.Internal, "the keys of job %d lie among those of another in its group", member.ID)
		}
		member.StagedAs, member.Version, member.Group = member.Version, j.Version, j.ID
		if err := recordLoad(tx, &member, table, m.Publication); err != nil {
			return err
		}
		succeed(tx, member, m.Publication, now)
	}
	return nil
}
