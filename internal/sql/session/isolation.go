package session

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/txn"
)

// Isolation is a value of transaction_isolation.
type Isolation string

// READ UNCOMMITTED is served as READ COMMITTED.
const (
	RepeatableRead Isolation = "REPEATABLE-READ"
	Serializable   Isolation = "SERIALIZABLE"
)

var errTransactionInProgress = fault.New(fault.BadInput, "Transaction characteristics can't be changed while a transaction is in progress").WithCode(1568)

// Characteristics are what SET TRANSACTION chooses. A zero field leaves the choice to the session's variable.
type Characteristics struct {
	Isolation Isolation
	ReadOnly  *bool
}

func (c Characteristics) or(other Characteristics) Characteristics {
	return Characteristics{cmp.Or(c.Isolation, other.Isolation), cmp.Or(c.ReadOnly, other.ReadOnly)}
}

// without leaves out the choices that other makes.
func (c Characteristics) without(other Characteristics) Characteristics {
	if other.Isolation != "" {
		c.Isolation = ""
	}
	if other.ReadOnly != nil {
		c.ReadOnly = nil
	}
	return c
}

// characteristics are those of the open transaction, or of the one that would begin now.
func characteristics(ctx *sql.Context) Characteristics {
	s := Of(ctx)
	if s.chosen.Isolation != "" {
		return s.chosen
	}
	return s.next.or(Characteristics{
		Isolation(variable[string](ctx, isolationVariable)), new(variable[int8](ctx, readOnlyVariable) != 0),
	})
}

// Locks reports whether a read must be validated at commit, given whether it says FOR UPDATE or FOR SHARE.
// So must any read after a lock. In MySQL the lock would have waited for its rivals, and the read would see their writes.
func Locks(ctx *sql.Context, asks bool) bool {
	s := Of(ctx)
	if !asks && !s.locked && s.chosen.Isolation != Serializable || s.statement.blind {
		return false
	}
	return s.Writes() || !s.statement.alone // an autocommit read has nothing to protect
}

// NoteLock records that the statement has done what locks a row in MySQL, and leaves no write for a rival to meet.
func (s *Session) NoteLock() { s.statement.locked = true }

// LockRow counts the row under a key as a locking read.
func LockRow(ctx *sql.Context, t *txn.Txn, key []byte) {
	s := Of(ctx)
	s.NoteLock()
	s.NoteRow(key)
	if s.statement.alone {
		t.CoverAlone(key)
	} else {
		t.Locking().Cover(key)
	}
}

// NoteDuplicate records the row that has kept a write out. Whoever goes on after that counts on the row, as MySQL locks it.
func NoteDuplicate(ctx *sql.Context, t *txn.Txn, key []byte, ignored bool) {
	switch {
	case Of(ctx).statement.alone: // it comes before whoever changes the row
		t.Watching().Cover(key)
	case ignored:
		LockRow(ctx, t, key)
	default:
		Of(ctx).NoteLock()
		t.Locking().Cover(key)
	}
}

// snapshotPerStatement reports whether the open transaction is READ COMMITTED.
func (s *Session) snapshotPerStatement() bool {
	return s.chosen.Isolation != RepeatableRead && s.chosen.Isolation != Serializable
}

// IsSerializable reports whether the open transaction has that level, or one that began now would.
func IsSerializable(ctx *sql.Context) bool { return characteristics(ctx).Isolation == Serializable }

// CheckWritable refuses a transaction that is READ ONLY.
func CheckWritable(ctx *sql.Context) error {
	if *characteristics(ctx).ReadOnly {
		return sql.ErrReadOnlyTransaction.New()
	}
	return nil
}
