package local

import "testing"

func TestListOfCPUs(t *testing.T) {
	for text, want := range map[string]string{
		"3": "3", "0-2,8": "0,1,2,8", "": "", "2-1": "", "1,,2": "", "-1": "", "0-99999": "",
	} {
		var cpus CPUs
		err := cpus.Set(text)
		if (err != nil) != (want == "") || err == nil && cpus.String() != want {
			t.Errorf("%q is %v, %v", text, cpus, err)
		}
	}
}
