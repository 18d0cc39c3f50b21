// Package link3 holds all that exists only to link with release 3.0, so that the release after 4.0 can delete it whole.
//
// A connection whose handshake agreed on link number 3 must carry what 3.0 sends, byte for byte: that release ends a
// link at an unknown frame, and refuses a message with extra bytes. Two members of this release also use link 3 while
// both are at level 3. This code must be right, and need not be fast.
package link3
