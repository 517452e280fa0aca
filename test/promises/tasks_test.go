//go:build linux

package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// tasking is what the clients of a round with standing tasks share.
type tasking struct {
	*cluster
	name     string
	inBucket bool
	end      time.Time
	clients  sync.WaitGroup

	mu     sync.Mutex
	others *[]Request
}

func newTasking(c *cluster, name string, random *rand.Rand, others *[]Request) *tasking {
	return &tasking{cluster: c, name: name, inBucket: random.IntN(2) == 0, others: others}
}

// begin starts the time for which clients repeat.
func (t *tasking) begin() { t.end = time.Now().Add(25 * time.Second) }

// repeat calls a client with rising numbers from 1, after rests of up to a time.
func (t *tasking) repeat(random *rand.Rand, rest time.Duration, client func(random *rand.Rand, turn int)) {
	random = fork(random)
	t.clients.Go(func() {
		for turn := 1; time.Now().Before(t.end); turn++ {
			time.Sleep(upTo(random, rest))
			client(random, turn)
		}
	})
}

// note records a request that breaks no key.
func (t *tasking) note(a answer) answer {
	if a.Outcome == Violation || a.Outcome == Reloaded {
		a.Outcome = Surprise
	}
	appendUnder(&t.mu, t.others, a.Request)
	return a
}

// must insists on a statement, in which %[1]s is the round's name.
func (t *tasking) must(format string, args ...any) answer {
	return t.note(t.insist(fmt.Sprintf(format, append([]any{t.name}, args...)...)))
}

func (t *tasking) url(name string) string {
	if t.inBucket {
		return fmt.Sprintf("s3://%s/%s/%s", bucketName, t.name, name)
	}
	return t.URL(t.name + "/" + name)
}

func (t *tasking) path(name string) string { return filepath.Join(t.Local.FileRoot, t.name, name) }

// put makes a file appear whole.
func (t *tasking) put(name string, content []byte) {
	if t.inBucket {
		t.bucket.put(t.name+"/"+name, content)
		return
	}
	t.WriteFile(t.name+"/"+name+".tmp", content)
	must(os.Rename(t.path(name+".tmp"), t.path(name)))
}

// await waits for a task to have nothing left to do. It records a late request if that stays the same for too long.
func (t *tasking) await(what string, left func() int) {
	waiting := answer{Request: Request{Text: "await " + what, Sent: time.Now(), Outcome: Done}}
	for last := -1; last != 0 && time.Since(waiting.Sent) < patience; time.Sleep(300 * time.Millisecond) {
		if now := left(); now != last {
			last, waiting.Sent = now, time.Now()
		}
	}
	waiting.Back = time.Now()
	t.note(waiting)
}

func (t *tasking) migrate(random *rand.Rand, column string) {
	t.note(t.send("ALTER TABLE " + t.name + pick(random, " FORCE", " ADD INDEX ("+column+")", " COMMENT 'moved'")))
}
