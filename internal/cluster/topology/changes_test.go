package topology

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

func TestChangesBringAnyEarlierVersionUpToDate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*Topology{founded(rapid.IntRange(3, 20).Draw(t, "founders"))}
		for step := range 20 {
			base := versions[len(versions)-1]
			top, node := base.Clone(), rapid.SampledFrom(base.Members()).Draw(t, "node")
			switch rapid.IntRange(0, 5).Draw(t, "change") {
			case 0:
				top.Retire(node.Name, Removed)
			case 1:
				top.Join(Node{Name: fmt.Sprint("a", step)})
			case 2:
				splitAll(top)
			case 3:
				top.Pin("acme", node.Cell*(step%2))
			case 4:
				rapid.SampledFrom(top.Systems()).Draw(t, "system").Nodes = []string{node.Name}
			case 5:
				top.GiveUp([]Identity{{node.Name, 1}}, []string{node.Name})
			}
			if top.Succeed(base) == bytes.Equal(top.Encode(), base.Encode()) {
				t.Fatal("it is wrong about whether it differs")
			}
			old := rapid.SampledFrom(versions).Draw(t, "old")
			published, c := old.Encode(), new(Changes)
			sent, _ := json.Marshal(top.After(old.Version))
			json.Unmarshal(sent, c)
			got, err := old.With(c)
			if err != nil || !bytes.Equal(got.Encode(), top.Encode()) || !bytes.Equal(old.Encode(), published) {
				t.Fatalf("%v, after %s", err, sent)
			}
			versions = append(versions, top)
		}
	})
}

func joined(base *Topology, name string) *Topology {
	t := base.Clone()
	t.Join(Node{Name: name})
	t.Succeed(base)
	return t
}

func TestAJoinAmongAThousandIsASmallChange(t *testing.T) {
	base := founded(1000)
	if sent, _ := json.Marshal(joined(base, "new").After(base.Version)); len(sent) > 200 {
		t.Errorf("%s", sent)
	}
}

func TestChangesFitNoOtherHistory(t *testing.T) {
	base := founded(5)
	ours, theirs := joined(base, "x"), joined(joined(base, "y"), "z")
	if _, err := ours.With(theirs.After(ours.Version)); !errors.Is(err, ErrOtherHistory) {
		t.Error(err)
	}
}

func TestTheChecksumCoversEveryField(t *testing.T) {
	top := founded(5)
	var vary func(path string, v reflect.Value)
	vary = func(path string, v reflect.Value) {
		before := top.checksum()
		switch v.Kind() {
		case reflect.Struct:
			for field, value := range v.Fields() {
				vary(path+"."+field.Name, value)
			}
		case reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
			vary(path, v.Elem())
		case reflect.Slice:
			v.Set(reflect.ValueOf([]string{"x"}))
		case reflect.Bool:
			v.SetBool(true)
		default:
			v.Set(reflect.ValueOf('x').Convert(v.Type()))
		}
		if top.checksum() == before {
			t.Errorf("it leaves out %s", path)
		}
	}
	vary("Node", reflect.ValueOf(&top.Nodes[0]).Elem())
	vary("Shard", reflect.ValueOf(&top.Shards[0]).Elem())
}
