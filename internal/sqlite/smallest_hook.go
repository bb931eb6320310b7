//go:build sqlite_preupdate_hook

package sqlite

// #cgo CFLAGS: -DFL_SEES_VALUES=1
import "C"
