package virtual

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	stacksFile = "stacks.txt"
	// longestSpin is the processor time that may pass within one second of the virtual clock.
	longestSpin = 60 * time.Second
)

// watchdog ends a process that hangs. It goes by what the goroutines do and by processor time, and never by
// the wall clock, so a busy machine cannot set it off.
type watchdog struct {
	folder string
	ticks  atomic.Int64
}

// startWatchdog is called outside the bubble.
func startWatchdog(folder string) *watchdog {
	w := &watchdog{folder: folder}
	go w.watch(os.Getppid())
	return w
}

// tick runs inside the bubble.
func (w *watchdog) tick(limit time.Duration) {
	for time.Since(Epoch) < limit {
		time.Sleep(time.Second)
		w.ticks.Add(1)
	}
	w.fail(fmt.Sprintf("the test has not ended after %v on the virtual clock", limit), inTest)
}

func (w *watchdog) watch(parent int) {
	const looksToBeSure = 5
	var ticks int64
	idleLooks, usedAtTick := 0, processorTime()
	for range time.Tick(time.Second) {
		switch now := w.ticks.Load(); {
		case os.Getppid() != parent:
			_ = os.RemoveAll(w.folder) // nobody is left to tell
			os.Exit(failed)
		case now != ticks:
			ticks, idleLooks, usedAtTick = now, 0, processorTime()
		case processorTime()-usedAtTick > longestSpin:
			w.fail("the virtual clock stands still, because a goroutine loops without waiting", atWork)
		case atWork.MatchString(stacks()):
			idleLooks = 0
		case idleLooks < looksToBeSure:
			idleLooks++
		default:
			w.fail("the virtual clock stands still, because of the goroutines below. If one waits for a sync.Mutex, "+
				"then this is a deadlock, or its holder waits for something else and needs a wait.Mutex", holdsClock)
		}
	}
}

// These match a goroutine's stack.
var (
	atWork     = regexp.MustCompile(`(?m)^goroutine \d+ \[(runnable|GC assist|wait for GC|(running|syscall|preempted|IO wait|semacquire).*synctest bubble)`)
	holdsClock = regexp.MustCompile(`^goroutine \d+ \[[^(\n]*synctest bubble`) // the others say "(durable)"
	inTest     = regexp.MustCompile(`_test\.go:\d`)
)

func (w *watchdog) fail(why string, culprit *regexp.Regexp) {
	all := stacks()
	fmt.Printf("HANG: %s\n\n", why)
	for stack := range strings.SplitSeq(all, "\n\n") {
		if culprit.MatchString(stack) {
			fmt.Printf("%s\n\n", stack)
		}
	}
	if os.WriteFile(filepath.Join(w.folder, stacksFile), []byte(all), 0o600) == nil {
		fmt.Printf("All stacks are in %s, beside the log.\n", stacksFile)
	}
	os.Exit(failed)
}

func stacks() string {
	for size := 1 << 20; ; size *= 2 {
		room := make([]byte, size)
		if n := runtime.Stack(room, true); n < size {
			return string(room[:n])
		}
	}
}

func processorTime() time.Duration {
	var self syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &self) // it fails only for bad arguments
	return time.Duration(self.Utime.Nano() + self.Stime.Nano())
}
