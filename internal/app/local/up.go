package local

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/gofrs/flock"

	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/base/fault"
)

// Up makes the cluster if the folder has none, starts the members that are not
// running, and waits until SQL answers on each node that it started. With an
// error it may also return the cluster, whose other members run on.
func Up(ctx context.Context, config Config) (*Cluster, error) {
	err := config.validate()
	if err != nil {
		return nil, err
	}
	if config.Dir, err = filepath.Abs(config.Dir); err != nil {
		return nil, err
	}
	for _, sub := range []string{"run", "logs"} {
		if err := os.MkdirAll(filepath.Join(config.Dir, sub), 0o700); err != nil {
			return nil, err
		}
	}
	lock, err := lockFolder(ctx, config.Dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	c, err := plan(config)
	if err != nil {
		return nil, err
	}
	// A member that is stopping, or was killed a moment ago, looks alive at first.
	var started []*Member
	for awaited := false; ; {
		if err := c.checkPorts(ctx); err != nil {
			return c, err
		}
		fresh, err := c.Start(c.Members...)
		if err != nil {
			return c, err
		} else if awaited && len(fresh) == 0 {
			break
		}
		started = append(started, fresh...)
		err = c.await(ctx, started, c.Members)
		if awaited = err == nil; !awaited && !errors.Is(err, errMemberLeft) {
			return c, err
		}
	}
	if !c.Founded {
		c.awaitRedundancy(ctx)
	}
	c.Founded = true
	return c, c.save()
}

// awaitRedundancy gives a new cluster time to become able to lose a member. SQL answers before every
// replica has caught up, and until then one cannot vote. A cluster that takes longer is up all the same.
func (c *Cluster) awaitRedundancy(ctx context.Context) {
	const limit = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	db, err := c.Target(c.Nodes()...).Open()
	if err != nil {
		return
	}
	defer db.Close()
	_ = poll(ctx, func() (bool, error) {
		report, err := sqlclient.Status(ctx, db)
		return err == nil && report.SafeToRestart, nil
	})
}

// Down stops the cluster in dir. The data stays.
func Down(ctx context.Context, dir string) error {
	return withCluster(ctx, dir, func(c *Cluster) error {
		// Nodes go first, so that their last calls to the catalog are answered.
		return errors.Join(c.Stop(c.Nodes()...), c.Stop(c.Metas()...))
	})
}

// SetRetired keeps Up from starting a node that the cluster would turn away.
func SetRetired(ctx context.Context, dir, name string, retired bool) error {
	return withCluster(ctx, dir, func(c *Cluster) error {
		for _, m := range c.Nodes() {
			if m.Name == name {
				m.Retired = retired
			}
		}
		return c.save()
	})
}

// SetPeers records which metas the cluster has now. Up starts none of its own that are not among them.
func SetPeers(ctx context.Context, dir string, peers map[string]string) error {
	return withCluster(ctx, dir, func(c *Cluster) error {
		c.Peers = peers
		for _, m := range c.Metas() {
			m.Retired = peers[m.Name] != m.Advertise
		}
		return c.save()
	})
}

func withCluster(ctx context.Context, dir string, use func(*Cluster) error) error {
	if _, err := Load(dir); err != nil {
		return err // before a lock file is left in a folder that has no cluster
	}
	lock, err := lockFolder(ctx, dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	c, err := Load(dir)
	if err != nil {
		return err
	}
	return use(c)
}

// lockFolder makes commands on one folder take turns.
func lockFolder(ctx context.Context, dir string) (*flock.Flock, error) {
	lock := flock.New(filepath.Join(dir, "LOCK"))
	_, err := lock.TryLockContext(ctx, 50*time.Millisecond)
	return lock, err
}

// Await waits until SQL answers on each node among started, and on some node
// in any case. It fails if one of started ends meanwhile.
func (c *Cluster) Await(ctx context.Context, started ...*Member) error {
	return c.await(ctx, started, nil)
}

var errMemberLeft = errors.New("a member has ended")

// await also ends, with errMemberLeft, if one of the others that it is to watch is not running.
func (c *Cluster) await(ctx context.Context, started, watched []*Member) error {
	watched = slices.DeleteFunc(slices.Clone(watched), func(m *Member) bool { return m.Retired || slices.Contains(started, m) })
	limit := 2*time.Minute + time.Duration(len(c.Members))*200*time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	await := func(nodes ...*Member) error {
		var last error
		turn := 0
		err := poll(ctx, func() (bool, error) {
			for _, m := range started {
				if m.hasExited() {
					return false, fmt.Errorf("%s ended while starting; the end of %s:\n%s", m.Name, c.LogFile(m), c.LogTail(m, 5))
				}
			}
			for _, m := range watched {
				if pid, err := c.Running(m); err == nil && pid == 0 {
					return false, errMemberLeft
				}
			}
			last = c.ping(ctx, nodes[turn%len(nodes)])
			turn++
			return last == nil, nil
		})
		if errors.Is(err, context.DeadlineExceeded) {
			return fault.New(fault.Unavailable, "SQL did not answer in time (%w); see %s", last, c.LogFile(nodes[0]))
		}
		return err
	}
	for _, m := range started {
		if m.Role == RoleNode {
			if err := await(m); err != nil {
				return err
			}
		}
	}
	return await(c.Nodes()...)
}

func (c *Cluster) ping(ctx context.Context, node *Member) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	target := c.Target(node)
	target.Verify = true // another cluster may have taken the port, and would refuse the password too
	db, err := target.Open()
	if err != nil {
		return err
	}
	defer db.Close()
	_, err = db.ExecContext(ctx, "SELECT 1")
	if refusal, ok := errors.AsType[*mysql.MySQLError](err); ok && refusal.Number == 1045 {
		return nil // root's password has been changed since, but SQL answers
	}
	return err
}

// LogTail returns the last lines of a member's log.
func (c *Cluster) LogTail(m *Member, lines int) string {
	text, err := os.ReadFile(c.LogFile(m))
	if err != nil {
		return err.Error()
	}
	all := strings.Split(strings.TrimSpace(string(text)), "\n")
	return strings.Join(all[max(0, len(all)-lines):], "\n")
}
