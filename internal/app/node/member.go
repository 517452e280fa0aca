// Package node assembles a member's process from its parts. node.go reads as
// the stack of a node, from the disk up to the MySQL port.
package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/app/console"
	"bulkhead/internal/app/datadir"
	"bulkhead/internal/base/compat"
	"bulkhead/internal/base/pki"
)

// Member is what both roles are told.
type Member struct {
	Name  string
	Dir   string
	Certs pki.Dir
	// Listen is where other members connect.
	Listen  string
	HTTP    string
	Version string
	Host    Host
}

// process is what both roles have: a locked folder, credentials and an HTTP port.
type process struct {
	tls     *tls.Config
	console *console.Server
	tasks   *errgroup.Group
	// raise has the process follow the cluster's version, and labels the folder with it.
	raise func(compat.Version) error
}

// run calls body, which returns once its context ends. That happens when ctx
// ends or when a task fails; only the second is an error.
func (m Member) run(ctx context.Context, role string, body func(context.Context, process) error) error {
	config, err := m.Certs.Member()
	if err != nil {
		return err
	}
	password, err := m.Certs.MonitorPassword()
	if err != nil {
		return err
	}
	release, err := datadir.Open(m.Dir, role, m.Name)
	if err != nil {
		return err
	}
	defer release()
	listener, err := m.Host.listen(m.HTTP)
	if err != nil {
		return err
	}

	slog.Info("starting", "role", role, "version", m.Version, "listen", m.Listen, "http", m.HTTP)
	tasks, life := errgroup.WithContext(ctx)
	p := process{tls: config, console: console.New(role, m.Version, password), tasks: tasks}
	p.console.Registry.MustRegister(diskGauge(m.Dir))
	p.raise = func(version compat.Version) error {
		compat.Reach(version)
		return datadir.Raise(m.Dir, role, m.Name, version)
	}
	tasks.Go(func() error { return p.console.Serve(life, listener, pki.Public(config)) })
	tasks.Go(func() error { return body(life, p) })
	if err := tasks.Wait(); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	slog.Info("stopped")
	return nil
}
