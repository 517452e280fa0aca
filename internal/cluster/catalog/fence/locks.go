package fence

import (
	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/placement"
)

// LockHolder is the connection that holds a named lock, or the zero value. It holds it as long as its node's lease.
type LockHolder struct {
	Lease      Lease
	Connection uint32
	// Token tells one taking of the lock from the next.
	Token string
	// Awaits is what the connection waits for meanwhile, if anything.
	Awaits LockWait
}

// LockWait names a request that waits.
type LockWait struct{ Name, Token string }

// LockRequest asks for a named lock under a new token.
type LockRequest struct {
	Name, Token string
	// Holding has the token of each lock that the connection keeps while it waits.
	Holding map[string]string
}

const codeLockDeadlock = 3058

// AwaitLock is TakeLock for a request that will ask again. It refuses one whose wait could never end.
func AwaitLock(tx *kv.Tx, r LockRequest, me LockHolder) (bool, error) {
	if TakeLock(tx, r.Name, me) {
		EndWait(tx, r)
		return true, nil
	}
	if _, withdrawn := receipt(tx, r.Token); withdrawn || len(r.Holding) == 0 {
		return false, nil
	}
	for name, seen := r.Name, map[string]bool{}; name != "" && !seen[name]; {
		holder := HolderOf(tx, name)
		if token, mine := r.Holding[name]; mine && token == holder.Token {
			return false, fault.New(fault.BadInput, "Deadlock found when trying to get user-level lock; try rolling back transaction/releasing locks and restarting lock acquisition.").
				WithCode(codeLockDeadlock)
		}
		seen[name], name = true, holder.Awaits.Name
	}
	for name, token := range r.Holding {
		if holder, wait := HolderOf(tx, name), (LockWait{r.Name, r.Token}); holder.Token == token && holder.Awaits != wait {
			holder.Awaits = wait
			tx.Put(namedLockKey(name), holder)
		}
	}
	return false, nil
}

// EndWait undoes what AwaitLock recorded of a request.
func EndWait(tx *kv.Tx, r LockRequest) {
	for name := range r.Holding {
		if holder := HolderOf(tx, name); holder.Awaits.Token == r.Token {
			holder.Awaits = LockWait{}
			tx.Put(namedLockKey(name), holder)
		}
	}
}

// HolderOf returns who holds a named lock.
func HolderOf(tx *kv.Tx, name string) (holder LockHolder) {
	var node placement.Node
	if !tx.Get(namedLockKey(name), &holder) {
		return holder
	}
	tx.Get(nodeKey(holder.Lease.Node), &node)
	if holder.Lease.lapsedFor(node) {
		return LockHolder{}
	}
	return holder
}

// TakeLock reports whether me holds the lock, which it takes if it is free.
func TakeLock(tx *kv.Tx, name string, me LockHolder) bool {
	if _, released := receipt(tx, me.Token); released {
		return false
	}
	if holder := HolderOf(tx, name); holder != (LockHolder{}) {
		return holder == me
	}
	tx.Put(namedLockKey(name), me)
	return true
}

// ReleaseLock frees a lock, unless it was taken under another token.
// Its receipt stops a TakeLock that is still on its way.
func ReleaseLock(tx *kv.Tx, name, token string) {
	var holder LockHolder
	if tx.Get(namedLockKey(name), &holder) && holder.Token == token {
		tx.Delete(namedLockKey(name))
	}
	tx.Put(receiptPrefix+token, 0)
}
