package session

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"bulkhead/internal/base/admission"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/storage/txn"
)

// transaction is the zero value between transactions.
type transaction struct {
	// txn starts at the first statement that needs a snapshot, as in InnoDB.
	txn      *txn.Txn
	explicit bool // opened by BEGIN
	lasting  bool // not one statement's own
	marked   bool // by a SAVEPOINT, which opens it but takes no snapshot
	locked   bool // an earlier statement has called NoteLock
	used     bool // for a table
	// chosen is fixed when the transaction opens.
	chosen     Characteristics
	savepoints []savepoint
}

type savepoint struct {
	name string
	at   txn.Savepoint
	// earlier is the memory that the savepoints before it keep, with its own record.
	earlier int64
}

// Txn returns the session's transaction, and starts one if there is none.
func Txn(ctx *sql.Context) (*txn.Txn, error) { return open(ctx, true) }

// open is Txn. Unless it fixes the snapshot, one that it takes lasts only for the statement.
func open(ctx *sql.Context, fixes bool) (*txn.Txn, error) {
	s := Of(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.statement.fixed, s.used = s.statement.fixed || fixes, s.used || fixes
	if s.txn != nil && !s.statement.fresh && s.snapshotPerStatement() {
		s.statement.fresh, s.statement.failure = true, s.txn.Refresh(ctx)
	}
	if s.statement.failure != nil {
		return nil, s.statement.failure
	}
	if s.txn != nil {
		s.noteSnapshot()
		return s.txn, nil
	}
	begin := s.txns.Begin
	if s.statement.blind {
		begin = s.txns.BeginBlind
	}
	t, err := begin(ctx)
	if err != nil {
		s.statement.failure = err
		return nil, err
	}
	s.txn, s.statement.start, s.statement.began, s.statement.fresh = t, t.Savepoint(), true, true
	s.chosen, s.lasting = characteristics(ctx), !s.statement.alone
	t.Moving = s.snapshotPerStatement() && s.lasting
	if s.lasting {
		t.TrackReads()
	}
	if prefers, _ := ctx.Value(prefersJobKey{}).(bool); !prefers {
		t.AllowLargest()
	}
	s.noteSnapshot()
	return t, nil
}

type prefersJobKey struct{}

// PreferringJob tells whether an autocommit write is to fail at txn.UsualSize, since a job is quicker from there on.
func PreferringJob(ctx *sql.Context, prefers bool) *sql.Context {
	return ctx.WithContext(context.WithValue(ctx.Context, prefersJobKey{}, prefers))
}

// Begin commits the open transaction, and opens one that lasts until COMMIT or ROLLBACK. It may take its snapshot at once.
func Begin(ctx *sql.Context, chosen Characteristics, snapshot bool) error {
	if err := commitImplicitly(ctx); err != nil {
		return err
	}
	s := Of(ctx)
	s.transaction, s.next = transaction{explicit: true, chosen: chosen.or(characteristics(ctx))}, Characteristics{}
	if s.statement.alone = false; snapshot {
		t, err := Txn(ctx)
		if err != nil {
			s.Rollback()
			return err
		}
		s.used = false
		t.KeepWhileScanning()
	}
	return nil
}

// Commit ends the open transaction, if any, whether or not it succeeds. The next View is a new one.
func Commit(ctx *sql.Context) error {
	s := Of(ctx)
	t := s.txn
	// With no write and no lock that outlasts its statement, it takes its place in the order at its snapshot.
	if t == nil || t.Size() == 0 && (!s.locked || !s.lasting) {
		s.Rollback()
		return nil
	}
	s.end()
	defer s.leaveWithTransaction()
	defer t.Rollback() // in case a KILL comes before its turn
	// Whoever takes a named lock after this check reads at a later time than the commit's.
	t.BeforeDecision(s.checkLocks)
	// The next writer gets ready meanwhile. Its read waits at the shard, which is the first to know the decision.
	t.BeforeDecision(func(context.Context) error {
		s.places.committed, s.Effect = t.Stamp(), Effect{Commit: t.Stamp()}
		s.LeaveQueues()
		return nil
	})
	t.PreferPrimary(s.places.contested)
	return s.account.Commit(ctx, t.CommitMemory(), t.Commit)
}

// commitImplicitly is Commit for another statement, of which most errors would say that the transaction is as it was.
func commitImplicitly(ctx *sql.Context) error {
	s := Of(ctx)
	if !s.InTransaction() {
		return nil
	}
	admission.MarkBegun(ctx)
	err := Commit(ctx)
	s.statement.committed, s.undone = err == nil, err != nil
	if err == nil || Conflicts(err) || errors.Is(err, txn.ErrUnknown) {
		return err
	}
	return fault.New(fault.Conflict, "the open transaction could not commit, and was rolled back: %v", err)
}

// Rollback drops the open transaction, if any.
func (s *Session) Rollback() {
	if s.txn != nil {
		s.txn.Rollback()
	}
	s.end()
	s.leaveWithTransaction()
}

// end also uses up what SET TRANSACTION chose, if the transaction has used a table.
func (s *Session) end() {
	if s.txn != nil || s.marked {
		s.next = Characteristics{}
	}
	s.transaction = transaction{}
}

// InTransaction reports whether a transaction is open.
func (s *Session) InTransaction() bool { return s.explicit || s.marked || s.txn != nil }

// HasUsedTable reports whether a statement of the open transaction, if any, has read or written one.
func (s *Session) HasUsedTable() bool { return s.used && s.InTransaction() }

// HasWritten reports whether the open transaction, if any, has writes.
func (s *Session) HasWritten() bool { return s.txn != nil && s.txn.Size() > 0 }

// Autocommit reports whether a statement that starts now is a transaction of its own.
func Autocommit(ctx *sql.Context) bool { return !Of(ctx).explicit && AutocommitSetting(ctx) }

// AutocommitSetting is the session's autocommit variable.
func AutocommitSetting(ctx *sql.Context) bool {
	return variable[int8](ctx, sql.AutoCommitSessionVar) != 0
}

// SetSavepoint names the present point of the transaction, replacing an older use of the name.
func SetSavepoint(ctx *sql.Context, name string) error {
	if Of(ctx).statement.alone {
		return nil
	}
	t, err := open(ctx, false)
	if err != nil {
		return err
	}
	s := Of(ctx)
	s.marked = true
	if err := ReserveWrites(ctx); err != nil { // for the savepoints so far
		return err
	}
	changed := len(s.savepoints)
	if i, err := s.findSavepoint(name); err == nil {
		changed, s.savepoints = i, slices.Delete(s.savepoints, i, i+1)
	}
	s.savepoints = append(s.savepoints, savepoint{name: name, at: t.Savepoint()})
	s.countSavepoints(changed)
	return nil
}

// RollbackTo undoes the writes since a savepoint, and forgets the later savepoints.
func (s *Session) RollbackTo(name string) error {
	i, err := s.findSavepoint(name)
	if err != nil {
		return err
	}
	if s.txn != nil {
		s.txn.RollbackTo(s.savepoints[i].at)
	}
	s.savepoints = slices.Delete(s.savepoints, i+1, len(s.savepoints))
	return nil
}

// Release forgets a savepoint and the later ones.
func (s *Session) Release(name string) error {
	i, err := s.findSavepoint(name)
	if err != nil {
		return err
	}
	s.savepoints = slices.Delete(s.savepoints, i, len(s.savepoints))
	return nil
}

func (s *Session) findSavepoint(name string) (int, error) {
	i := slices.IndexFunc(s.savepoints, func(p savepoint) bool { return strings.EqualFold(p.name, name) })
	if i < 0 {
		return 0, fault.New(fault.NotFound, "SAVEPOINT %s does not exist", name).WithCode(mysql.ERSPDoesNotExist)
	}
	return i, nil
}
