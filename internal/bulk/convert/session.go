package convert

import (
	"context"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"

	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// spareSessions pass from one task of a job to the next. Making one costs as much as converting 10,000 rows.
var spareSessions sync.Pool

type spareSession struct {
	*sql.Context
	settings sessionSettings
}

// sessionSettings are all that a session is made of. The time tells jobs apart.
type sessionSettings struct {
	zone       string
	now        time.Time
	connection schema.Connection
}

func takeSession(settings Settings) (*spareSession, error) {
	wanted := sessionSettings{zone: settings.TimeZone, now: settings.Now.UTC()}
	if settings.Connection != nil {
		wanted.connection = *settings.Connection
	}
	spare, _ := spareSessions.Get().(*spareSession)
	if spare != nil && spare.settings == wanted {
		spare.ClearWarnings()
		return spare, nil
	}
	session, err := sqltype.NewSession(settings.TimeZone, settings.Now, settings.Connection)
	return &spareSession{session, wanted}, err
}

// StopWith makes all costly expressions fail once ctx ends. The caller must then discard the batch, bad rows and all.
func (c *Converter) StopWith(ctx context.Context) { c.expressions.task = ctx }

func (e *expressions) stopped() error {
	if e.task == nil {
		return nil
	}
	return e.task.Err()
}

// Close may follow the Converter's last use, and makes the job's next one cheaper.
func (c *Converter) Close() {
	spareSessions.Put(c.expressions.taken)
	c.expressions = nil
}
