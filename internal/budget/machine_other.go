//go:build !linux

package budget

// ThisMachine measures nothing on this system, so no task is held back.
func ThisMachine() Machine { return Machine{} }
