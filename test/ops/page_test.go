package ops

import (
	"context"
	"flag"
	"fmt"
	"net/http/httptest"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/app/console"
	"bulkhead/internal/app/sqlclient"
	"bulkhead/internal/bulk/standing"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/storage/health"
	"bulkhead/test/unmet"
)

var screenshots = flag.String("screenshots", "", "a folder to save pictures of the status page in")

type page struct {
	t   *testing.T
	tab context.Context
}

func openPage(t *testing.T, addr, password string) page {
	browser, err := exec.LookPath("chromium")
	if err != nil {
		unmet.Skip(t, "the status page's test needs chromium")
	}
	ctx, cancel := chromedp.NewExecAllocator(context.Background(), append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(browser), chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("disable-component-update", true), chromedp.Flag("disable-quic", true), chromedp.DisableGPU,
		chromedp.Flag("host-resolver-rules", "MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"),
	)...)
	t.Cleanup(cancel)
	tab, closeTab := chromedp.NewContext(ctx)
	t.Cleanup(closeTab)
	require.NoError(t, chromedp.Do(tab, chromedp.EmulateViewport(1280, 720), chromedp.Navigate(fmt.Sprintf("http://%s:%s@%s/", console.User, password, addr))))
	return page{t, tab}
}

// shows waits until an element has the text. The page is never reloaded.
func (p page) shows(selector, text string) {
	p.t.Helper()
	_, err := chromedp.Run(p.tab, chromedp.PollFunction[bool](`(selector, text) => document.querySelector(selector).textContent.includes(text)`,
		chromedp.WithPollingArgs(selector, text), chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(time.Minute)))
	require.NoError(p.t, err, "%s lacks %q; the page says:\n%s", selector, text, evaluate[string](p, "document.body.innerText"))
}

func evaluate[T any](p page, expression string) T {
	p.t.Helper()
	value, err := chromedp.Run(p.tab, chromedp.Evaluate[T](expression))
	require.NoError(p.t, err)
	return value
}

func (p page) save() {
	if *screenshots != "" {
		picture, err := chromedp.Run(p.tab, chromedp.FullScreenshot(100))
		require.NoError(p.t, err)
		require.NoError(p.t, os.WriteFile(*screenshots+"/"+p.t.Name()+".png", picture, 0o644))
	}
}

func TestPageFollowsJobs(t *testing.T) {
	s := newSession(t, shared.Get(t))
	p := openPage(t, s.Node(2).HTTPAddr, s.Local.MonitorPassword)
	p.shows("#verdict", "Healthy")
	p.shows("#node-counts", "3 up")
	p.shows("#shard-counts", "12 whole")
	p.shows("#metas", "elected")

	const markup = `<img src=x id=injected>`
	s.run("import", "t", s.WriteFile(s.database+"/markup.csv", []byte("id,name\n"+markup+",a\n"))).exits(1)
	p.shows("#jobs", markup)

	hold := s.Hook(holdClaimed)
	job := decode[sqlclient.Job](s.run("import", "t", s.file(1, 1234), "--label", markup, "--detach", "--json").exits(0))
	hold.Reached()
	migration := s.run("sql", "ALTER TABLE t ADD COLUMN extra INT")
	p.shows("#fences", fmt.Sprintf("%s.t is held by job %d. Waiting: ALTER TABLE", s.database, job.ID))
	p.shows("#jobs tr", markup)
	p.save()

	hold.Release()
	migration.exits(0)
	p.shows("#fences", "No table is held")
	for _, text := range []string{"succeeded", "1,234", "rows/s"} {
		p.shows("#jobs tr", text)
	}
	require.Subset(t, evaluate[[]string](p, `[...document.querySelectorAll("#jobs tr:first-child [data-phase]")].map(e => e.dataset.phase)`), []string{"plan", "encode", "build"})
	require.False(t, evaluate[bool](p, `!!document.getElementById("injected")`), "users' text stays text")

	s.run("backup", s.database, s.URL(s.database+"/backups")).exits(0)
	p.shows("#jobs", "backup")
	p.shows("#backups", s.database+".*: ")

	require.NoError(t, chromedp.Do(p.tab, chromedp.EmulateViewport(390, 800)))
	require.True(t, evaluate[bool](p, `[...document.querySelectorAll("#jobs td")].every(e => e.getBoundingClientRect().right <= innerWidth)`),
		"a phone shows why a job failed without scrolling sideways")
}

func TestPageShows400NodesOnOneScreen(t *testing.T) {
	report := &health.Report{Serving: true, Unsafe: "node-137 is down", Problems: []string{"node-137 is down"}, Metas: []health.Meta{}, Fences: []health.Fence{}}
	for i := range 400 {
		report.Nodes = append(report.Nodes, health.Node{Name: fmt.Sprintf("node-%d", i+1), Zone: fmt.Sprint("eu-", i%3), State: health.Up})
		for range 8 {
			report.Shards = append(report.Shards, health.Whole)
		}
	}
	report.Nodes[136].State, report.Shards[2000] = health.Down, health.Degraded
	pages := console.New("node", "test", "secret")
	pages.ShowCluster(func(context.Context) (*health.Report, error) { return report, nil }, func(context.Context) ([]catalog.Job, error) { return nil, nil },
		func(context.Context) ([]standing.Status, error) { return nil, nil })
	server := httptest.NewServer(pages)
	defer server.Close()

	p := openPage(t, server.Listener.Addr().String(), "secret")
	p.shows("#node-counts", "399 up1 down")
	p.shows("#shard-counts", "3,199 whole1 degraded")
	p.shows("#problems", "node-137 is down")
	p.shows("#zones", "eu-1132 up1 down")
	p.shows("#backups", "No backup")
	p.save()
	require.Contains(t, evaluate[string](p, `document.querySelector("#nodes [data-state=down]").title`), "node-137")
	require.True(t, evaluate[bool](p, `["nodes", "shards"].every(id => document.getElementById(id).getBoundingClientRect().bottom <= innerHeight)`))

	server.Close()
	p.shows("#verdict", "No answer")
}
