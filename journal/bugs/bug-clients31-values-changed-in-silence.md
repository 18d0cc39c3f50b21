# Clients31: Clients confirmed a value that they had changed

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes.

| client | what it did | cause | fix | test |
| --- | --- | --- | --- | --- |
| Go | `Update` into `any` stored the serial 9007199254740993 as ...992 | `encoding/json` rounds it | `ErrUnseenField`, if the rounded integer would be written | `TestUpdateDoesNotWriteBackAnIntegerThatItHasRounded` |
| Go | a patch made two names that were not UTF-8 into one | `encoding/json` puts U+FFFD for such bytes | `ErrBadRequest` | `TestTextThatIsNotUTF8IsRefusedAndNotReplaced` |
| JavaScript | `batch` stored an empty value for an `ArrayBuffer` | it took anything for a list of bytes | it stores that, and throws `TypeError` for what is not bytes | `TestJavaScriptSaysWhenItWouldChangeAValue` |
| JavaScript | the feed rounded a large number, with no sign | only documents had `rounded` | each change has it | the same |
| Python | `put` of a file stored an empty value | a second attempt found the file spent | `TypeError` | `TestPythonTakesNoFileForAValue` |

An independent tester of the fix found that JavaScript's `put` still stored `[object Object]`, and that `Update` still rounded a field whose stored name differs in case, and replaced stored bytes that were not UTF-8. Those are refused too (`TestUpdateDoesNotWriteBackWhatDecodingHasChanged`).
`Update` still passes a value through the caller's type, as its comment says, so a fraction has only the digits that the type holds.

**Cost.** Those calls are refused. `Update` decodes each sibling once more.
