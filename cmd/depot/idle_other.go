//go:build !linux

package main

func idleMeter() func(repairing bool) float64 { return nil }
