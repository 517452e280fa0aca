package pushdown

import (
	"context"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Settings are all that a deterministic expression reads of its session.
type Settings struct {
	Zone       string
	Connection schema.Connection
	Now        time.Time
}

// SettingsOf returns those of a statement, whose session has the given time zone.
func SettingsOf(ctx *sql.Context, zone string) *Settings {
	return &Settings{Zone: zone, Connection: *sqltype.ConnectionOf(ctx), Now: ctx.QueryTime()}
}

// mostWarnings is how many a statement keeps. A scan could raise one for each row.
const mostWarnings = 1024

// FirstWarnings appends as many as a statement would keep.
func FirstWarnings(kept, more []*sql.Warning) []*sql.Warning {
	return append(kept, more[:min(len(more), mostWarnings-len(kept))]...)
}

// Session is what expressions run in on a node. It belongs to one goroutine.
type Session struct {
	sql.Session
	// Raised are the first warnings.
	Raised []*sql.Warning
}

// Warn implements sql.Session.
func (s *Session) Warn(warning *sql.Warning) {
	if len(s.Raised) < mostWarnings {
		s.Raised = append(s.Raised, warning)
	}
}

// NewContext returns one with a new Session. Nil settings are the defaults.
func (s *Settings) NewContext(ctx context.Context) (*sql.Context, error) {
	if s == nil {
		return sql.NewContext(ctx, sql.WithSession(&Session{Session: defaults()})), nil
	}
	variables, err := s.variables()
	if err != nil {
		return nil, err
	}
	made := sql.NewContext(ctx, sql.WithSession(&Session{Session: variables}))
	made.SetQueryTime(s.Now)
	return made, nil
}

// A session's variables take 100 KB. They are only read, so all who have the same settings share them.
var (
	defaults = sync.OnceValue(sql.NewBaseSession)
	shared   = struct {
		sync.Mutex
		sessions map[Settings]sql.Session
	}{sessions: map[Settings]sql.Session{}}
)

const mostShared = 16

func (s *Settings) variables() (sql.Session, error) {
	key := Settings{Zone: s.Zone, Connection: s.Connection}
	shared.Lock()
	defer shared.Unlock()
	if known := shared.sessions[key]; known != nil {
		return known, nil
	}
	ctx, err := sqltype.NewSession(s.Zone, s.Now, &s.Connection)
	if err != nil {
		return nil, err
	}
	if len(shared.sessions) == mostShared {
		clear(shared.sessions)
	}
	shared.sessions[key] = ctx.Session
	return ctx.Session, nil
}
