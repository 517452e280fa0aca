package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"

	"bulkhead/internal/sql/gateway"
	"bulkhead/internal/storage/store"
)

// windDown is how long the running statements get before a restart. One of them has probably found the damage.
const windDown = 30 * time.Second

// repair restarts the node with an empty store, once its own is damaged and the other nodes have all of it.
func (n *node) repair(ctx context.Context, sql *gateway.Gateway) error {
	err := n.store.AwaitRepair(ctx, n.scrubber.CheckDispensable, func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, windDown)
		defer cancel()
		sql.AwaitRunning(ctx)
	})
	if err == nil && ctx.Err() == nil {
		n.Host.restart(errors.New("its store is damaged, and the other nodes have good copies"))
	}
	return err
}

// repairUnopened does the same for a store that did not open. Meanwhile the node holds no lease, and so gets no work.
func (n *node) repairUnopened(ctx context.Context, config store.Config, cause error) error {
	slog.Error("cannot open the store", "error", cause.Error())
	var reason atomic.Pointer[string]
	reason.Store(new("it is asking the other nodes"))
	n.console.Explain(func(context.Context) []string {
		return []string{store.ErrDamaged.Error(), "it is not rebuilt yet: " + *reason.Load()}
	})
	n.catalog.DropLease()
	_ = n.memberPort.Close() // so that callers are refused, and don't wait
	defer n.server.Close()
	serve := func() {
		n.serve(ctx, func() error {
			port, err := n.Host.listen(n.Listen)
			if err != nil {
				return err
			}
			return n.server.Serve(port)
		})
	}
	if err := store.Condemn(ctx, config, cause, serve, func(why string) { reason.Store(&why) }); err != nil {
		return err
	}
	n.Host.restart(store.ErrDamaged)
	return nil
}

// restart replaces the process with a new one, and never returns. It closes nothing,
// since a damaged store may never finish a write, and a crash loses nothing.
func (h Host) restart(cause error) {
	slog.Warn("this node restarts itself", "cause", cause.Error())
	if h.Restart != nil {
		h.Restart(cause)
	}
	runtime.LockOSThread()
	keepTether()
	binary, err := os.Executable()
	if err == nil {
		err = syscall.Exec(binary, os.Args, os.Environ())
	}
	slog.Error("cannot restart, so this node ends: start it again", "error", err)
	os.Exit(1)
}
