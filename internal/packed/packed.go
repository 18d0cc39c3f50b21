// Package packed is the compact form of a batch of edits. A packed batch needs no other batch to be read, only a
// [Codebook], so it can be stored, skipped and copied as bytes.
//
// Packing is a coding and nothing more: unpacking gives back the plain batch (causal.Batch.Append) byte for byte.
// A batch's hash (R15) is that of its plain bytes. So a batch of any level can be packed, and anybody may pack it
// again with another codebook. No codebook is needed for safety: whatever one does not list is spelt out.
//
// # The form
//
// Numbers are unsigned varints, and those marked ± are signed ones. Bytes follow their length.
// Whatever holds a packed batch must know its length.
//
//	batch    origin, counter, flags, [number of edits], then either the plain batch or:
//	         time, [author], [needs], edits
//	origin   its number in the codebook; or 0, the member's ID, and the origin's last five bytes
//	counter  ± from the one that the codebook has for that origin, or from 0
//	flags    bit 0: it has several edits. Bit 1: the plain batch follows, since it would not come back exactly.
//	         Bits 2 and 3: the number of its Needs, or 0 if their bytes follow.
//	         The rest: the number of its author, or 0 if its bytes follow
//	time     ± from the codebook's
//	edit     flags, key, awaited versions, [extras], value
//	flags    bits 0 and 1: the number of its extras, or 0 if their bytes follow.
//	         Bits 2 and 3: the number of its value's prefix, or 0 for none. The rest: how many versions it awaits
//	key      twice its pattern's number (0 is the empty pattern), plus 1 if the key goes on after that;
//	         half a byte for each of the pattern's digits, the first in the low half; [the bytes of the rest]
//	awaited  four times its origin's number plus its effect, [the origin spelt out], counter,
//	         and its cut or stamp as in the plain batch
//	extras   the bytes of causal.Edit.AppendExtras
//	value    one more than the length after its prefix, and those bytes; or 0 for the value of the edit before.
//	         The last edit's bytes have no length, and run to the end
//
// Authors and extras are opaque here. So an index's terms, a byline's time of saving and any later part of an edit
// need no change to this form. What an edit replaces is in its awaited versions and its bans, as in the plain batch.
//
// # The link to the batch before
//
// The hash that a batch follows is not in the form, since it is random, and a reader who has the origin's last batch
// knows it. Pack returns it, and Unpack takes it. The log stores it beside every batch, so that each can be read alone.
// A link needs to send it only where an origin's cursor is placed.
//
// # Codebooks
//
// A codebook never changes, and is named by a hash of its bytes. Whatever holds packed batches must hold their
// codebook too, ahead of them: a log's file has its own, and a link must send one before its first use. So no batch
// waits for a codebook, and none outlives its own. Batches pass unchanged between two holders that use the same one.
//
// See journal/packed-batches.md.
package packed

import "depotledger.example/depot/internal/causal"

// BytesMax bounds a batch that is unpacked. It is above the largest batch, with its contexts.
const BytesMax = 32 << 20

// repeatBytesMax bounds a value that is packed as a repeat, so that few bytes never unpack to very many.
const repeatBytesMax = 64

const (
	batchSeveral = 1 << iota
	batchVerbatim
	needsShift  = iota
	authorShift = needsShift + fewBits
)

const prefixShift, awaitsShift = fewBits, 2 * fewBits

const (
	// Needs and values' prefixes go with dictionaries, of which few are in use at once. Few extras are common.
	fewBits = 2
	fewMax  = 1<<fewBits - 1
	// originsMax keeps an awaited version's origin and effect within two bytes, and authorsMax a batch's flags.
	originsMax, authorsMax = 1<<(14-causal.EffectBits) - 1, 1<<(14-authorShift) - 1
	patternsMax            = 1023

	// A value that begins with prefixTag goes on with its dictionary's ID.
	prefixTag, prefixBytes = 0xfd, 5
	// extrasBytesMax admits flags, and terms that change no index. So a codebook holds nothing of any value.
	extrasBytesMax = 9
	// needsBytesMax bounds an encoded optional dot.
	needsBytesMax = 32
	// drawnBytes follow the member in an origin.
	drawnBytes = 5
)
