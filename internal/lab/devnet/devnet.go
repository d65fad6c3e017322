// Package devnet runs a whole network on one machine.
package devnet
