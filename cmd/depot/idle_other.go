//go:build !linux

package main

func idleMeter() func() float64 { return nil }
