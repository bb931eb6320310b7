// Package security attacks a real, secured cluster from outside, in the ways that docs/security.md
// says must fail.
package security
