# Structured Text, typed as in 4diac and compared with FORTE

## The problem

Six cases showed values that FORTE does not give. Most had one cause: the reader typed an expression from its leaves up, and checked no types. 4diac passes an expected type down, and refuses any mix that could lose a value.

## The design

An expression is first read into an `StOperand`, which knows its type when it stands alone, and is compiled once its place is known. `ExpectedTypes` and `StOperators` hold the IDE's rules, and `StArithmetic` FORTE's values.

- **Rejected:** handing the expected type to the one-pass parser. The left side of a comparison expects the type of the right side, which has not been read yet.
- **Type errors are refused.** Without that, a text that 4diac refuses would get a meaning that no runtime gives it. Values that are not tracked stay unchecked, since the members of a structure are not read.
- **Still accepted,** though 4diac 3.1 refuses them: a missing semicolon, `MUX` (FORTE has only the block), `TIME_TO_INT` and its kin, and operators on `ANY` pins. Each has one reading or is not tracked, and the manual names most.
- **Kept as a fault:** `MOD 0`. FORTE gives 0 without a word.

## The comparison

FORTE 3.1.0 was built from its tag. The IDE was not run. A script outside the repository ports the typing and the C++ export of IDE 3.1.0 from their source. The same model wrote that port and the reader, so a misreading of the IDE could be in both.
FORTE's own static assertions check the types of arithmetic in the port's output, and all of it compiled.

23,600 seeded random algorithms had all integer and bit types, BOOL, TIME, literals with and without types, conversions, operators, standard functions, arrays, `CASE` and the three loops.

| | 0.7.0 | First fix |
|---|---|---|
| Same values, or refused by both | 18,017 | 20,888 |
| Some value not tracked, and no other differs | 900 | 2,578 |
| `MOD 0` reported as a fault | 143 | 132 |
| Other values, an invented fault, or a missed crash | 3,851 | 0 |
| Accepted, though the port refuses | 689 | 2 |

Another 20,000, with fresh seeds, found one more wrong value: a rotated bare number inside `MAX` got too narrow a type. With that mended, all 43,600 give 38,563 the same, 4,790 not tracked, 242 with `MOD 0`, and none with other values.
Five are accepted though the port refuses them, of the forms `TO_BYTE(NOT 1)` and `TO_UDINT(time)`. 450 algorithms are in `forte-values.csv`, for `ForteValuesTest`.

1,500 single standard blocks with random typed parameters ran on FORTE from boot files. 1,464 gave the same value, 23 are not tracked, 6 divide by zero, and 7 are refused for types that FORTE logs an error for.
The 331 types with Structured Text that could be tried from the IDE's library and tests, and the public files, give the same outcomes as with 0.7.0.

## A wrong guess

Reading suggested that `INT_TO_SINT(300)` is 44. After the first fixes, 845 algorithms still differed. FORTE keeps the bits that do not fit, and they show again in a wider type, even by way of a variable. As an index they crash it. The source of 3.4.0 widens in the same way.

- **Model the hidden bits:** the state would have two values 44, and every place and formula would have to know.
- **Never track such a result:** simple, but it refuses the common `count := DINT_TO_INT(total)` where it wraps around harmlessly.
- **Chosen:** `ValueFlow` follows where a value can go unchanged, over assignments and connections. The result wraps around if it can reach no wider type, index or shift. Otherwise it is not tracked once it is out of range.
  The generator aims at such conversions, which explains the larger second row.

## The 13 public files that are refused

Another model checked each against the source of IDE 3.1.0 and FORTE. None would run there, so none was mended.

| Files | What they do | Why 4diac refuses it |
|---|---|---|
| `DataTypesBitStrings`, `LiftModel` | Assign a BOOL to a SINT, and a DINT to an INT | `DataTypeAnnotations.isAssignableFrom` |
| `MultAMultE` | `**` of two INTs | `STCoreUtil.isApplicableTo` wants a real |
| `ExitMPS` | `EXIT` outside a loop | `STCoreValidator.checkExitIsInLoop` |
| `Produce` | The guard `[1 + 2]` | `checkExpressionSourceTypeCompatibility` wants a BOOL |
| `F_INT_TO_BOOL` and seven of its kin | Have no body | Neither the IDE nor FORTE has such a block or function |
