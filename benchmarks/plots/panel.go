package main

import (
	"fmt"
	"image/color"
	"io"
	"math"
	"slices"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/text"
	"gonum.org/v1/plot/vg"
	"gonum.org/v1/plot/vg/draw"
	"gonum.org/v1/plot/vg/vgsvg"

	"github.com/zephyrline/zephyr/internal/bench/report"
)

const maxTickCount = 9

// Lengths are in points.
const (
	figureWidth = 720
	rowHeight   = 230
	padding     = 10
	fontSize    = 10
)

var (
	// curveColors are distinct also with colour blindness.
	curveColors = []color.Color{color.RGBA{0, 114, 178, 255}, color.RGBA{213, 94, 0, 255}, color.RGBA{0, 158, 115, 255}}
	gridColor   = color.Gray{Y: 190}
	bandColor   = color.NRGBA{A: 24}
)

// figure holds rows of panels.
type figure [][]*plot.Plot

func (f figure) writeSVG(output io.Writer) error {
	svg := vgsvg.New(figureWidth, vg.Length(rowHeight*len(f)))
	canvas := draw.New(svg)
	canvas.SetColor(color.White) // The page behind the figure may be dark.
	canvas.Fill(canvas.Path())
	tiles := draw.Tiles{
		Rows: len(f), Cols: len(f[0]),
		PadX: 2 * padding, PadY: padding, PadTop: padding, PadBottom: padding, PadLeft: padding, PadRight: padding,
	}
	for rowIndex, row := range plot.Align(f, tiles, canvas) {
		for columnIndex, tile := range row {
			f[rowIndex][columnIndex].Draw(tile)
		}
	}
	_, err := svg.WriteTo(output)
	return err
}

type curve struct {
	name   string
	points plotter.XYs
	// limit, unless it is 0, is drawn as a dashed line in the curve's colour.
	limit float64
}

func newPanel(title string, curves []curve) *plot.Plot {
	panel := plot.New()
	panel.Title.Text, panel.Title.Padding, panel.Legend.Top, panel.Legend.Padding = title, padding/2, true, 2
	for _, style := range []*text.Style{
		&panel.Title.TextStyle, &panel.Legend.TextStyle, &panel.X.Label.TextStyle, &panel.X.Tick.Label, &panel.Y.Tick.Label,
	} {
		style.Font.Variant, style.Font.Size = "Sans", fontSize
	}
	panel.X.Tick.Marker, panel.Y.Tick.Marker = plot.TickerFunc(getLinearTicks), plot.TickerFunc(getLinearTicks)
	grid := plotter.NewGrid()
	grid.Horizontal.Color, grid.Vertical.Color = gridColor, gridColor
	panel.Add(grid)
	for index, c := range curves {
		curveColor := curveColors[index]
		line := &plotter.Line{XYs: c.points, LineStyle: draw.LineStyle{Color: curveColor, Width: 1.3}}
		markers := &plotter.Scatter{XYs: c.points, GlyphStyle: draw.GlyphStyle{Color: curveColor, Radius: 1.7, Shape: draw.CircleGlyph{}}}
		panel.Add(line, markers)
		panel.Legend.Add(c.name, line, markers)
		if c.limit > 0 {
			limit := plotter.NewFunction(func(float64) float64 { return c.limit })
			limit.Samples, limit.Color, limit.Dashes = 2, curveColor, []vg.Length{4, 3}
			panel.Add(limit)
			panel.Legend.Add(c.name+" limit", limit)
			panel.Y.Min, panel.Y.Max = min(panel.Y.Min, c.limit), max(panel.Y.Max, c.limit)
		}
	}
	return panel
}

// getLinearTicks returns whole numbers from 0 on. The default ticks are often only two.
func getLinearTicks(_, highest float64) (ticks []plot.Tick) {
	for value, step := 0.0, report.GetTickStep(highest, maxTickCount); value <= highest; value += step {
		ticks = append(ticks, plot.Tick{Value: value, Label: fmt.Sprint(value)})
	}
	return ticks
}

// newLinearPanel has an axis that starts at 0, with space for labels above the curves.
func newLinearPanel(title string, curves ...curve) *plot.Plot {
	panel := newPanel(title, curves)
	panel.Y.Min, panel.Y.Max = 0, 1.25*panel.Y.Max
	return panel
}

// newLatencyPanel has a logarithmic axis. It omits latencies of 0, which mean that no operation succeeded.
func newLatencyPanel(title string, curves ...curve) *plot.Plot {
	for index := range curves {
		curves[index].points = slices.DeleteFunc(curves[index].points, func(point plotter.XY) bool { return point.Y <= 0 })
	}
	panel := newPanel(title, curves)
	panel.Y.Scale, panel.Y.Tick.Marker = plot.LogScale{}, plot.LogTicks{Prec: -1}
	panel.Y.Min = math.Pow(10, math.Floor(math.Log10(min(panel.Y.Min, 1))))
	panel.Y.Max = math.Pow(10, math.Ceil(math.Log10(3*max(panel.Y.Max, 1)))) // with space for the legend
	return panel
}

// band shades an interval of the X axis. It implements plot.Plotter.
type band struct {
	start, end float64
	label      string
}

func (b band) Plot(canvas draw.Canvas, panel *plot.Plot) {
	transformX, _ := panel.Transforms(&canvas)
	area := canvas.Rectangle
	area.Min.X, area.Max.X = transformX(b.start), transformX(b.end)
	canvas.SetColor(bandColor)
	canvas.Fill(area.Path())
	canvas.FillText(panel.Legend.TextStyle, vg.Point{X: area.Min.X + 2, Y: area.Max.Y - 1.2*fontSize}, b.label)
}
