package transport

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/flotilla-db/flotilla/internal/transport/template"
)

func (n *node) sentBytes() float64 {
	r := prometheus.NewRegistry()
	r.MustRegister(n.metrics.sent)
	families, _ := r.Gather() // a counter cannot fail
	return families[0].Metric[0].Counter.GetValue()
}

func TestCallsAreShortenedOnceTheCardAllowsIt(t *testing.T) {
	bothWays(t, func(t *testing.T, o Options) {
		a, b := pair(t, o)
		roster := a.show(Card{Version: 1})
		// One message spans frames, and every other is no JSON.
		share := func() float64 {
			before, whole := a.sentBytes(), 0
			for i := range 2000 {
				sent := []string{fmt.Sprintf(`head%d{"sql":"%s","value":"%d"}`, i, strings.Repeat("x", 1000), i), "note"}
				if i == 1000 {
					sent = append([]string{strings.Repeat(sent[0], 260)}, sent...)
				}
				for _, body := range sent {
					a.Send("b", Calls, []byte(body))
					whole += len(body)
				}
				a.Flush()
				for _, body := range sent {
					if got := await(t, b.inbox); got.body != body {
						t.Fatalf("%.80q has come as %.80q", body, got.body)
					}
				}
			}
			return (a.sentBytes() - before) / float64(whole)
		}
		if sent := share(); sent < 0.99 {
			t.Errorf("before that, %.2f of their bytes were sent", sent)
		}
		roster.card.Store(&Card{Version: 2, Templates: true})
		if sent := share(); sent > 0.3 || len(a.breaks)+len(b.breaks) > 0 {
			t.Errorf("then %.2f were, and links broke %d times", sent, len(a.breaks)+len(b.breaks))
		}
	})
}

func TestAShortenedSliceFitsItsFrame(t *testing.T) {
	for name, message := range map[string]func(i int) string{
		"alike":  func(i int) string { return fmt.Sprintf(`{"sql":"%s","value":%d}`, strings.Repeat("x", 1000), i) },
		"unlike": func(i int) string { return fmt.Sprintf(`{"sql":"%s %d"}`, strings.Repeat("x", 7000), i) },
		"empty":  func(int) string { return "" },
	} {
		var all []byte
		for i := 0; len(all) < maxSlice; i++ {
			all = append(le.AppendUint32(all, uint32(len(message(i)))), message(i)...)
		}
		var e template.Encoder
		var d template.Decoder
		for _, size := range []int{maxSlice / 2, maxSlice - 40_000, maxSlice - 4000, maxSlice - 4, maxSlice} {
			var f frame
			f.slices[Calls] = all[:size]
			f.shorten(&e, nil)
			if sent := len(f.slices[Calls]); sent > maxSlice || name == "alike" && size <= maxSlice-4000 && sent > size/2 {
				t.Errorf("%s: %d bytes took %d", name, size, sent)
			}
			if f.flags&flagTemplates == 0 {
				continue
			}
			if _, err := f.restore(&d, nil); err != nil || !bytes.Equal(f.slices[Calls], all[:size]) {
				t.Errorf("%s: %d bytes have not come back: %v", name, size, err)
			}
		}
	}
}
