package main

import (
	"bytes"
	"cmp"
	"fmt"
	"image/color"
	"os"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/larchkv/larch/internal/harness/bench"
)

// The colours are Okabe and Ito's, which colour-blind readers can tell apart.
var colours = []color.RGBA{
	{0, 158, 115, 255}, {213, 94, 0, 255}, {0, 114, 178, 255}, {86, 180, 233, 255}, {230, 159, 0, 255}, {204, 121, 167, 255},
}

// Latencies beyond these are drawn at the edge.
const floorMillis, ceilingMillis = 0.1, 200

// plot draws p99 against rate: a dot for every trial, and a line through each system's median round.
func (all *results) plot(path string) error {
	reads, err := all.panel("Reads", func(t bench.Trial) float64 { return t.Reads.P99 })
	if err != nil {
		return err
	}
	writes, err := all.panel("Writes", func(t bench.Trial) float64 { return t.Writes.P99 })
	if err != nil {
		return err
	}
	canvas := vgsvg.New(28*vg.Centimeter, 11*vg.Centimeter)
	tiles := draw.Tiles{Rows: 1, Cols: 2}
	reads.Draw(tiles.At(draw.New(canvas), 0, 0))
	writes.Draw(tiles.At(draw.New(canvas), 1, 0))
	var svg bytes.Buffer
	if _, err := canvas.WriteTo(&svg); err != nil {
		return err
	}
	return os.WriteFile(path, svg.Bytes(), 0o644)
}

func (all *results) panel(title string, p99 func(bench.Trial) float64) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text, p.X.Label.Text, p.Y.Label.Text = title, all.Settings.unit()+" offered a second", "p99, ms"
	p.X.Scale, p.Y.Scale = plot.LogScale{}, plot.LogScale{}
	p.X.Tick.Marker, p.Y.Tick.Marker = plot.TickerFunc(roundTicks), plot.TickerFunc(roundTicks)
	p.X.Min, p.X.Max, p.Y.Min, p.Y.Max = 1e3, 1e6, floorMillis, ceilingMillis
	if all.Settings.carts() {
		p.X.Min, p.X.Max = 1e2, 1e5
	}
	limit := plotter.NewFunction(func(float64) float64 { return bench.MaxP99Millis })
	limit.Dashes = []vg.Length{4, 4}
	grid := plotter.NewGrid()
	grid.Vertical.Color, grid.Horizontal.Color = color.Gray{230}, color.Gray{230}
	p.Add(grid, limit)

	points := func(runs ...run) (xys plotter.XYs) {
		for _, r := range runs {
			for _, t := range slices.Backward(r.Report.Trials) { // so that the line takes the last trial at each rate
				xys = append(xys, plotter.XY{X: t.Rate, Y: min(max(p99(t), floorMillis), ceilingMillis)})
			}
		}
		slices.SortStableFunc(xys, func(a, b plotter.XY) int { return cmp.Compare(a.X, b.X) })
		return xys
	}
	for i, system := range all.Settings.Systems {
		runs := all.runsOf(system)
		if len(runs) == 0 || len(points(*median(runs))) == 0 {
			continue
		}
		dots, err := plotter.NewScatter(points(runs...))
		if err != nil {
			return nil, err
		}
		line, err := plotter.NewLine(slices.CompactFunc(points(*median(runs)), func(a, b plotter.XY) bool { return a.X == b.X }))
		if err != nil {
			return nil, err
		}
		dots.Color, dots.Shape, dots.Radius = colours[i%len(colours)], draw.CircleGlyph{}, 2
		line.Color, line.Width = dots.Color, 1.5
		p.Add(line, dots)
		p.Legend.Add(all.Settings.label(system), line)
	}
	return p, nil
}

// roundTicks marks 1, 2 and 5 times each power of ten.
func roundTicks(from, to float64) (ticks []plot.Tick) {
	for power := floorMillis; power <= to; power *= 10 {
		for _, at := range []float64{power, 2 * power, 5 * power} {
			label := fmt.Sprintf("%g", at)
			if at >= 1e6 {
				label = fmt.Sprintf("%gM", at/1e6)
			} else if at >= 1e3 {
				label = fmt.Sprintf("%gk", at/1e3)
			}
			if at >= from && at <= to {
				ticks = append(ticks, plot.Tick{Value: at, Label: label})
			}
		}
	}
	return ticks
}
