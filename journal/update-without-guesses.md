# Refuse where Go's `UpdateDoc` guessed, and edit by path

2027-01-10. In force.

## The problem

`UpdateDoc` sees two encodings of the caller's value, before and after its function. From those it inferred which element had been removed, what had moved, and how the type spells names and rounds numbers. It probed the type with invented documents to find out.
That made about 40 bugs in one round, and three wrong answers had no cure: a grade of `cracked` was stored as `other` ([Clerk5](bugs/bug-clerk5-a-changed-string-was-written-back.md)), a defect moved to another axle ([Kiosk2b](bugs/bug-kiosk2b-edits-that-look-like-a-removal.md)), and a price was stored rounded (Dusk5b).

## The options

| option | result |
| --- | --- |
| More guesses | Two different functions can leave equal values, and need different patches. No guess is right for both. |
| A partly read object may change only if nothing outside it does, and a type that rounds any number is refused | 24 of the client's 67 tests failed. A few wrote wrongly, under names that the type respells. It refuses `w.Note, w.Brakes.Pads = ...` if the brakes have an undeclared field, and every update of a `map[string]any` that holds one large integer. |
| **Undeclared fields never change path, and altered values are never written** | 14 tests failed, each by a refusal, and none by a wrong write. Both of those updates work. |

## The rules

1. An array that has undeclared fields can only be appended to. An object that has them cannot be removed.
2. Such an object can be edited, unless the update also writes one of its names in another object. A move writes the names at both ends, so no values need comparing.
3. A scalar that the type shows in place of a stored one may not be written anywhere. Numbers, quoted numbers and times are compared by value, which is what the first cure of Clerk5 lacked.
4. A field is not patched if an unshown name folds to its own, or holds the value that it shows.

The type is never given an invented document, and decodes three times at most. `Client.Edit` makes every refused change. It is `UpdateDoc` over a type that holds any document exactly, so there is one differ.

## What it costs, and what is left

Programs that removed or reordered partly read values must now use `Edit`. The source lost 256 lines of probes and 250 of guesses, and the new rules took about 400, so it is hardly shorter. `Edit` adds 330.

Some things still cannot be seen in two encodings:

- Replacing a partly read object by a new one, with no other change, is an edit of it. It keeps its undeclared fields.
- Putting an element in front, and editing the old first one so that the array looks appended to, is an append.
- A type that both renames a number and changes it by more than a half is taken to mean it. With a bound of one, a default of 2 beside an undeclared 2.8 stopped every `Update`.
