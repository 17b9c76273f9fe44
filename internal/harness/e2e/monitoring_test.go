package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/larchkv/larch/client"
	"github.com/larchkv/larch/internal/harness/devcluster"
)

const deploy = "../../../deploy/"

// tool runs a program that .ci/run installs, and skips the test without it.
func tool(t *testing.T, stdin, name string, args ...string) string {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
	var stderr bytes.Buffer
	cmd := exec.CommandContext(bounded(t), name, args...)
	cmd.Stdin, cmd.Stderr = strings.NewReader(stdin), &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s %v: %v\n%s%s", name, args, err, out, &stderr)
	}
	return string(out)
}

// fetch returns a reply's status, followed by its body.
func (c secureCluster) fetch(n *devcluster.Node, path, token string) string {
	return c.fetchAs(c.ca, n, path, token)
}

// fetchAs shows the certificate in a folder, if that has one.
func (c secureCluster) fetchAs(dir string, n *devcluster.Node, path, token string) string {
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.tls(dir), DisableKeepAlives: true}, Timeout: waitLimit}
	reply, err := web.Get("https://:" + token + "@" + n.HTTP + path)
	must(c.t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	must(c.t, err)
	return fmt.Sprintf("%d\n%s", reply.StatusCode, body)
}

// shows waits until some text matches every pattern.
func shows(t *testing.T, text func() string, patterns ...string) {
	t.Helper()
	eventually(t, func() error {
		got := text()
		for _, pattern := range patterns {
			if !regexp.MustCompile(pattern).MatchString(got) {
				return fmt.Errorf("nothing matches %s in\n%s", pattern, got)
			}
		}
		return nil
	})
}

func TestAlertRules(t *testing.T) {
	t.Parallel()
	tool(t, "", "promtool", "check", "config", "--syntax-only", deploy+"prometheus.yml")
	tool(t, "", "promtool", "check", "rules", deploy+"alerts.yml")
	tool(t, "", "promtool", "test", "rules", deploy+"alerts_test.yml")
}

func matchesIn(t *testing.T, file, pattern string) []string {
	text, err := os.ReadFile(file)
	must(t, err)
	return regexp.MustCompile(pattern).FindAllString(string(text), -1)
}

func TestEveryAlertIsTestedAndExplained(t *testing.T) {
	t.Parallel()
	for _, alert := range matchesIn(t, deploy+"alerts.yml", `Larch[A-Z]\w+`) {
		for _, file := range []string{deploy + "alerts_test.yml", "../../../docs/operations.md"} {
			if matchesIn(t, file, alert+`\b`) == nil {
				t.Errorf("%s does not mention %s", file, alert)
			}
		}
	}
}

func TestMetricsFeedTheAlerts(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token, survivor := c.token("monitor --role read"), c.Node(0)
	metrics := func() string { return strings.TrimPrefix(c.fetch(survivor, "/metrics", token), "200\n") }
	shows(t, metrics, matchesIn(t, deploy+"alerts.yml", `larch_\w+|(event|stage)="[^"]+"`)...)
	c.verb("split m --certs " + c.admin).prints()
	shows(t, metrics, `\nlarch_ready 1\n`, `\nlarch_replicas 3\n`, `\nlarch_replicas_leaderless 0\n`, `"split-published"} 1\n`)
	shows(t, metrics, `\nlarch_peer_connections [1-9]`, `\nlarch_peer_messages_total\S+ [1-9]`)
	// Series are listed by name, so a help text must not lean on its neighbour in the source.
	shows(t, metrics, `HELP larch_budget_bytes .*requests`, `HELP larch_disk_size_bytes .*data folder`,
		`HELP larch_id_forecast_bytes .*on disk`, `HELP larch_ids_outgrow_disk .*ids`)

	c.Node(1).Kill()
	c.Node(2).Kill()
	shows(t, metrics, `^503\n`) // which is for LarchMostNodesDown
	metrics = func() string { return strings.TrimPrefix(c.fetchAs(c.admin, survivor, "/metrics", ""), "200\n") }
	shows(t, metrics, `\nlarch_replicas_leaderless 3\n`, `\nlarch_neighbours_silent 2\n`)
	tool(t, metrics(), "promtool", "check", "metrics")
}

func TestTheConsoleInABrowser(t *testing.T) {
	t.Parallel()
	const hostile = "z<img src=x>"
	c := startSecure(t)
	reader, token, node := c.token("reader --role read"), c.token("ann --role admin"), c.Node(0)
	for _, path := range []string{"/", "/console/view", "/console/range?id=2"} {
		if got := c.fetch(node, path, "")[:3] + c.fetch(node, path, reader)[:3]; got != "401403" {
			t.Errorf("%s is not for admins only: %s", path, got)
		}
	}

	shop, err := client.Dial(t.Context(), c.Addrs(), client.WithTLS(c.tls(c.ca)), client.WithToken(token))
	must(t, err)
	defer shop.Close()
	var traffic sync.WaitGroup
	defer traffic.Wait()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	for range 8 {
		traffic.Go(func() {
			for ctx.Err() == nil {
				shop.Increment(ctx, hostile, 1)
			}
		})
	}
	c.verb("split m --certs " + c.admin).prints()
	shows(t, func() string { return c.fetch(node, "/console/view", token) }, `"start":"m"`, `"hot_keys":\[\{`)

	page := func() string {
		return tool(t, "", "chromium", "--headless", "--no-sandbox", "--disable-background-networking", "--ignore-certificate-errors",
			"--user-data-dir="+t.TempDir(), "--virtual-time-budget=3000", "--dump-dom", "https://:"+token+"@"+node.HTTP+"/#r2")
	}
	shows(t, page, `>Healthy<`, `>3 of 3<`, `>z&lt;img src=x&gt;</td>`, `\(first key\) up to m<`, `>leader</span></td>(<td>[\d,]+</td>){4}`)
	c.Node(2).Kill()
	shows(t, page, `>1 node down; every range is available<`, `>no answer<`)
}
