// Package security attacks a real, secured cluster from outside, in the ways that docs/reference/security.md
// says must fail.
package security
