package report

import (
	_ "embed" // For the page's template.
	"fmt"
	"html/template"
	"io"
	"maps"
	"math"
	"slices"
	"strings"
)

//go:embed page.html
var pageText string

// The plot area of a chart, in SVG units.
const (
	plotWidth  = 900
	plotHeight = 180
)

// classColors can be told apart on light and dark backgrounds.
var classColors = []string{
	"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#8c564b", "#9457eb", "#8fa31e", "#888888",
}

// lineStyle holds the SVG attributes of a line.
type lineStyle struct {
	Color, Dashes string
	Width         float64
}

var totalStyle = lineStyle{Color: "currentColor", Dashes: "none", Width: 2.6}

// getClassStyle returns a style that no other index has: the dashes change whenever the colors repeat.
func getClassStyle(index int) lineStyle {
	style := lineStyle{Color: classColors[index%len(classColors)], Dashes: "none", Width: 1.6}
	if repetition := index / len(classColors); repetition > 0 {
		style.Dashes = "6 4" + strings.Repeat(" 0 4", repetition-1)
	}
	return style
}

type chart struct {
	Title          string
	Lines          []line
	XTicks, YTicks []tick
	Faults         []faultBand
	// Limit marks the latency limit, if the chart has one.
	Limit *tick
}

type line struct {
	Name, Path string
	Style      lineStyle
}

type tick struct {
	Position float64
	Label    string
}

type faultBand struct {
	X, Width float64
	Label    string
}

// series has one value per second. NaN leaves a gap.
type series struct {
	name   string
	style  lineStyle
	values []float64
}

// WriteHTML writes the result as a page that needs no other file.
func (r *Result) WriteHTML(output io.Writer) error {
	page, err := template.New("page").Parse(pageText)
	if err != nil {
		return err
	}
	return page.Execute(output, map[string]any{
		"Result": r, "Figures": r.getFigures(), "ClassLines": r.getClassLines(), "Charts": r.buildCharts(),
		"Width": plotWidth, "Height": plotHeight, "SeriesCount": len(r.Classes) + 1,
	})
}

func (r *Result) buildCharts() []chart {
	getP99 := func(interval IntervalResult) float64 {
		if interval.OK == 0 {
			return math.NaN()
		}
		return interval.P99
	}
	type class = ClassSecondResult
	getGoodput := func(c class) float64 { return float64(c.Get.OK + c.List.OK + c.Write.OK) }
	getHitRate := func(c class) float64 { return 100 * c.CacheHitRate }
	// The total has its own chart, because its scale would flatten the lines of many classes.
	charts := []chart{
		r.buildChart("Goodput, operations per second", 0, r.getTotalSeries(getGoodput)),
		r.buildChart("Goodput by class, operations per second", 0, r.getClassSeries(getGoodput)),
		r.buildChart("Get p99, ms", r.Limits.ReadP99, r.getAllSeries(func(c class) float64 { return getP99(c.Get) })),
		r.buildChart("Write p99, ms", r.Limits.OtherP99, r.getAllSeries(func(c class) float64 { return getP99(c.Write) })),
		r.buildChart("List p99, ms", r.Limits.OtherP99, r.getAllSeries(func(c class) float64 { return getP99(c.List) })),
		r.buildChart("Errors per second", 0, r.getAllSeries(func(c class) float64 {
			return float64(c.Get.Errors + c.List.Errors + c.Write.Errors)
		})),
	}
	switch r.HitRateSource {
	case HitRateFromClients:
		charts = append(charts, r.buildChart("Cache hit rate, %", 0, r.getAllSeries(getHitRate)))
	case HitRateFromCaches:
		charts = append(charts, r.buildChart("Cache hit rate, %", 0, r.getTotalSeries(getHitRate)))
	}
	if r.RangeCount > 0 {
		charts = append(charts, r.buildChart("Ranges", 0, r.getClassSeries(func(c class) float64 { return float64(c.RangeCount) })))
	}
	if r.UsedCoreCount > 0 {
		cores := r.newSeries("all nodes", totalStyle, func(second SecondResult) float64 { return second.UsedCoreCount })
		charts = append(charts, r.buildChart("Server cores used", 0, []series{cores}))
	}
	return charts
}

func (r *Result) newSeries(name string, style lineStyle, getValue func(SecondResult) float64) series {
	s := series{name: name, style: style}
	for _, second := range r.Timeline {
		s.values = append(s.values, getValue(second))
	}
	return s
}

func (r *Result) getClassSeries(getValue func(ClassSecondResult) float64) (all []series) {
	for index, name := range slices.Sorted(maps.Keys(r.Classes)) {
		all = append(all, r.newSeries(name, getClassStyle(index), func(second SecondResult) float64 { return getValue(second.Classes[name]) }))
	}
	return all
}

func (r *Result) getTotalSeries(getValue func(ClassSecondResult) float64) []series {
	return []series{r.newSeries(totalName, totalStyle, func(second SecondResult) float64 {
		return getValue(ClassSecondResult{ByKind: second.Total})
	})}
}

func (r *Result) getAllSeries(getValue func(ClassSecondResult) float64) []series {
	return append(r.getClassSeries(getValue), r.getTotalSeries(getValue)...)
}

// buildChart plots all. A chart with a latency limit has a logarithmic axis.
func (r *Result) buildChart(title string, limit float64, all []series) chart {
	highest := max(limit, 1)
	for _, s := range all {
		for _, value := range s.values {
			if value > highest {
				highest = value
			}
		}
	}
	result := chart{Title: title}
	var getY func(value float64) float64
	if limit > 0 {
		getY, result.YTicks = buildLogarithmicAxis(highest)
		result.Limit = &tick{Position: getY(limit), Label: "limit"}
	} else {
		getY, result.YTicks = buildLinearAxis(highest)
	}
	secondCount := float64(len(r.Timeline))
	getX := func(second float64) float64 { return round(plotWidth * min(second, secondCount) / secondCount) }
	for second, step := 0.0, GetTickStep(secondCount, 12); second <= secondCount; second += step {
		result.XTicks = append(result.XTicks, tick{Position: getX(second), Label: fmt.Sprintf("%g s", second)})
	}
	for _, s := range all {
		var path strings.Builder
		for second, value := range s.values {
			if math.IsNaN(value) {
				continue
			}
			x, y := getX(float64(second)+0.5), getY(value)
			if second == 0 || math.IsNaN(s.values[second-1]) {
				fmt.Fprintf(&path, "M%.1f %.1f", x, y)
			}
			fmt.Fprintf(&path, "L%.1f %.1f", x, y)
		}
		result.Lines = append(result.Lines, line{Name: s.name, Style: s.style, Path: path.String()})
	}
	for _, fault := range r.Faults {
		start, end := float64(fault.InjectedAt), secondCount
		if fault.For != nil {
			end = start + float64(*fault.For)
		}
		result.Faults = append(result.Faults, faultBand{
			X: getX(start), Width: max(1, getX(end)-getX(start)), Label: fault.Action + " " + fault.Target,
		})
	}
	return result
}

func buildLinearAxis(highest float64) (getY func(float64) float64, ticks []tick) {
	step := GetTickStep(highest, 5)
	top := math.Ceil(highest/step) * step
	getY = func(value float64) float64 { return round(plotHeight * (1 - value/top)) }
	for value := 0.0; value <= top; value += step {
		ticks = append(ticks, tick{Position: getY(value), Label: fmt.Sprintf("%.0f", value)})
	}
	return getY, ticks
}

// buildLogarithmicAxis returns an axis from 0.1 to the next power of ten.
func buildLogarithmicAxis(highest float64) (getY func(float64) float64, ticks []tick) {
	const bottom = -1
	top := math.Ceil(math.Log10(highest))
	getY = func(value float64) float64 {
		return round(plotHeight * (top - max(bottom, math.Log10(value))) / (top - bottom))
	}
	for exponent := bottom; exponent <= int(top); exponent++ {
		value := math.Pow10(exponent)
		ticks = append(ticks, tick{Position: getY(value), Label: fmt.Sprint(value)})
	}
	return getY, ticks
}

// GetTickStep returns the lowest of 1, 2, 5, 10, 20 and so on that divides span into at most
// maxStepCount steps.
func GetTickStep(span, maxStepCount float64) float64 {
	for power := 1.0; ; power *= 10 {
		for _, step := range []float64{power, 2 * power, 5 * power} {
			if span <= step*maxStepCount {
				return step
			}
		}
	}
}
