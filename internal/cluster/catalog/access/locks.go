package access

import (
	"maps"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/receipts"
	"bulkhead/internal/cluster/catalog/topology"
	"bulkhead/internal/cluster/placement"
)

// LockHolder is the connection that holds a named lock, or the zero value. It holds it as long as its node's lease.
type LockHolder struct {
	Lease      topology.Lease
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
	// Holding is what the connection keeps while it waits.
	Holding HeldLocks
	// Waits is set if it will ask again, and so joins the lock's queue.
	Waits bool
}

// HeldLocks has the token of each named lock of a connection.
type HeldLocks map[string]string

// Check is Fenced if one of the locks has been lost.
func (h HeldLocks) Check(tx *kv.Tx) error {
	for _, name := range slices.Sorted(maps.Keys(h)) {
		if HolderOf(tx, name).Token != h[name] {
			return fault.New(fault.Fenced, "this connection lost the lock '%s' while its node was out of touch: connect again", name)
		}
	}
	return nil
}

const codeLockDeadlock = 3058

// LockAttempt is what came of a request.
type LockAttempt struct {
	Taken bool
	// Ahead counts the waiters that are served before it.
	Ahead int
	// Queued is set if it has a place, which EndWait must give up.
	Queued bool
}

// longestLockQueue bounds the writers of a queue's key, each of which makes the others try again. Further waiters only read until a place is free.
const longestLockQueue = 8

// RequestLock is TakeLock in the order of arrival. It refuses a request whose wait could never end.
func RequestLock(tx *kv.Tx, r LockRequest, me LockHolder) (LockAttempt, error) {
	var last LockHolder
	tx.Get(namedLockKey(r.Name), &last)
	queue := lockQueue(tx, r.Name)
	ahead := slices.Index(queue, me)
	if ahead < 0 {
		ahead = len(queue)
	}
	if (ahead == 0 || last == me) && TakeLock(tx, r.Name, me) {
		EndWait(tx, r)
		return LockAttempt{Taken: true}, nil
	}
	if _, withdrawn := receipts.Find(tx, r.Token); withdrawn || !r.Waits {
		return LockAttempt{}, nil
	}
	if ahead == len(queue) && ahead < longestLockQueue && !me.lapsed(tx) {
		queue = append(queue, me)
		tx.Put(lockQueueKey(r.Name), queue)
	}
	return LockAttempt{Ahead: ahead, Queued: ahead < len(queue)}, noteWait(tx, r)
}

// lockQueue returns the waiters for a lock whose nodes are in touch.
func lockQueue(tx *kv.Tx, name string) (queue []LockHolder) {
	tx.Get(lockQueueKey(name), &queue)
	return slices.DeleteFunc(queue, func(waiter LockHolder) bool { return waiter.lapsed(tx) })
}

func (h LockHolder) lapsed(tx *kv.Tx) bool {
	var node placement.Node
	tx.Get(topology.NodeKey(h.Lease.Node), &node)
	return h.Lease.LapsedFor(node)
}

// noteWait records with each lock of a connection what that waits for, unless it closes a cycle.
func noteWait(tx *kv.Tx, r LockRequest) error {
	if len(r.Holding) == 0 {
		return nil
	}
	for name, seen := r.Name, map[string]bool{}; name != "" && !seen[name]; {
		holder := HolderOf(tx, name)
		if token, mine := r.Holding[name]; mine && token == holder.Token {
			return fault.New(fault.BadInput, "Deadlock found when trying to get user-level lock; try rolling back transaction/releasing locks and restarting lock acquisition.").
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
	return nil
}

// EndWait undoes what RequestLock recorded of a request.
func EndWait(tx *kv.Tx, r LockRequest) {
	var queue []LockHolder
	tx.Get(lockQueueKey(r.Name), &queue)
	switch rest := slices.DeleteFunc(queue, func(waiter LockHolder) bool { return waiter.Token == r.Token || waiter.lapsed(tx) }); len(rest) {
	case len(queue):
	case 0:
		tx.Delete(lockQueueKey(r.Name))
	default:
		tx.Put(lockQueueKey(r.Name), rest)
	}
	for name := range r.Holding {
		if holder := HolderOf(tx, name); holder.Awaits.Token == r.Token {
			holder.Awaits = LockWait{}
			tx.Put(namedLockKey(name), holder)
		}
	}
}

// HolderOf returns who holds a named lock.
func HolderOf(tx *kv.Tx, name string) (holder LockHolder) {
	if !tx.Get(namedLockKey(name), &holder) || holder.lapsed(tx) {
		return LockHolder{}
	}
	return holder
}

// TakeLock reports whether me holds the lock, which it takes if it is free.
func TakeLock(tx *kv.Tx, name string, me LockHolder) bool {
	if _, released := receipts.Find(tx, me.Token); released {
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
	receipts.Put(tx, token, 0)
}

// AssignLock gives a lock that nobody queues for to a holder, or to none, whoever has it.
func AssignLock(tx *kv.Tx, name string, to LockHolder) {
	if to == (LockHolder{}) {
		tx.Delete(namedLockKey(name))
	} else {
		tx.Put(namedLockKey(name), to)
	}
}
