package multiraft

import "testing"

func TestWarmerNamesFieldsThatExist(t *testing.T) {
	if _, err := newWarmer(); err != nil {
		t.Error(err)
	}
}
