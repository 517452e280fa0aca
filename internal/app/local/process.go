package local

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"bulkhead/internal/app/budget"
	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/wait"
)

// A member inherits a lock on its pid file. So "is it running" has an exact
// answer from the moment of the fork, whatever happens to its data folder, and
// a pid that the system has given to another program is never signalled.
func (c *Cluster) pidFile(m *Member) string { return filepath.Join(c.Dir(), "run", m.Name+".pid") }

// Running returns the member's pid, or 0 if it is not running.
func (c *Cluster) Running(m *Member) (pid int, err error) {
	file, err := os.Open(c.pidFile(m))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err = poll(ctx, func() (bool, error) {
		if err := syscall.Flock(int(file.Fd()), syscall.LOCK_SH|syscall.LOCK_NB); !errors.Is(err, syscall.EWOULDBLOCK) {
			return true, err
		}
		if _, err := fmt.Fscan(file, &pid); !errors.Is(err, io.EOF) {
			return true, err
		}
		return false, nil // the pid is written just after the fork
	})
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", file.Name(), err)
	}
	return pid, nil
}

// runningOn is Running, but waits out a process that was killed. That keeps its lock and its ports until its memory is freed.
func (c *Cluster) runningOn(m *Member) (pid int, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	err = poll(ctx, func() (bool, error) {
		pid, err = c.Running(m)
		return pid == 0 || !killed(pid), err
	})
	return pid, err
}

// CheckRunning is fault.Unavailable if no member runs. Whatever answers at the ports is then another cluster.
func (c *Cluster) CheckRunning() error {
	for _, m := range c.Members {
		if pid, err := c.Running(m); pid != 0 || err != nil {
			return err
		}
	}
	return fault.New(fault.Unavailable, "cannot connect to any node: the cluster in %s is not running, and `bulkhead up` starts it", c.Dir())
}

// Start starts those of the members that are not running, and returns them.
// It doesn't wait for them to answer.
func (c *Cluster) Start(members ...*Member) (started []*Member, err error) {
	for _, m := range members {
		pid, err := c.runningOn(m)
		if err == nil && pid == 0 && !m.Retired {
			started = append(started, m)
			pid, err = c.spawn(m)
		}
		if err != nil {
			return nil, errors.Join(fmt.Errorf("start %s: %w", m.Name, err), c.save())
		}
		m.PID = pid
	}
	return started, c.save()
}

func (c *Cluster) spawn(m *Member) (pid int, err error) {
	// A new file each time: nobody else can hold a lock on it.
	if err := os.RemoveAll(c.pidFile(m)); err != nil {
		return 0, err
	}
	pidFile, err := os.Create(c.pidFile(m))
	if err != nil {
		return 0, err
	}
	defer pidFile.Close()
	if err := syscall.Flock(int(pidFile.Fd()), syscall.LOCK_EX); err != nil {
		return 0, err
	}
	log, err := os.OpenFile(c.LogFile(m), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	defer log.Close()
	cmd, err := c.command(m)
	if err != nil {
		return 0, err
	}
	cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{pidFile}

	launch := Launch{Tethered: c.config.Tethered, crowded: m.Role == RoleNode && len(c.Nodes()) > runtime.GOMAXPROCS(0)}
	if m.exited, err = launch.Start(cmd); err != nil {
		return 0, err
	}
	_, err = fmt.Fprintln(pidFile, cmd.Process.Pid)
	return cmd.Process.Pid, err
}

// Launch is how a process is started.
type Launch struct {
	// Tethered makes it die with this one.
	Tethered bool
	// crowded says that it is one of more nodes than the machine has cores.
	crowded bool
}

// Start starts cmd apart from the terminal, and closes exited once it has ended.
func (l Launch) Start(cmd *exec.Cmd) (exited <-chan struct{}, err error) {
	cmd.SysProcAttr = processAttributes(l.Tethered)
	started, ended := make(chan error), make(chan struct{})
	go func() {
		defer close(ended)
		runtime.LockOSThread() // the tether is to the thread that forks
		if l.crowded {
			slackenTimers()
		}
		err := cmd.Start()
		started <- err
		if err == nil {
			_ = cmd.Wait() // its output has the cause
		}
	}()
	return ended, <-started
}

func (c *Cluster) command(m *Member) (*exec.Cmd, error) {
	binary := cmp.Or(m.Binary, c.config.Binary)
	if binary == "" {
		var err error
		if binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	args := slices.Concat(m.Prefix, []string{
		binary, m.Role, "--name", m.Name, "--dir", m.DataDir, "--certs", string(c.Certs()),
		"--listen", m.Listen, "--http", m.HTTPAddr,
	})
	nodes := len(c.Nodes())
	if m.Role == RoleMeta {
		args = append(args, "--nodes", strconv.Itoa(c.FirstNodes), "--shards", strconv.Itoa(c.Shards), "--existing="+strconv.FormatBool(c.Founded))
		peers := c.peers()
		for _, name := range slices.Sorted(maps.Keys(peers)) {
			args = append(args, "--peers", name+"="+peers[name])
		}
	} else {
		memory := cmp.Or(c.Memory, budget.Default(nodes))
		args = append(args, "--metas", strings.Join(c.MetaAddrs(), ","), "--advertise", m.Advertise,
			"--sql", m.SQLAddr, "--machine", cmp.Or(m.Machine, "localhost"),
			"--memory", strconv.FormatInt(memory, 10), "--file-root", c.FileRoot, "--forbid", c.Dir())
		if c.DefaultRoot {
			args = append(args, "--forbid-hidden")
		}
		if m.Zone != "" {
			args = append(args, "--zone", m.Zone)
		}
	}

	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir = c.Dir()
	// Hundreds of nodes that each took every core would spend them on scheduling.
	if cores := runtime.GOMAXPROCS(0); m.Role == RoleNode && nodes > 4 {
		cmd.Env = []string{fmt.Sprintf("GOMAXPROCS=%d", max(2, 4*cores/nodes))}
	}
	cmd.Env = slices.Concat(cmd.Env, os.Environ(), c.config.Env, m.Env)
	return cmd, nil
}

// Signal sends signals, in order, to those of the members that are running.
func (c *Cluster) Signal(members []*Member, signals ...syscall.Signal) error {
	for _, m := range members {
		pid, err := c.Running(m)
		if err != nil {
			return err
		}
		if pid == 0 {
			continue
		}
		for _, signal := range signals {
			if err := syscall.Kill(pid, signal); err != nil && !errors.Is(err, syscall.ESRCH) {
				return fmt.Errorf("signal %s: %w", m.Name, err)
			}
		}
	}
	return nil
}

// stopGrace is how long a member gets to end by itself. Killing one loses nothing.
const stopGrace = 10 * time.Second

// Stop asks members to end, and kills those that don't.
func (c *Cluster) Stop(members ...*Member) error {
	if err := c.end(members, stopGrace, syscall.SIGTERM, syscall.SIGCONT); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return c.Kill(members...)
}

// Kill ends members as a crash would, and waits until they are gone.
func (c *Cluster) Kill(members ...*Member) error {
	return c.end(members, time.Minute, syscall.SIGKILL)
}

// end signals members, and waits for those processes to go. Another command may start new ones meanwhile.
func (c *Cluster) end(members []*Member, limit time.Duration, signals ...syscall.Signal) (err error) {
	signalled := map[*Member]int{}
	for _, m := range members {
		if signalled[m], err = c.Running(m); err != nil {
			return err
		}
	}
	if err := c.Signal(members, signals...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), limit)
	defer cancel()
	for _, m := range members {
		err := poll(ctx, func() (bool, error) {
			pid, err := c.Running(m)
			return (pid == 0 || pid != signalled[m]) && (m.exited == nil || m.hasExited()), err
		})
		if err != nil {
			return fmt.Errorf("wait for %s to end: %w", m.Name, err)
		}
	}
	return nil
}

func (m *Member) hasExited() bool {
	select {
	case <-m.exited:
		return true
	default:
		return false
	}
}

func poll(ctx context.Context, done func() (bool, error)) error {
	for {
		if ok, err := done(); ok || err != nil {
			return err
		}
		if !wait.Sleep(ctx, 20*time.Millisecond) {
			return ctx.Err()
		}
	}
}
