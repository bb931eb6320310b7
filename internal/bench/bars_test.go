package bench

import (
	"testing"
	"time"
)

func TestEachBarIsOfAScenario(t *testing.T) {
	for name := range bars {
		if scenarios[name].script == nil {
			t.Errorf("no scenario is called %s", name)
		}
	}
}

func TestAPhaseCanBeRepeated(t *testing.T) {
	c := Default("")
	c.Phases = []string{"10xkill@9000/5s", "index"}
	steps, err := c.plan()
	if err != nil || len(steps) != 11 {
		t.Fatal(len(steps), err)
	}
	if s := steps[9]; s.name != "kill" || s.rate != 9000 || s.length != 5*time.Second {
		t.Errorf("the tenth is %+v", s)
	}
	if c.Phases = []string{"0xkill"}; c.Check(Disks) == nil {
		t.Error("a phase may be played no times")
	}
}
