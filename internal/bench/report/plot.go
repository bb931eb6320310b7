package report

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
)

// Timeline returns an SVG plot of rate, latency, memory and disks in these phases, by the second.
func (r *Report) Timeline(phases ...*Phase) []byte {
	rate := panel{label: "writes/s", height: 170,
		series: []series{{name: "acknowledged"}, {name: "not acknowledged"}, {name: "offered"}}}
	latency := panel{label: "latency, ms", height: 210, latency: true,
		series: []series{{name: "p50"}, {name: "p99"}}}
	memory := panel{label: "largest node, MB", height: 100,
		series: []series{{name: "memory"}, {name: "log"}}}
	c := chart{title: r.Label + ": month end", subtitle: r.setting(), axis: "seconds"}
	for _, p := range phases {
		rate.label = p.Mix.unit() + "/s"
		c.marks = append(c.marks, mark{c.span, fmt.Sprintf("%s %s/s", p.Name, Count(p.Rate))})
		for _, e := range p.Events {
			c.marks = append(c.marks, mark{c.span + float64(e.Second), e.What})
		}
		for _, s := range p.Seconds {
			x, w := c.span+0.5, s.Counted(p.Mix)
			rate.add(x, float64(s.Completed), float64(w.Offered-w.OK), float64(w.Offered))
			latency.add(x, float64(s.P50), float64(s.P99))
			if s.Usage.Memory > 0 {
				memory.add(x, s.Usage.Memory/1e6, s.Usage.LogBytes/1e6)
			}
			c.span++
		}
	}
	return c.draw(append([]panel{rate, latency, memory}, machinePanels(phases)...)...)
}

// Curve returns an SVG plot of p99 against the offered rate. Reports with one label make one
// line, through the median at each rate, with a dot for every run.
func Curve(reports []*Report) []byte {
	c := chart{title: "p99 latency against rate", subtitle: reports[0].setting(),
		axis: "offered writes/s"}
	latency := panel{label: "p99, ms", height: 380, latency: true}
	for _, r := range reports {
		s := latency.named(r.Label)
		for _, p := range r.Phases {
			if p.Name == Steady && r.Passed() {
				s.dots = append(s.dots, point{p.Rate, float64(p.Summary.P99)})
				c.span = max(c.span, 1.05*p.Rate)
			}
		}
		s.line = medians(s.dots)
	}
	return c.draw(latency)
}

// Capacity returns an SVG plot of the highest rate that held against the number of active
// databases. Reports with one label make one line, as in Curve.
func Capacity(reports []*Report) []byte {
	c := chart{title: "Highest rate against active databases", subtitle: reports[0].setting(),
		axis: "active databases"}
	rate := panel{label: "per second", height: 380}
	for _, r := range reports {
		highest := map[int]float64{}
		for _, p := range r.Phases {
			if active := cmp.Or(p.Mix.Active, r.Shape.Busy); p.Name == Steady && r.Passed() {
				held := 0.0 // so that a number at which nothing held is plotted too
				if p.Summary.Held {
					held = p.Rate
				}
				highest[active] = max(highest[active], held)
			}
		}
		s := rate.named(r.Label)
		for active, held := range highest {
			s.dots = append(s.dots, point{float64(active), held})
			c.span = max(c.span, 1.05*float64(active))
		}
		s.line = medians(s.dots)
	}
	return c.draw(rate)
}

// named returns the panel's series of that name, which it adds if need be.
func (p *panel) named(name string) *series {
	i := slices.IndexFunc(p.series, func(s series) bool { return s.name == name })
	if i < 0 {
		i, p.series = len(p.series), append(p.series, series{name: name})
	}
	return &p.series[i]
}

func medians(dots []point) (line []point) {
	slices.SortFunc(dots, func(a, b point) int {
		return cmp.Or(cmp.Compare(a.x, b.x), cmp.Compare(a.y, b.y))
	})
	for lo, hi := 0, 0; lo < len(dots); lo = hi {
		for hi < len(dots) && dots[hi].x == dots[lo].x {
			hi++
		}
		line = append(line, dots[(lo+hi)/2])
	}
	return line
}

// A chart is a stack of panels over one horizontal axis, which runs from 0 to span.
type chart struct {
	bytes.Buffer
	title, subtitle, axis string
	span                  float64
	marks                 []mark
}

type mark struct {
	x     float64
	label string
}

type panel struct {
	label   string
	height  float64
	latency bool // logarithmic, with the limit drawn in and failures along the top
	series  []series
}

type series struct {
	name       string
	line, dots []point
}

type point struct{ x, y float64 }

func (p *panel) add(x float64, ys ...float64) {
	for i, y := range ys {
		p.series[i].line = append(p.series[i].line, point{x, y})
	}
}

const left, right, gap = 70.0, 940.0, 40.0

var colours = []string{"#1f6feb", "#d1492e", "#8c959f", "#1a7f37", "#8250df", "#bf8700"}

func (c *chart) draw(panels ...panel) []byte {
	c.span = max(c.span, 1)
	c.text(left, 24, `font-size="16" font-weight="600"`, c.title)
	// Text that is too long for the chart is set smaller.
	size := min(10, 1.8*(right-left)/float64(len(c.subtitle)))
	c.text(left, 42, fmt.Sprintf(`font-size="%.1f" fill="#57606a"`, size), c.subtitle)
	top := 50.0
	if len(c.marks) > 0 {
		top += 40
	}
	for _, p := range panels {
		c.panel(p, top+gap)
		top += gap + p.height
	}
	for x := 0.0; x <= c.span; x += step(c.span / 8) {
		c.text(c.x(x), top+16, `text-anchor="middle"`, Count(x))
	}
	c.text((left+right)/2, top+34, `text-anchor="middle"`, c.axis)
	var rows [4]float64 // where the last label in each ends; one that finds no room is left out
	for _, m := range c.marks {
		x, y := c.x(m.x), 106.0
		if row := slices.IndexFunc(rows[:], func(end float64) bool { return end < x }); row >= 0 {
			y, rows[row] = 62+12*float64(row), x+6*float64(len(m.label))
			c.text(x+3, y, `font-size="10" fill="#57606a"`, m.label)
		}
		c.rule(x, y-8, x, top, `stroke="#8c959f" stroke-dasharray="2 3"`)
	}
	return fmt.Appendf(nil, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 1000 %.0f" `+
		`font-family="sans-serif" font-size="12">`+
		"\n<rect width=\"100%%\" height=\"100%%\" fill=\"white\"/>\n%s</svg>\n", top+44, c.Bytes())
}

func (c *chart) panel(p panel, top float64) {
	scale, ticks := p.scale()
	y := func(v float64) float64 { return top + p.height*(1-min(max(scale(v), 0), 1)) }
	for _, tick := range ticks {
		label := "failed"
		if !math.IsInf(tick, 1) {
			label = Count(tick)
		}
		c.rule(left, y(tick), right, y(tick), `stroke="#e6e8eb"`)
		c.text(left-6, y(tick)+4, `text-anchor="end"`, label)
	}
	if limit := y(float64(Limit)); p.latency {
		c.rule(left, limit, right, limit, `stroke="#24292f" stroke-dasharray="6 4"`)
		c.text(right+4, limit+4, "", Limit.String()+" ms")
	}
	c.text(left, top-8, `font-weight="600"`, p.label)
	legend := right
	for i, s := range slices.Backward(p.series) {
		colour := colours[i%len(colours)]
		c.text(legend, top-8, `text-anchor="end" fill="`+colour+`"`, "— "+s.name)
		legend -= 7*float64(len(s.name)) + 30
		fmt.Fprintf(c, `<polyline fill="none" stroke-width="1.5" stroke="%s" points="`, colour)
		for _, pt := range s.line {
			fmt.Fprintf(c, "%.1f,%.1f ", c.x(pt.x), y(pt.y))
		}
		c.WriteString("\"/>\n")
		for _, pt := range s.dots {
			fmt.Fprintf(c, "<circle cx=\"%.1f\" cy=\"%.1f\" r=\"3\" fill=\"%s\"/>\n",
				c.x(pt.x), y(pt.y), colour)
		}
	}
}

// scale returns a function that maps the panel's values to [0, 1], and the values to label.
func (p panel) scale() (func(float64) float64, []float64) {
	if p.latency {
		return func(v float64) float64 { return (math.Log10(v) + 0.3) / 4.8 },
			[]float64{1, 10, 100, 1000, 10_000, math.Inf(1)}
	}
	highest := 1.0
	for _, s := range p.series {
		for _, pt := range s.line {
			highest = max(highest, pt.y)
		}
	}
	ticks := []float64{0}
	for ticks[len(ticks)-1] < highest {
		ticks = append(ticks, ticks[len(ticks)-1]+step(highest/5))
	}
	return func(v float64) float64 { return v / ticks[len(ticks)-1] }, ticks
}

// step returns the least of 1, 2, 5, 10, 20, 50... that is at least x.
func step(x float64) float64 {
	for unit := 1.0; ; unit *= 10 {
		for _, s := range []float64{unit, 2 * unit, 5 * unit} {
			if s >= x {
				return s
			}
		}
	}
}

func (c *chart) x(v float64) float64 { return left + (right-left)*v/c.span }

func (c *chart) text(x, y float64, style, s string) {
	fmt.Fprintf(c, "<text x=\"%.1f\" y=\"%.1f\" %s>%s</text>\n", x, y, style, html.EscapeString(s))
}

func (c *chart) rule(x1, y1, x2, y2 float64, style string) {
	fmt.Fprintf(c, "<path d=\"M%.1f %.1fL%.1f %.1f\" %s/>\n", x1, y1, x2, y2, style)
}
