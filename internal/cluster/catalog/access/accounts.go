package access

import (
	"cmp"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/cluster/catalog/tables"
)

// Users is the SQL layer's record of accounts and grants. Version is 0 until it is first saved.
type Users struct {
	Data    []byte
	Version uint64
}

// Access is who sent a statement, and the privileges that it was found to need.
type Access struct {
	User, Address string // of the account, whose host may be a pattern
	AccountID     string `cbor:",omitempty"`
	Privileges    []Privilege
	// Locks are the named locks that its connection held. A Detached job needs them only to be submitted.
	Locks    HeldLocks `cbor:",omitempty"`
	Detached bool      `cbor:",omitempty"`
	// Task is the standing task that has sent it, if one has.
	Task Task `cbor:",omitzero" since:"8"`
}

// Task names a standing task.
type Task struct {
	ID         uint64
	Kind, Name string
}

// Privilege is one of the SQL layer's, on a table, a database or the cluster.
type Privilege struct {
	On   order.Name
	Type int
}

// Permit refuses a statement that may no longer act. It is asked in the write that takes the statement's
// turn, so no REVOKE or GET_LOCK can come between. A nil Permit allows everything.
type Permit func(*kv.Tx) error

// Granted permits what the accounts allow. The check must do no I/O.
func Granted(check func(Users) error) Permit {
	return func(tx *kv.Tx) error { return check(ReadUsers(tx)) }
}

// Under returns a permit that also needs the locks.
func (p Permit) Under(locks HeldLocks) Permit {
	return func(tx *kv.Tx) error { return cmp.Or(locks.Check(tx), p.Check(tx)) }
}

// Check asks the permit, if there is one.
func (p Permit) Check(tx *kv.Tx) error {
	if p == nil {
		return nil
	}
	return p(tx)
}

// ReadUsers reads the accounts.
func ReadUsers(tx *kv.Tx) (u Users) {
	tx.Get(UsersKey, &u)
	return u
}

// SaveUsers replaces the accounts if they are still at edited.Version. Run it under Once.
func SaveUsers(tx *kv.Tx, edited Users) error {
	if ReadUsers(tx).Version != edited.Version {
		return fault.New(fault.Conflict, "another session changed users or grants at the same time")
	}
	edited.Version++
	tx.Put(UsersKey, edited)
	tables.NoteUsers(tx, edited.Version)
	return nil
}
