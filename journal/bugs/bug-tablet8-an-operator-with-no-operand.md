# Tablet8: JavaScript stored {} for max(undefined) or inc(null)

2027-01-09. Fixed. Found by an independent tester of release 2.0, a model, in the area of tablets.

**How it showed.** As [Client5](bug-client5-an-operator-with-no-operand.md), with a `Client` or a `Tablet`.

**Cause.** `toJson` dropped an undefined operand, and the diff a null one.

**Fix.** `toJson` refuses the first. The diff passes an operator on whole, so the second is refused as in a patch.

**Test.** `missing operands` in `TestEveryClientPassesTheSuite`, and `TestJavaScriptSaysWhenItWouldChangeAValue`.

**Cost.** None.
