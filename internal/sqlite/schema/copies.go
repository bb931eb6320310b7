package schema

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/flotilla-db/flotilla/internal/sqlite/sqltext"
)

// A rebuild may change a table's name, its columns and most of its rows. What it must keep, if the
// children are to have parents afterwards, is the keys. So any later table that holds one of those
// may be a copy, unless it is plainly a descendant. See journal/decisions/changing-tables.md.

// A relative is a table with what tells a copy from a descendant.
type relative struct {
	name    string
	columns []column
	keys    []foreignKey
}

// copyOf returns a table that may hold this one's rows for a rebuild, or "" if there is none.
func (c DB) copyOf(table string) (string, error) {
	all, err := c.relatives()
	at := slices.IndexFunc(all, func(r relative) bool { return sqltext.SameName(r.name, table) })
	if err != nil || at < 0 {
		return "", err
	}
	original := all[at]
	referred := original.referredBy(all)
	if len(referred) == 0 {
		return "", nil
	}
	descendants, err := c.descendants(original, all)
	for i := 0; err == nil && i < len(all); i++ {
		var found bool
		switch other, later := all[i], i > at; {
		case i == at:
		case later && !descendants[other.name] && original.resembles(other):
			found = true // which may be filled afterwards
		case later && !descendants[other.name] || original.resembles(other):
			found, err = c.holdsKey(other, original, referred)
		}
		if found {
			return all[i].name, err
		}
	}
	return "", err
}

// relatives lists the tenant's ordinary tables, oldest first.
func (c DB) relatives() (all []relative, _ error) {
	names, err := c.tables()
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		shadow, err1 := c.IsShadow(name)
		columns, err2 := c.columns(name)
		keys, err3 := c.foreignKeysOf(name)
		if err := cmp.Or(err1, err2, err3); err != nil {
			return nil, err
		}
		if !shadow && !sqltext.IsReserved(name) && !sqltext.HasPrefixFold(name, "sqlite_") {
			all = append(all, relative{name, columns, keys})
		}
	}
	return all, nil
}

func (r relative) refersTo(table string) bool {
	return slices.ContainsFunc(r.keys, func(k foreignKey) bool { return sqltext.SameName(k.parent, table) })
}

// referredBy returns the columns that foreign keys refer to.
func (r relative) referredBy(all []relative) []column {
	return slices.DeleteFunc(slices.Clone(r.columns), func(c column) bool {
		return !slices.ContainsFunc(all, func(child relative) bool {
			return slices.ContainsFunc(child.keys, func(k foreignKey) bool {
				return sqltext.SameName(k.parent, r.name) && k.mayReferTo(c)
			})
		})
	})
}

// resembles reports whether other has most of r's columns, and more than one.
func (r relative) resembles(other relative) bool {
	shared := 0
	for _, ours := range r.columns {
		if slices.ContainsFunc(other.columns, func(c column) bool { return sqltext.SameName(c.name, ours.name) }) {
			shared++
		}
	}
	return shared > 1 && 2*shared > len(r.columns)
}

// descendants returns the tables that lead to original by keys which a copy would not have: original
// has none to the same parent, and they are in use, unlike one that a rebuild has just added.
func (c DB) descendants(original relative, all []relative) (map[string]bool, error) {
	found := map[string]bool{}
	for parents := []string{original.name}; len(parents) > 0; parents = parents[1:] {
		if original.refersTo(parents[0]) {
			continue
		}
		for _, child := range all {
			for _, k := range child.keys {
				if found[child.name] || !sqltext.SameName(k.parent, parents[0]) {
					continue
				}
				if used, err := c.isUsed(child.name, k); err != nil {
					return nil, err
				} else if used {
					found[child.name], parents = true, append(parents, child.name)
				}
			}
		}
	}
	return found, nil
}

// holdsKey reports whether other has a value from one of original's keys, and not to refer to it.
func (c DB) holdsKey(other, original relative, keys []column) (bool, error) {
	for _, key := range keys {
		for _, column := range other.columns {
			if slices.ContainsFunc(other.keys, func(k foreignKey) bool {
				return sqltext.SameName(k.column, column.name) && sqltext.SameName(k.parent, original.name)
			}) {
				continue
			}
			// The plus makes the key's affinity apply, as it does for a foreign key.
			if found, err := c.exists(fmt.Sprintf("SELECT 1 FROM main.%s WHERE +%s IN (SELECT %s FROM main.%s)",
				sqltext.Quoted(other.name), sqltext.Quoted(column.name),
				sqltext.Quoted(key.name), sqltext.Quoted(original.name))); found || err != nil {
				return found, err
			}
		}
	}
	return false, nil
}
