package chaos

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strings"

	"github.com/larchkv/larch/internal/harness/check"
)

//go:embed page.html
var pageSource string

var pageTemplate = template.Must(template.New("").Funcs(template.FuncMap{"word": verdictWord}).Parse(pageSource))

// The timeline's geometry, in pixels.
const (
	minPlotWidth    = 960
	minSecondWidth  = 3
	chartHeight     = 120
	chartGap        = 28
	laneHeight      = 16
	tickWidth       = 80
	throughputFloor = chartGap + chartHeight
	latencyFloor    = 2 * throughputFloor

	// Latency is drawn on a logarithmic scale from 0.1 ms to 10 s.
	lowestDecade, decades = -1, 5
)

// drawing is a Report laid out for its page.
type drawing struct {
	*Report
	Summary string

	Width, Height                 float64
	Answered, Failed, Median, P99 string // points of polylines
	Rules, Lanes, Ticks           []label
	Bars                          []bar

	secondWidth float64
	files       map[string][]byte
}

type label struct {
	At   float64
	Text string
}

type bar struct {
	X, Y, Width float64
	Grave       bool
	Title       string
}

// page renders the report, and adds the pictures that it links to files.
func (r *Report) page(files map[string][]byte) ([]byte, error) {
	d := &drawing{Report: r, Summary: r.summary(), files: files}
	d.secondWidth = max(minSecondWidth, minPlotWidth/(r.Seconds+1))
	d.Width = d.secondWidth * (r.Seconds + 1)
	d.drawCharts()
	d.drawFaults()
	step := 5 * math.Ceil(tickWidth/d.secondWidth/5)
	for t := 0.0; t < r.Seconds; t += step {
		d.Ticks = append(d.Ticks, label{t * d.secondWidth, fmt.Sprintf("%d:%02d", int(t)/60, int(t)%60)})
	}
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, d)
	return page.Bytes(), err
}

// Picture keeps a failure's picture as a file beside the page, and returns its name.
func (d *drawing) Picture(f check.Failure) string {
	name := fmt.Sprintf("violation-%d.html", len(d.files))
	d.files[name] = f.Picture
	return name
}

func (d *drawing) drawCharts() {
	most := 100
	for _, s := range d.Timeline {
		most = max(most, (max(s.Answered, s.Failed)+99)/100*100)
	}
	rate := func(n int) float64 { return throughputFloor - chartHeight*float64(n)/float64(most) }
	latency := func(ms float64) float64 {
		return latencyFloor - chartHeight*min(max(math.Log10(ms)-lowestDecade, 0), decades)/decades
	}
	d.Answered = d.line(func(s Second) (float64, bool) { return rate(s.Answered), true })
	d.Failed = d.line(func(s Second) (float64, bool) { return rate(s.Failed), true })
	d.Median = d.line(func(s Second) (float64, bool) { return latency(s.MedianMs), s.Answered > 0 })
	d.P99 = d.line(func(s Second) (float64, bool) { return latency(s.P99Ms), s.Answered > 0 })
	for _, n := range []int{0, most / 2, most} {
		d.Rules = append(d.Rules, label{rate(n), fmt.Sprintf("%d/s", n)})
	}
	for i := range decades + 1 {
		ms := math.Pow10(lowestDecade + i)
		d.Rules = append(d.Rules, label{latency(ms), fmt.Sprintf("%g ms", ms)})
	}
}

func (d *drawing) line(y func(Second) (float64, bool)) string {
	var points strings.Builder
	for i, s := range d.Timeline {
		if at, ok := y(s); ok {
			fmt.Fprintf(&points, "%.1f,%.1f ", (float64(i)+0.5)*d.secondWidth, at)
		}
	}
	return points.String()
}

// drawFaults gives each kind of fault a lane.
func (d *drawing) drawFaults() {
	const minBarWidth = 2
	kinds := map[string][]Fault{}
	for _, f := range d.Faults {
		kinds[f.Name] = append(kinds[f.Name], f)
	}
	y := float64(latencyFloor + chartGap)
	for _, name := range append(FaultNames(), unreachable) {
		if len(kinds[name]) == 0 {
			continue
		}
		d.Lanes = append(d.Lanes, label{y, fmt.Sprintf("%s × %d", name, len(kinds[name]))})
		for _, f := range kinds[name] {
			d.Bars = append(d.Bars, bar{
				X: f.Start * d.secondWidth, Y: y, Width: max(minBarWidth, (f.End-f.Start)*d.secondWidth),
				Grave: slices.ContainsFunc(graveFaults, func(g fault) bool { return g.name == name }),
				Title: fmt.Sprintf("%s %s, from %.1f s to %.1f s", name, f.Nodes, f.Start, f.End),
			})
		}
		y += laneHeight
	}
	d.Height = y
}
