package pipeline

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/source"
)

const top = "s3://b/"

// folder is a store and a history. Its old names are worked out from their positions, and have all been seen.
type folder struct {
	old     int
	oldName func(i int) string

	mu     sync.Mutex
	added  []string
	seenAt map[string]time.Time
	saved  []byte
	// requests and names count what the store was asked for, and has sent.
	requests, names int
}

func (f *folder) Page(_ context.Context, from source.Position, size int) (p source.Page, _ error) {
	time.Sleep(20 * time.Millisecond)
	f.mu.Lock()
	defer f.mu.Unlock()
	after := max(from.After, from.Token)
	i := sort.Search(f.old, func(i int) bool { return top+f.oldName(i) > after })
	j := sort.Search(len(f.added), func(j int) bool { return f.added[j] > after })
	for len(p.Entries) < size && (i < f.old || j < len(f.added)) {
		e := source.Entry{Object: source.Object{Version: "v"}, Wanted: true}
		if i < f.old {
			e.URL = top + f.oldName(i)
		}
		if j < len(f.added) && (e.URL == "" || f.added[j] < e.URL) {
			e.URL, j = f.added[j], j+1
		} else {
			i++
		}
		p.Entries = append(p.Entries, e)
	}
	if i < f.old || j < len(f.added) {
		p.Next.Token = p.Entries[size-1].URL
	}
	f.requests, f.names = f.requests+1, f.names+len(p.Entries)
	return p, nil
}

func (f *folder) see(_ context.Context, files []source.Object, _ bool) (map[string]bool, error) {
	defer time.Sleep(time.Duration(rand.IntN(1000)) * time.Microsecond) // so that pages hear their answers in any order
	f.mu.Lock()
	defer f.mu.Unlock()
	isNew := map[string]bool{}
	for _, o := range files {
		if at, isAdded := f.seenAt[o.URL]; isAdded && at.IsZero() {
			f.seenAt[o.URL], isNew[o.URL] = time.Now(), true
		}
	}
	return isNew, nil
}

func (f *folder) restore(context.Context, string) ([]byte, error) { return f.saved, nil }

func (f *folder) save(_ context.Context, _ string, encoded []byte) error {
	f.saved = encoded
	return nil
}

func (*folder) trouble(string, error) {}

func (f *folder) watch(t *testing.T) (p *poller, stop func()) {
	p = newPoller(f, f, top+"**", top, time.Second)
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { require.ErrorIs(t, p.poll(ctx), context.Canceled) })
	for swept := false; !swept; time.Sleep(time.Second) {
		p.mu.Lock()
		swept = p.Pages > 0
		p.mu.Unlock()
	}
	return p, func() {
		cancel()
		running.Wait()
	}
}

// arrive adds some files at a rate, and returns the longest that one took to be found.
func (f *folder) arrive(names []string, every, patience time.Duration) (longest time.Duration) {
	addedAt := map[string]time.Time{}
	for _, name := range names {
		f.mu.Lock()
		at, _ := slices.BinarySearch(f.added, top+name)
		f.added, f.seenAt[top+name], addedAt[top+name] = slices.Insert(f.added, at, top+name), time.Time{}, time.Now()
		f.mu.Unlock()
		time.Sleep(every)
	}
	time.Sleep(patience)
	f.mu.Lock()
	defer f.mu.Unlock()
	for url, at := range addedAt {
		if longest = max(longest, f.seenAt[url].Sub(at)); f.seenAt[url].IsZero() {
			return time.Duration(1<<63 - 1)
		}
	}
	return longest
}

// idleCost is that of one poll.
func (f *folder) idleCost() (requests, names int) {
	const polls = 20
	f.mu.Lock()
	f.requests, f.names = 0, 0
	f.mu.Unlock()
	time.Sleep(polls * time.Second)
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.requests / polls, f.names / polls
}

// layout names a partner's nth file. Its names rise with both.
type layout func(partner, n int) string

func day(n int) string { return time.Date(2020, 1, 1+n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) }

var layouts = map[string]layout{
	"folders":  func(p, n int) string { return fmt.Sprintf("partner-%03d/%08d.csv", p, n) },
	"numbers":  func(p, n int) string { return fmt.Sprintf("%03d/%08d.csv", p, n) },
	"prefixes": func(p, n int) string { return fmt.Sprintf("in/p%03d_%08d.csv", p, n) },
	"days":     func(p, n int) string { return fmt.Sprintf("p%03d/%s/%02d/%d.csv", p, day(n/240), n/10%24, n%10) },
}

func folderOf(l layout, partners, each int) *folder {
	return &folder{old: partners * each, oldName: func(i int) string { return l(2*(i/each)+1, i%each) }, seenAt: map[string]time.Time{}}
}

// next returns files for some partners in turn. Those with even numbers have had none before.
func next(l layout, partners, after, count int) (names []string) {
	for i := range count {
		names = append(names, l(i%(2*partners), after+i/(2*partners)))
	}
	return names
}

func TestAPollCostsNoMoreForOldFilesAndEveryPartnerIsOnTime(t *testing.T) {
	const partners = 10
	for name, l := range layouts {
		t.Run(name, func(t *testing.T) { checkPolls(t, l, partners, 20_000) })
	}
}

func TestTenMillionOldFiles(t *testing.T) {
	checkPolls(t, func(p, n int) string { return "p" + strconv.Itoa(100+p) + "/" + strconv.Itoa(1e7+n) + ".csv" }, 10, 10_000_000)
}

func checkPolls(t *testing.T, l layout, partners, old int) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := folderOf(l, partners, old/partners)
		p, stop := f.watch(t)
		requests, names := f.idleCost()
		require.LessOrEqual(t, requests, sweptPages+1+partners)
		require.LessOrEqual(t, names, sweptPages*pageSize+20*(1+partners))

		require.Less(t, f.arrive(next(l, partners, old, 1000), 20*time.Millisecond, time.Minute), 1200*time.Millisecond)
		requests, _ = f.idleCost()
		require.LessOrEqual(t, requests, sweptPages+1+2*partners)
		stop()
		require.LessOrEqual(t, len(p.known.recent)+len(p.known.older), 2*mostKnown)
		require.Less(t, len(f.saved), 4<<10)

		// The next owner goes on from there.
		_, stop = f.watch(t)
		defer stop()
		require.Less(t, f.arrive(next(l, partners, 2*old, 40), 200*time.Millisecond, 2*time.Second), 1200*time.Millisecond)
	})
}

func TestManyQuietPartnersAreOnTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const partners, each = 450, 400
		f := folderOf(layouts["folders"], partners, each)
		_, stop := f.watch(t)
		defer stop()
		requests, _ := f.idleCost()
		require.LessOrEqual(t, requests, sweptPages+1+partners/quietRounds)
		require.Less(t, f.arrive(next(layouts["folders"], partners, each, 2*partners), 20*time.Millisecond, 5*time.Second), 3500*time.Millisecond)
	})
}

func TestALateNameIsFoundInASecondForEachTwoThousandFiles(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const old = 40_000
		const stated = (old/(sweptPages*pageSize) + 2) * time.Second
		f := folderOf(layouts["folders"], 2, old/2)
		_, stop := f.watch(t)
		defer stop()
		for _, name := range []string{"partner-001/00000007b.csv", "partner-003/00011000b.csv", "partner-001/00019000b.csv"} {
			require.Less(t, f.arrive([]string{name}, 0, stated+hurryFor), stated)
		}
	})
}

func TestNamesThatDoNotQuiteRiseAreOnTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var shuffled, unpadded, nights []string
	for i := range 600 {
		shuffled = append(shuffled, layouts["folders"](1, 1e6+i/50*50+49-i%50))
		unpadded = append(unpadded, fmt.Sprintf("new/%d.csv", i))
		nights = append(nights, fmt.Sprintf("z/%s/%s/%d.csv", day(i/200), []string{"oslo", "bergen", "narvik"}[i%3], 1000+i))
	}
	var uuids []string
	for range 600 {
		uuids = append(uuids, fmt.Sprintf("partner-002/%08x-%04x.csv", random.Uint32(), random.IntN(1<<16)))
	}
	for name, arrivals := range map[string][]string{"uploads end out of order": shuffled, "no padding": unpadded, "days first": nights, "random": uuids} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := folderOf(layouts["folders"], 2, 50_000)
				_, stop := f.watch(t)
				defer stop()
				require.Less(t, f.arrive(arrivals, 100*time.Millisecond, time.Minute), 5*time.Second)
			})
		})
	}
}

func TestACounterWithNoPaddingIsOnTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var old, arrivals []string
		for n := range 9_900 {
			old = append(old, fmt.Sprint("a/", n, ".csv"), fmt.Sprint("b/", n, ".csv"), fmt.Sprint("c/", n, ".csv"))
		}
		for n := 9_900; n < 10_200; n++ {
			arrivals = append(arrivals, fmt.Sprint("b/", n, ".csv"))
		}
		slices.Sort(old)
		f := &folder{old: len(old), oldName: func(i int) string { return old[i] }, seenAt: map[string]time.Time{}}
		_, stop := f.watch(t)
		defer stop()
		require.Less(t, f.arrive(arrivals, 50*time.Millisecond, 3*time.Second), 2200*time.Millisecond)
	})
}

func TestSeries(t *testing.T) {
	seriesOf := new(classifier).seriesOf
	for _, same := range [][]string{
		{"oslo/17.csv", "oslo/2027-01-05T10.csv", "oslo/deadbeef-12ab.csv"},
		{"oslo/2027/01/05/a-1.csv", "oslo/2026/12/31/a-22.csv"},
		{"dt=2027-01-05/hour=3/part-0001-x.parquet", "dt=2027-01-06/hour=12/part-0002-y.parquet"},
		{"oslo0001.csv", "oslo0000002.csv"},
		{"0000000001/x_1.jsonl", "0000000002/x_2.jsonl"},
	} {
		for _, name := range same {
			require.Equal(t, seriesOf(same[0]), seriesOf(name), name)
		}
	}
	different := map[string]bool{}
	for _, name := range []string{"p1/1.csv", "p2/1.csv", "p1/1.csv.done", "p1/_SUCCESS", "7/1.csv", "8/1.csv", "oslo-1.csv", "in_oslo_1.csv", "bergen1.csv"} {
		require.False(t, different[seriesOf(name)], name)
		different[seriesOf(name)] = true
	}
}
