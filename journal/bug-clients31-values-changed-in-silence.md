# Clients31: Clients confirmed a value that they had changed

2027-01-06. Fixed.

**How it showed.** Found by an independent tester of the clients, on real processes.

| client | what it did | cause | fix | test |
| --- | --- | --- | --- | --- |
| Go | `Update` into `any` stored the serial 9007199254740993 as ...992 | `encoding/json` rounds it | `ErrUnseenField`, if the rounded integer would be written | `TestUpdateDoesNotWriteBackAnIntegerThatItHasRounded` |
| Go | a patch made two names that were not UTF-8 into one | `encoding/json` puts U+FFFD for such bytes | `ErrBadRequest` | `TestTextThatIsNotUTF8IsRefusedAndNotReplaced` |
| JavaScript | `batch` stored an empty value for an `ArrayBuffer` | it took anything for a list of bytes | `TypeError` | `TestJavaScriptSaysWhenItWouldChangeAValue` |
| JavaScript | the feed rounded a large number, with no sign | only documents had `rounded` | each change has it | the same |
| Python | `put` of a file stored an empty value | a second attempt found the file spent | `TypeError` | `TestPythonTakesNoFileForAValue` |

**Cost.** Those calls are refused. `Update` decodes each sibling once more.
