package session

import (
	"context"
	"crypto/rand"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/data/sqlexpr"
)

const (
	maxLockName = 64
	erLockName  = 3057
)

// namedLock is a lock that GET_LOCK has taken in the catalog, so that it holds on every node.
type namedLock struct {
	token string
	times int
}

// Functions returns those that change the session: GET_LOCK and its kin, and LAST_INSERT_ID.
func Functions() []sql.Function {
	named := func(name string, arity int, run func(s *Session, ctx *sql.Context, name string, rest []any) (any, error)) sql.Function {
		return sqlexpr.Command(name, arity, func(ctx *sql.Context, values []any) (any, error) {
			lock, err := types.ConvertToString(ctx, values[0], types.LongText, nil)
			if length := utf8.RuneCountInString(lock); err != nil || length == 0 || length > maxLockName {
				return nil, fault.New(fault.BadInput, "Incorrect user-level lock name '%.100s'", lock).WithCode(erLockName)
			}
			return run(Of(ctx), ctx, strings.ToLower(lock), values[1:])
		})
	}
	holder := func(name string, answer func(catalog.LockHolder) any) sql.Function {
		return named(name, 1, func(s *Session, ctx *sql.Context, name string, _ []any) (any, error) {
			holder, err := s.catalog.HolderOf(ctx, name)
			return answer(holder), err
		})
	}
	return []sql.Function{
		sql.FunctionN{Name: "last_insert_id", Fn: newLastInsertID},
		named("get_lock", 2, (*Session).getLock),
		named("release_lock", 1, (*Session).releaseLock),
		holder("is_free_lock", func(h catalog.LockHolder) any { return bit(h.Token == "") }),
		holder("is_used_lock", func(h catalog.LockHolder) any { return ifHeld(h, uint64(h.Connection)) }),
		sqlexpr.Command("release_all_locks", 0, func(ctx *sql.Context, _ []any) (any, error) {
			Of(ctx).statement.irrevocable = true
			return Of(ctx).releaseLocks(), nil
		}),
	}
}

func bit(set bool) int64 {
	if set {
		return 1
	}
	return 0
}

func ifHeld(holder catalog.LockHolder, answer any) any {
	if holder.Token == "" {
		return nil
	}
	return answer
}

func (s *Session) getLock(ctx *sql.Context, name string, timeout []any) (any, error) {
	if held := s.locks[name]; held != nil {
		held.times++
		s.taken = append(s.taken, name)
		return bit(true), nil
	}
	converted, _, err := types.Float64.Convert(ctx, timeout[0])
	if err != nil {
		return nil, err
	}
	request := catalog.LockRequest{Name: name, Token: rand.Text(), Holding: s.HeldLocks()}
	s.account.SetIdle(true)
	taken, err := s.catalog.TakeLock(ctx, request, s.ID(), converted.(float64))
	s.account.SetIdle(false)
	if taken {
		s.locks[name], s.taken = &namedLock{token: request.Token, times: 1}, append(s.taken, name)
	}
	return bit(taken), err
}

// HeldLocks are the named locks that the session has taken and not released, and that of its standing task.
func (s *Session) HeldLocks() catalog.HeldLocks {
	tokens := catalog.HeldLocks{}
	maps.Copy(tokens, s.Task.Locks)
	for name, held := range s.locks {
		tokens[name] = held.token
	}
	return tokens
}

func (s *Session) releaseLock(ctx *sql.Context, name string, _ []any) (any, error) {
	if s.locks[name] == nil {
		holder, err := s.catalog.HolderOf(ctx, name)
		return ifHeld(holder, bit(false)), err
	}
	s.releaseOnce(name)
	s.statement.irrevocable = true
	return bit(true), nil
}

func (s *Session) releaseOnce(name string) {
	held := s.locks[name]
	if held.times--; held.times == 0 {
		s.catalog.ReleaseLock(name, held.token)
		delete(s.locks, name)
	}
	if at := slices.Index(s.taken, name); at >= 0 {
		s.taken = slices.Delete(s.taken, at, at+1)
	}
}

// giveBackLocks undoes the GET_LOCKs of a try that the client hears nothing of, or only that it was interrupted.
func (s *Session) giveBackLocks() {
	for len(s.taken) > 0 {
		s.releaseOnce(s.taken[0])
	}
}

func (s *Session) releaseLocks() (count int64) {
	for name, held := range s.locks {
		s.catalog.ReleaseLock(name, held.token)
		count += int64(held.times)
	}
	clear(s.locks)
	s.taken = nil
	return count
}

// checkLocks fails if the session has lost a named lock, because its node was out of touch.
// It goes on failing, as a connection to MySQL that lost its locks would be closed.
func (s *Session) checkLocks(ctx context.Context) error {
	if len(s.locks)+len(s.Task.Locks) == 0 {
		return nil
	}
	return s.catalog.CheckLocks(ctx, s.HeldLocks())
}
