package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"math"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"time"

	sqle "github.com/dolthub/go-mysql-server"
	"github.com/dolthub/go-mysql-server/server"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"
	"golang.org/x/time/rate"

	"bulkhead/internal/base/batch"
	"bulkhead/internal/base/memory"
	"bulkhead/internal/base/testhook"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/sqlexpr"
	"bulkhead/internal/sql/admin"
	"bulkhead/internal/sql/ddl"
	"bulkhead/internal/sql/executor"
	"bulkhead/internal/sql/gateway/backend"
	"bulkhead/internal/sql/parallel"
	"bulkhead/internal/sql/planner"
	"bulkhead/internal/sql/pushdown"
	"bulkhead/internal/sql/session"
	"bulkhead/internal/storage/store"
	"bulkhead/internal/storage/txn"
)

// Config is what a gateway needs of its node.
type Config struct {
	Node    placement.NodeID
	Catalog *catalog.Catalog
	Txns    *txn.Client
	Store   *store.Store
	Bulk    *bulk.Service
	Server  *wire.Server
	Client  *wire.Client
	// Admin's Catalog, Bulk and Keyring are filled in by New.
	Admin admin.Config
	// TLS is offered to all clients, and required of those that are not on loopback.
	TLS *tls.Config
	// MaxStatement is the most bytes that a client may send for one statement.
	MaxStatement int64
	// MaxRestored takes its place while a dump is restored, if it is more.
	MaxRestored int64
	// Memory is the bytes that statements and open transactions share, or 0 for no limit.
	Memory int64
	// NaivePlans is for tests, which compare what such plans give with what the chosen ones do.
	NaivePlans bool
	// DistributeAll is for tests too. It has the nodes run all that they can, however small. With SpillAll, that goes through their disks.
	DistributeAll, SpillAll bool
	// Observe, if set, is told of every statement.
	Observe func(took time.Duration, err error)
}

// Gateway is a node's SQL server.
type Gateway struct {
	queues   queues
	life     context.Context
	config   Config
	started  time.Time
	engine   *sqle.Engine
	planner  planner.Planner
	admin    *admin.Admin
	memory   *memory.Budget
	slowLog  slowLog
	refused  refusedRemovals
	provider *backend.Provider
	logins   batch.Batcher[struct{}, struct{}]
	// connections holds each open *mysql.Conn and taskConnection by its id.
	connections sync.Map

	mu     sync.Mutex
	server *server.Server
	closed bool
}

// New makes a gateway, and has config.Server answer other gateways' filters and aggregates.
func New(ctx context.Context, config Config) (*Gateway, error) {
	keyring, err := newKeyring(config.TLS.Certificates[0], config.Admin.RootPassword)
	if err != nil {
		return nil, err
	}
	config.Admin.Catalog, config.Admin.Bulk, config.Admin.Keyring = config.Catalog, config.Bulk, keyring
	shared := cmp.Or(config.Memory, math.MaxInt64)
	g := &Gateway{life: ctx, config: config, admin: admin.New(config.Admin), memory: memory.NewBudget(shared)}
	g.admin.RunForTask = g.runForTask
	g.started, g.slowLog.limit = time.Now(), rate.NewLimiter(slowLinesPerSecond, slowLinesAtOnce)
	g.queues, g.logins.Serve = newQueues(config.Catalog.Behind), g.refreshAccounts

	sqlexpr.SetNode(int64(config.Node))
	config.Store.SetFilter(pushdown.CompileFilter)
	// The jobs' folder is emptied at each start.
	spilling := executor.Spilling{Dir: filepath.Join(config.Bulk.Dir, "sorts"), Bytes: int(config.Memory / sortShare)}
	spillsAll := config.SpillAll || testhook.On("spill-all")
	if spillsAll {
		spilling.Bytes = 4 << 10
	}
	nodes := parallel.NewService(parallel.Config{
		Store: config.Store, Txns: config.Txns, Server: config.Server, Client: config.Client, Addr: g.ownAddr,
		Budget: g.memory, Memory: config.Memory, Dir: spilling.Dir, Spill: spillsAll,
	})

	definitions := &ddl.Runner{Catalog: config.Catalog, Bulk: config.Bulk}
	provider := backend.NewProvider(config.Catalog, nodes)
	provider.AuthorizePast = g.admin.AuthorizePast
	g.provider = provider
	g.engine = newEngine(provider, g.admin.Parser(definitions.Parser(sqlexpr.Parser{Parser: sql.DefaultMySQLParser})))
	g.planner = planner.Planner{
		Engine: g.engine, Nodes: nodes, Spilling: spilling,
		Naive: config.NaivePlans, Eager: config.DistributeAll || testhook.On("distribute-all"),
	}
	provider.ViewColumns = g.planner.ViewColumns
	showMaxStatement(config.MaxStatement)
	showMaxConnections(g.mostConnections())
	builder := g.engine.Analyzer.ExecBuilder
	builder.PriorityBuilder = killer{backend.Builder{Provider: provider, Engine: builder}, g}
	kill.Handle(config.Server, g.killHere)
	return g, g.admin.Install(ctx, g.engine)
}

func (g *Gateway) ownAddr() string {
	m, _ := g.config.Catalog.Map()
	return m.Nodes[g.config.Node].Addr
}

// Engine returns the SQL engine. Statements go through Run.
func (g *Gateway) Engine() *sqle.Engine { return g.engine }

// NewSession returns a session in which Run can execute statements.
func (g *Gateway) NewSession(base *sql.BaseSession) sql.Session {
	return session.New(base, g.config.Txns, g.config.Catalog, g.memory)
}

// Serve accepts clients until Close.
func (g *Gateway) Serve(listener net.Listener) error {
	h := &handler{gateway: g}
	config := server.Config{
		Listener: clients{listener, g.config.TLS, loginTimeout, make(chan struct{}, g.mostConnections())},
		Address:  listener.Addr().String(), TLSConfig: g.config.TLS, Version: version, DisableConnectionWatcher: true,
		ProtocolListenerFactory: func(c server.Config, l mysql.ListenerConfig, events server.ServerEventListener) (server.ProtocolListener, error) {
			l.AuthServer, l.ConnReadBufferSize = login{g}, 0 // a client has the buffer
			return server.MySQLProtocolListenerFactory(c, l, events)
		},
	}
	newSession := func(ctx context.Context, c *mysql.Conn, addr string) (sql.Session, error) {
		base, err := sql.BaseSessionFromConnection(ctx, c, addr)
		return g.NewSession(base), err
	}
	s, err := server.NewServerWithHandler(config, g.engine, sql.NewContext, newSession, nil, func(inner mysql.Handler) (mysql.Handler, error) {
		h.Handler = inner
		return h, nil
	})
	if err != nil {
		return err
	}
	h.sessions = s.SessionManager()

	g.mu.Lock()
	closed := g.closed
	g.server = s
	g.mu.Unlock()
	if closed {
		return s.Close()
	}
	return s.Start()
}

// AwaitRunning returns once the statements that are running now have ended, or ctx has.
func (g *Gateway) AwaitRunning(ctx context.Context) {
	now := time.Now()
	running := func(p sql.Process) bool { return p.Command == sql.ProcessCommandQuery && p.StartedAt.Before(now) }
	for busy := true; busy && ctx.Err() == nil; wait.Sleep(ctx, 100*time.Millisecond) { // the last pause lets an answer reach its client
		busy = slices.ContainsFunc(g.engine.ProcessList.Processes(), running)
	}
}

// stopping is true a moment before Close, since what statements use ends with the same context.
func (g *Gateway) stopping() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.closed || g.life.Err() != nil
}

// Close stops accepting clients, and interrupts the running statements.
func (g *Gateway) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return
	}
	g.closed = true
	if g.server != nil {
		_ = g.server.Close() // never fails
	}
	_ = g.engine.Close() // reports only that its background threads were cancelled
}
