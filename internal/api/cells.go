package api

import (
	"context"
	"fmt"
	"net/http"
	"strconv"

	"github.com/flotilla-db/flotilla/internal/cluster"
)

// Cells is the part of a [Cluster] that says where names live.
type Cells interface {
	Cells() ([]cluster.Cell, error)
	WeighCell(ctx context.Context, cell int, weight float64) error
	MoveToCell(ctx context.Context, name string, cell int) error
}

func (a admin) cells(*http.Request) (int, any, error) {
	cells, err := a.cluster.Cells()
	return http.StatusOK, map[string]any{"cells": cells}, err
}

type cellWeight struct {
	Weight *float64 `json:"weight"`
}

func (a admin) weigh(r *http.Request) (int, any, error) {
	cell, err := strconv.Atoi(r.PathValue("cell"))
	if err != nil {
		return 0, nil, fmt.Errorf("%w cell: it is a number", cluster.ErrInvalid)
	}
	var q cellWeight
	if decode(r, &q) != nil || q.Weight == nil {
		return 0, nil, fmt.Errorf(`%w: send {"weight": NUMBER}, or 1 for the default`, cluster.ErrInvalid)
	}
	return http.StatusOK, map[string]any{"cell": cell, "weight": q.Weight}, a.cluster.WeighCell(r.Context(), cell, *q.Weight)
}

type destination struct {
	Cell *int `json:"cell"`
}

func (a admin) move(r *http.Request) (int, any, error) {
	var q destination
	if decode(r, &q) != nil || q.Cell == nil || *q.Cell < 0 {
		return 0, nil, fmt.Errorf(`%w: send {"cell": NUMBER}, or 0 to leave it to the cluster`, cluster.ErrInvalid)
	}
	name := r.PathValue("name")
	return http.StatusOK, map[string]any{"name": name, "cell": q.Cell}, a.cluster.MoveToCell(r.Context(), name, *q.Cell)
}
