package sql_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"bulkhead/test/testcluster"
)

// sessionModel is what a client may conclude about its session from the replies alone.
type sessionModel struct {
	stored, pending []int
	// savepoints hold how many rows were pending. They are in the order of their making.
	savepoints []modelSavepoint
	variable   int

	autocommit, explicit, open bool
	// The session's access mode, the next transaction's (or nil), and the open one's.
	sessionReadOnly bool
	nextReadOnly    *bool
	openReadOnly    bool
	// disturbed is set once another client has done what may cost the open transaction a 1213.
	disturbed bool
}

type modelSavepoint struct {
	name string
	rows int
}

func (m *sessionModel) rollback() {
	if m.open {
		m.nextReadOnly = nil
	}
	m.pending, m.savepoints, m.explicit, m.open, m.disturbed = nil, nil, false, false, false
}

func (m *sessionModel) commit() {
	m.stored = append(m.stored, m.pending...)
	m.rollback()
}

func (m *sessionModel) readOnly() bool {
	switch {
	case m.open:
		return m.openReadOnly
	case m.nextReadOnly != nil:
		return *m.nextReadOnly
	default:
		return m.sessionReadOnly
	}
}

// use is a statement that uses a table, and adds some rows.
func (m *sessionModel) use(rows ...int) {
	m.openReadOnly, m.open, m.pending = m.readOnly(), true, append(m.pending, rows...)
	if m.autocommit && !m.explicit {
		m.commit()
	}
}

// modelStep is a statement, with the code that it must give if left alone, and what that does.
type modelStep struct {
	text  string
	code  uint16
	apply func()
	// ends is set if any error ends the transaction, and commitsFirst if an interrupted one may have committed.
	ends, commitsFirst bool
	// usesTable is set if an interrupted one may have opened a transaction.
	usesTable bool
	rows      string
}

func listOf(ids []int) string {
	return strings.Trim(fmt.Sprint(slices.Sorted(slices.Values(ids))), "[]")
}

func (m *sessionModel) write(text string, code uint16, rows ...int) modelStep {
	if m.readOnly() {
		return modelStep{text: text, code: 1792, apply: func() {}}
	}
	return modelStep{text: text, code: code, apply: func() { m.use(rows...) }, usesTable: true}
}

func (m *sessionModel) savepoint(random *rand.Rand) modelStep {
	name := fmt.Sprint("s", random.IntN(2))
	at := slices.IndexFunc(m.savepoints, func(p modelSavepoint) bool { return p.name == name })
	switch choice := random.IntN(5); {
	case choice < 2:
		return modelStep{text: "SAVEPOINT " + name, usesTable: true, apply: func() {
			if m.explicit || !m.autocommit {
				m.use()
				m.savepoints = append(slices.DeleteFunc(m.savepoints, func(p modelSavepoint) bool { return p.name == name }), modelSavepoint{name, len(m.pending)})
			}
		}}
	case at < 0:
		return modelStep{text: "ROLLBACK TO " + name, code: 1305, apply: func() {}}
	case choice == 2:
		return modelStep{text: "RELEASE SAVEPOINT " + name, apply: func() { m.savepoints = m.savepoints[:at] }}
	default:
		return modelStep{text: "ROLLBACK TO " + name, apply: func() { m.pending, m.savepoints = m.pending[:m.savepoints[at].rows], m.savepoints[:at+1] }}
	}
}

func (m *sessionModel) setting(random *rand.Rand, n int) modelStep {
	on, readOnly := random.IntN(2) == 0, random.IntN(4) == 0
	mode := map[bool]string{true: "READ ONLY", false: "READ WRITE"}[readOnly]
	switch random.IntN(6) {
	case 0:
		return modelStep{text: fmt.Sprintf("SET autocommit = %t, @v = %d, time_zone = 'Nope'", on, n), code: 1298, apply: func() {}}
	case 1:
		if m.open {
			return modelStep{text: "SET TRANSACTION " + mode, code: 1568, apply: func() {}}
		}
		return modelStep{text: "SET TRANSACTION " + mode, apply: func() { m.nextReadOnly = &readOnly }}
	case 2:
		return modelStep{text: "SET SESSION TRANSACTION " + mode, apply: func() { m.sessionReadOnly, m.nextReadOnly = readOnly, nil }}
	case 3:
		return modelStep{text: "SET SESSION TRANSACTION ISOLATION LEVEL " + []string{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[n%3], apply: func() {}}
	default:
		return modelStep{text: fmt.Sprintf("SET @v = %d, autocommit = %t", n, on), apply: func() {
			if on && !m.autocommit {
				m.commit()
			}
			m.variable, m.autocommit = n, on
		}}
	}
}

func (m *sessionModel) next(random *rand.Rand, n int) modelStep {
	end := func(how func()) func() { return func() { how(); m.nextReadOnly = nil } }
	switch choice := random.IntN(24); {
	case choice < 6:
		return m.write(fmt.Sprintf("INSERT INTO t VALUES (%d), (%d)", 2*n, 2*n+1), 0, 2*n, 2*n+1)
	case choice < 7:
		return m.write(fmt.Sprintf("INSERT INTO t VALUES (%d), (%[1]d)", 2*n), 1062)
	case choice < 8:
		return m.write("UPDATE hot SET n = n + 1", 0)
	case choice < 9:
		return modelStep{text: "SELECT id FROM t ORDER BY id", rows: listOf(slices.Concat(m.stored, m.pending)), apply: func() { m.use() }, usesTable: true}
	case choice < 10:
		return modelStep{text: "SELECT @v, @@autocommit + 0", rows: fmt.Sprint(m.variable, ",", map[bool]int{true: 1}[m.autocommit]), apply: func() {}}
	case choice < 13:
		return m.savepoint(random)
	case choice < 17:
		return m.setting(random, n)
	case choice < 19:
		return modelStep{text: "BEGIN", apply: func() {
			m.commit()
			m.openReadOnly, m.open, m.explicit, m.nextReadOnly = m.readOnly(), true, true, nil
		}}
	case choice < 21:
		return modelStep{text: "COMMIT", ends: true, apply: end(m.commit)}
	case choice < 22:
		return modelStep{text: "ROLLBACK", ends: true, apply: end(m.rollback)}
	case choice < 23:
		return modelStep{text: []string{"ANALYZE TABLE t", "FLUSH TABLES", "FLUSH PRIVILEGES"}[n%3], commitsFirst: true, apply: end(m.commit)}
	default:
		step := modelStep{text: []string{"DROP VIEW IF EXISTS v", "DROP TABLE IF EXISTS absent"}[n%2], commitsFirst: true, apply: end(m.commit)}
		if m.sessionReadOnly {
			step.code = 1792
		}
		return step
	}
}

func TestStoredRowsAreTheConfirmedOnes(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { followModel(t, seed) })
	}
}

func followModel(t *testing.T, seed uint64) {
	c := connect(t, "CREATE TABLE t (id INT PRIMARY KEY)", "CREATE TABLE hot (n INT)", "INSERT INTO hot VALUES (0)", "SET @v = 0")
	other, id := c.on(1), c.query("SELECT CONNECTION_ID()")
	if seed%2 == 1 { // every statement then starts with a call that KILL can meet
		c.gives("1", "SELECT GET_LOCK(?, 0)", c.database)
	}
	random, m := rand.New(rand.NewPCG(seed, 24)), &sessionModel{autocommit: true}
	var history []string
	for n := range 400 {
		if random.IntN(25) == 0 {
			other.do([]string{"UPDATE hot SET n = n + 1", "ALTER TABLE t COMMENT '" + strconv.Itoa(n) + "'"}[n%2])
			m.disturbed = m.open
		}
		step, kills, delay := m.next(random, n), random.IntN(4) == 0, time.Duration(random.IntN(1500))*time.Microsecond
		var running sync.WaitGroup
		var code uint16
		var rows string
		running.Go(func() { code, rows = c.attempt(step.text) })
		if kills {
			time.Sleep(delay)
			other.do("KILL QUERY " + id)
		}
		running.Wait()
		history = append(history, fmt.Sprint(step.text, ": ", code))
		// Reading both tables also waits out the locks of a killed commit, which could cost the next one a 1213.
		about, stored := strings.Join(history[max(len(history)-25, 0):], "\n"), other.query("SELECT id FROM t UNION ALL SELECT n FROM hot WHERE n < 0 ORDER BY id")

		switch {
		case code == step.code:
			if step.apply(); step.rows != "" {
				require.Equal(t, step.rows, rows, about)
			}
		case code == 1213 && (m.disturbed || kills), code == 1317 && kills && step.ends:
			if m.rollback(); step.ends {
				m.nextReadOnly = nil
			}
		case code == 1317 && kills:
			m.interrupted(c, step, stored)
		default:
			require.Fail(t, "an unexpected code", "want %d:\n%s", step.code, about)
		}
		require.Equal(t, listOf(m.stored), stored, about)
	}
}

// interrupted follows a 1317, which keeps the earlier statements' rows. Where it leaves open
// whether a transaction has begun or has committed first, the client makes sure.
func (m *sessionModel) interrupted(c client, step modelStep, stored string) {
	if step.commitsFirst && len(m.pending) > 0 {
		if stored != listOf(m.stored) {
			m.commit()
		}
	} else if step.commitsFirst || step.usesTable && !m.open {
		c.do("ROLLBACK")
		m.rollback()
		m.nextReadOnly = nil
	}
}

// attempt returns a statement's error number, or 0 and its rows.
func (c client) attempt(statement string) (code uint16, rows string) {
	result, err := testcluster.Query(c.t.Context(), c.Conn, statement)
	if sent, ok := errors.AsType[*mysql.MySQLError](err); ok {
		return sent.Number, ""
	} else if err != nil {
		c.t.Errorf("%s: %v", statement, err)
		return 2013, ""
	}
	return 0, strings.Join(result.Lines(",", "NULL"), " ")
}
