package simulation

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/flotilla-db/flotilla/internal/cluster"
	"github.com/flotilla-db/flotilla/internal/migrate"
)

func TestTheLossOfTheRootsCellIsRescuedWithItsMigrations(t *testing.T) {
	t.Parallel()
	simulate(t, 1, 10, func(w *world) {
		c := w.migrateCell()
		held := c.newName()
		w.eventually("they are forbidden", func() error { return errors.Join(c.Withdraw(c.p.ctx, "a"), c.Hold(c.p.ctx, held, "")) })
		old, lost := w.topology().Root.Group, w.killAllBut(c.own)
		time.Sleep(10 * time.Second)
		w.eventually("everything is rescued", func() error {
			err := w.rescueAllVia(c.p, lost)
			if err == nil && c.p.node.Fleet().View().Root.Group == old {
				err = errors.New("the root is not")
			}
			return errors.Join(err, w.rescueAllVia(c.p, lost))
		})
		time.Sleep(time.Minute)
		c.create(c.newName(), "b")
		c.create(held, "")
		again := migrate.Submission{Migration: migrate.Migration{Name: "a", SQL: "CREATE TABLE a(n)"}}
		if err := migrate.New(c.p.node.Fleet(), slog.New(slog.DiscardHandler)).Submit(c.p.ctx, again); !errors.Is(err, cluster.ErrRefused) {
			t.Errorf("the migration that was withdrawn got %v", err)
		}
	})
}
