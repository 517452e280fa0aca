//go:build linux

// Package loopdisk makes small ext4 file systems that can lose power, fill up or hang.
// It needs root, loop devices, mount and mkfs.ext4.
package loopdisk

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const insideVariable = "BULKHEAD_TEST_MOUNTS"

// Enter runs this program again in a mount namespace of its own, so that its mounts and loop
// devices go away however it ends. It returns nil in that copy. The original exits with it,
// or returns why it cannot start.
func Enter() error {
	if os.Getenv(insideVariable) != "" {
		return nil
	}
	if os.Geteuid() != 0 {
		return errors.New("not root")
	}
	control, err := os.OpenFile("/dev/loop-control", os.O_RDWR, 0)
	if err != nil {
		return err
	}
	control.Close()
	if _, err := exec.LookPath("mkfs.ext4"); err != nil {
		return err
	}
	cmd := exec.Command("/proc/self/exe", os.Args[1:]...)
	cmd.Stdout, cmd.Stderr, cmd.Env = os.Stdout, os.Stderr, append(os.Environ(), insideVariable+"=1")
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS, Pdeathsig: syscall.SIGKILL}
	if err := cmd.Run(); cmd.ProcessState == nil {
		return fmt.Errorf("make a mount namespace: %w", err)
	}
	os.Exit(cmd.ProcessState.ExitCode())
	return nil
}

// Disk is a mounted file system.
type Disk struct {
	Dir  string // where it is mounted
	home string
}

// New makes a disk in an empty folder. Its image is sparse, and in memory.
func New(home string, size int64) (*Disk, error) {
	if err := unix.Mount("tmpfs", home, "tmpfs", 0, fmt.Sprint("size=", size)); err != nil {
		return nil, fmt.Errorf("mount %s: %w", home, err)
	}
	d := &Disk{Dir: filepath.Join(home, "mounted"), home: home}
	// No blocks are set aside for root, which the members run as.
	err := errors.Join(os.Mkdir(d.Dir, 0o700), run("mkfs.ext4", "-q", "-b", "4096", "-m", "0", d.image(), fmt.Sprint(size>>10, "k")))
	if err == nil {
		err = d.mount()
	}
	if err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func (d *Disk) image() string   { return filepath.Join(d.home, "image") }
func (d *Disk) ballast() string { return filepath.Join(d.Dir, "ballast") }

// mount turns off what ext4 does for programs that forget to sync. The loop device is freed at the unmount.
func (d *Disk) mount() error {
	return run("mount", "-t", "ext4", "-o", "loop,noauto_da_alloc,commit=600", d.image(), d.Dir)
}

// Close removes the disk, as soon as nobody uses it.
func (d *Disk) Close() error { return unix.Unmount(d.home, unix.MNT_DETACH) }

// CutPower drops all that is not yet on the device. Nothing can be written until PowerOn.
func (d *Disk) CutPower() error {
	const shutdown, noLogFlush = 0x8004587d, 2 // EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
	dir, err := os.Open(d.Dir)
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := d.checkMounted(); err != nil {
		return err
	}
	return unix.IoctlSetPointerInt(int(dir.Fd()), shutdown, noLogFlush)
}

// checkMounted guards the calls that act on whichever file system holds the folder.
func (d *Disk) checkMounted() error {
	var disk, home unix.Stat_t
	if err := errors.Join(unix.Stat(d.Dir, &disk), unix.Stat(d.home, &home)); err != nil {
		return err
	}
	const loopMajor = 7
	if disk.Dev == home.Dev || unix.Major(disk.Dev) != loopMajor {
		return fmt.Errorf("%s is not mounted", d.Dir)
	}
	return nil
}

// Hang blocks every write until thaw. A blocked writer cannot be killed, so a
// process of its own does the thawing, also if this one ends without a word.
func (d *Disk) Hang() (thaw func() error, err error) {
	if err := d.checkMounted(); err != nil {
		return nil, err
	}
	keeper := exec.Command("sh", "-c", `cat; fsfreeze --unfreeze "$0"`, d.Dir)
	keeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	hold, err := keeper.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := keeper.Start(); err != nil {
		return nil, err
	}
	return sync.OnceValue(func() error { return errors.Join(hold.Close(), keeper.Wait()) }), run("fsfreeze", "--freeze", d.Dir)
}

// PowerOn mounts the disk again, which replays its journal. Nobody may have a file open on it.
func (d *Disk) PowerOn() error {
	err := unix.Unmount(d.Dir, 0)
	// A child that another test is starting holds copies of this process's descriptors until its exec.
	for start := time.Now(); errors.Is(err, unix.EBUSY) && time.Since(start) < 30*time.Second; err = unix.Unmount(d.Dir, 0) {
		time.Sleep(10 * time.Millisecond)
	}
	if err != nil {
		return fmt.Errorf("unmount %s: %w", d.Dir, err)
	}
	return d.mount()
}

// Fill takes all free space but the given bytes, until Free.
func (d *Disk) Fill(spare int64) error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	defer file.Close()
	var size int64
	for step := int64(64 << 20); step >= 4096; {
		switch err := unix.Fallocate(int(file.Fd()), 0, size, step); {
		case err == nil:
			size += step
		case errors.Is(err, unix.ENOSPC):
			step /= 2
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
	if spare == 0 {
		return nil
	}
	return d.GiveBack(spare)
}

// GiveBack frees so many of the bytes that Fill has taken.
func (d *Disk) GiveBack(bytes int64) error {
	file, err := os.OpenFile(d.ballast(), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	taken, err := file.Stat()
	if err != nil {
		return err
	}
	return errors.Join(file.Truncate(taken.Size()-bytes), file.Sync())
}

// Free undoes Fill. Removing the file is not enough: ext4 uses freed blocks again only after a commit, and frees none
// while a child that is being started holds a copy of the descriptor.
func (d *Disk) Free() error {
	file, err := os.Create(d.ballast())
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), os.Remove(d.ballast()))
}

func run(command ...string) error {
	if out, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", command, err, out)
	}
	return nil
}
