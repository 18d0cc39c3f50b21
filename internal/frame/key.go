package frame

import (
	"encoding/binary"
	"math/bits"

	"depotledger.example/depot/internal/codec"
)

// Keys of one kind differ only in their numbers, so a key is coded against the one before:
//
//	key   [length, mask], differences, the bytes that are not compared
//
// The mask has a bit for each byte that is compared, and is set where the keys may differ. A difference is the XOR of two
// bytes. That of two decimal digits fits in half a byte.
const (
	// maskedBytes at the start of a key are compared.
	maskedBytes = 64
	// maskSlack is how many equal bytes a mask may include, so that the next key can have the same one.
	maskSlack = 6
)

// A lastKey is what both ends remember of the key before.
type lastKey struct {
	start  [maskedBytes]byte
	length int
	mask   uint64
}

// append appends a key, and returns the edit's flags that say how.
func (k *lastKey) append(frame, key []byte) (_ []byte, flags byte) {
	before, compared := k.start, min(len(key), k.length, maskedBytes)
	copy(k.start[:], key)
	var mask, high uint64
	for i := 0; i < compared; i += 8 {
		differ := binary.LittleEndian.Uint64(before[i:]) ^ binary.LittleEndian.Uint64(k.start[i:])
		differ &= 1<<(8*uint(compared-i)) - 1
		mask, high = mask|nonZeroBytes(differ)<<i, high|differ&0xf0f0f0f0f0f0f0f0
	}
	if len(key) == k.length && bits.OnesCount64(k.mask&^mask) <= maskSlack {
		mask |= k.mask
	}
	if len(key) == k.length && mask == k.mask {
		flags = editSameMask
	} else {
		frame = codec.AppendUint(frame, len(key))
		frame = binary.LittleEndian.AppendUint64(frame, mask)[:len(frame)+(compared+7)/8]
		k.length, k.mask = len(key), mask
	}
	next := func() byte { // zero after the last
		i := bits.TrailingZeros64(mask)
		if mask &= mask - 1; i == maskedBytes {
			return 0
		}
		return before[i] ^ k.start[i]
	}
	if high == 0 {
		for flags |= editNibbles; mask != 0; {
			frame = append(frame, next()|next()<<4)
		}
	}
	for mask != 0 {
		frame = append(frame, next())
	}
	return append(frame, key[compared:]...), flags
}

// nonZeroBytes returns a bit for each of a word's bytes, from the lowest.
func nonZeroBytes(word uint64) uint64 {
	const low7, gather = 0x7f7f7f7f7f7f7f7f, 0x0102040810204080
	tops := (word&low7 + low7 | word) &^ low7
	return tops >> 7 * gather >> 56
}

// read returns the next key in two parts. The first lasts until the next call.
func (k *lastKey) read(r *codec.Reader, flags uint64) (start, rest []byte) {
	length, mask := uint64(k.length), k.mask
	if flags&editSameMask == 0 {
		length, mask = r.Uint(), 0
	}
	compared := min(length, uint64(k.length), maskedBytes)
	if flags&editSameMask == 0 {
		for i, b := range r.Take((compared + 7) / 8) {
			mask |= uint64(b) << (8 * i)
		}
	}
	count, nibbles := uint64(bits.OnesCount64(mask)), flags&editNibbles != 0
	if nibbles {
		count = (count + 1) / 2
	}
	differences, rest := r.Take(count), r.Take(length-compared)
	if length == 0 || mask>>compared != 0 || r.Failed() {
		r.Fail()
		return nil, nil
	}
	k.length, k.mask = int(length), mask
	for _, b := range differences {
		if nibbles {
			k.start[bits.TrailingZeros64(mask)%maskedBytes] ^= b & 0xf
			if b, mask = b>>4, mask&(mask-1); mask == 0 {
				break
			}
		}
		k.start[bits.TrailingZeros64(mask)%maskedBytes] ^= b
		mask &= mask - 1
	}
	kept := copy(k.start[compared:], rest)
	return k.start[:int(compared)+kept], rest[kept:]
}
