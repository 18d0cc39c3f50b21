// Package scenes plays bugs on real processes, through the interfaces that users and operators have.
//
// A scene is a Python program in testdata, named for its bug. It begins with the promise, the steps and the cause. It ends with
// "ok:" and exit code 0 if the promise held, or with "BUG:" and code 1 if it was broken. Any other end shows nothing.
// With BUG_CONTROL=1 a scene leaves its trigger out, and the promise should hold.
package scenes
