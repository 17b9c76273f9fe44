package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

type panel struct {
	Type, Title string
	Targets     []struct {
		Expr    string
		Instant bool
	}
}

func dashboardPanels(t *testing.T) []panel {
	text, err := os.ReadFile(deploy + "grafana.json")
	must(t, err)
	var dashboard struct{ Panels []panel }
	must(t, json.Unmarshal(text, &dashboard))
	return dashboard.Panels
}

// dashboardQueries returns the PromQL of every panel.
func dashboardQueries(t *testing.T) (queries []string) {
	for _, panel := range dashboardPanels(t) {
		if len(panel.Targets) == 0 && panel.Type != "row" {
			t.Errorf("%s shows nothing", panel.Title)
		}
		for _, target := range panel.Targets {
			queries = append(queries, target.Expr)
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

var (
	seriesName   = regexp.MustCompile(`\b((?:larch|process|go)_\w+)(\{[^}]*\})?`)
	labelMatcher = regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
	grouping     = regexp.MustCompile(`by \(([^)]*)\)`)
	// Prometheus adds these labels, and the last is a histogram's.
	impliedLabels = []string{"job", "instance", "le"}
)

// hasLabel reports whether some series of a family has a label, with that value unless it is empty.
func hasLabel(family *dto.MetricFamily, name, value string) bool {
	return slices.Contains(impliedLabels, name) || slices.ContainsFunc(family.Metric, func(m *dto.Metric) bool {
		return slices.ContainsFunc(m.Label, func(l *dto.LabelPair) bool {
			return l.GetName() == name && (value == "" || l.GetValue() == value)
		})
	})
}

func TestEverySeriesOfTheDashboardExists(t *testing.T) {
	t.Parallel()
	c := startSecure(t)
	token := c.token("monitor --role read")
	metrics := func() string { return strings.TrimPrefix(c.fetch(c.Node(0), "/metrics", token), "200\n") }
	var scraped string
	shows(t, func() string { scraped = metrics(); return scraped }, `\nlarch_ready 1\n`)
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(scraped))
	must(t, err)

	for _, query := range dashboardQueries(t) {
		selectors := seriesName.FindAllStringSubmatch(query, -1)
		if len(selectors) == 0 {
			t.Errorf("%s names no series of a node", query)
		}
		for _, selector := range selectors {
			family := families[strings.TrimSuffix(selector[1], "_bucket")]
			if family == nil || !strings.Contains(scraped, "\n"+selector[1]) {
				t.Errorf("a node has no %s", selector[1])
				continue
			}
			for _, matcher := range labelMatcher.FindAllStringSubmatch(selector[2], -1) {
				for value := range strings.SplitSeq(matcher[2], "|") {
					if !hasLabel(family, matcher[1], value) {
						t.Errorf("a node has no %s with %s=%q", selector[1], matcher[1], value)
					}
				}
			}
			for _, by := range grouping.FindAllStringSubmatch(query, -1) {
				for label := range strings.SplitSeq(by[1], ", ") {
					if !hasLabel(family, label, "") {
						t.Errorf("%s has no label %s", selector[1], label)
					}
				}
			}
		}
	}
}

func TestPrometheusAcceptsTheDashboardsQueries(t *testing.T) {
	t.Parallel()
	var rules []map[string]string
	for _, query := range dashboardQueries(t) {
		rules = append(rules, map[string]string{"record": "panel", "expr": strings.ReplaceAll(query, "$__rate_interval", "1m")})
	}
	text, err := json.Marshal(map[string]any{"groups": []any{map[string]any{"name": "dashboard", "rules": rules}}})
	must(t, err)
	file := filepath.Join(t.TempDir(), "rules.yml") // JSON is YAML too
	must(t, os.WriteFile(file, text, 0o600))
	tool(t, "", "promtool", "check", "rules", "--lint=none", file)
}

func TestTheDashboardsTilesShowThePresent(t *testing.T) {
	t.Parallel()
	queries := map[string]string{}
	for _, panel := range dashboardPanels(t) {
		if panel.Type != "stat" {
			continue
		}
		if !panel.Targets[0].Instant {
			t.Errorf("%s asks for a span of time, so it would show the last value of nodes that are dead", panel.Title)
		}
		queries[panel.Title] = strings.ReplaceAll(panel.Targets[0].Expr, "$instance", ".*")
	}
	// Node b has just started, and both die after the first minute.
	text := fmt.Sprintf(`
tests:
  - input_series:
      - {series: 'larch_ready{job="larch", instance="a"}', values: 1 stale}
      - {series: 'larch_leaders{job="larch", instance="a"}', values: 9 stale}
      - {series: 'larch_leaders{job="larch", instance="b"}', values: 0 stale}
      - {series: 'larch_history_kept_seconds{job="larch", instance="a"}', values: 3600 stale}
      - {series: 'larch_history_kept_seconds{job="larch", instance="b"}', values: 0 stale}
    interval: 1m
    promql_expr_test:
      - {expr: %[1]q, eval_time: 0m, exp_samples: [{value: 1}]}
      - {expr: %[1]q, eval_time: 2m, exp_samples: [{value: 0}]}
      - {expr: %[2]q, eval_time: 0m, exp_samples: [{value: 3600}]}
`, queries["Nodes ready"], queries["History kept"])
	file := filepath.Join(t.TempDir(), "tiles.yml")
	must(t, os.WriteFile(file, []byte(text), 0o600))
	tool(t, "", "promtool", "test", "rules", file)
}
