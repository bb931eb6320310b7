package client

import (
	"context"
	"fmt"
	"net/http"
)

// WeighCell sets what each node of a cell counts for when the names are shared out.
func (c *Client) WeighCell(ctx context.Context, cell int, weight float64) error {
	x := exchange{method: http.MethodPost, path: fmt.Sprintf("/v1/cells/%d/weight", cell)}
	return c.promptly(ctx, x, map[string]float64{"weight": weight}, nil)
}

// MoveToCell starts to move a database to a cell, where it then stays. Zero releases it.
func (c *Client) MoveToCell(ctx context.Context, name string, cell int) error {
	x := exchange{method: http.MethodPost, path: databasePath(name) + "/move"}
	return c.promptly(ctx, x, map[string]int{"cell": cell}, nil)
}
