# Writing a line without a generator

## The problem

A model acting as a new user wrote a line after the fischertechnik Training Factory in the language of 0.6.0. Its 40 modes took 1,906 lines, and a script to write them.
A third oven changed every switch. It converted 20 constants to another unit and forgot two bounds, so `within 30000` meant 50 minutes, and passed.
A recipe switch restarted an oven's input filters, which gave four false failures. A takt observer passed with 5 where the truth was 900.

## The words

UPPAAL has `forall (i : T)`, `exists`, `sum`, typed ranges and templates with parameters. IEC 61131-3 has `ARRAY[1..N]`, `TYPE`, `FOR`, `MOD`, `T#1m30s`, and the blocks TON, TOF, TP and R_TRIG.
The ranges, `type`, `mod` and the library's timers follow IEC, and the quantifiers UPPAAL. `T#` could not be had, since `#` starts a comment.
No word became reserved. Each new one counts only before tokens that could not follow a name, and a test uses each as the name of everything.

## Where the new forms go

| Option | For | Against |
|---|---|---|
| New kinds of node in the syntax tree | The usual way | Some twenty classes switch over that tree, also the gate's. Each would need cases that cannot occur. |
| Read a loop's tokens again for each turn | The smallest change | Constants may come later in the text, so every file is parsed twice, once with unknown numbers. |
| **Parsers return templates, which are written out to the old tree** | Nothing after the expansion changed. An element is just a name with brackets. | The parsers were rewritten. |

Only the third was built. Limits are charged in tokens before a loop runs, as its turns times its length, so a huge loop is refused before it allocates.
A location carries the loop's values for messages, but not in its equality: warnings are grouped by location, and would otherwise come once for each of 40 modes.

**A parameter as a size** needs the module once for each value. Which parameters are sizes is read from the text, and not found by trying:
with `if`, trying would depend on the order of the instances, and `keep` could see two names for one module.

**`set`** was first planned as a hidden parameter of every module that reads the constant. That needs no change to `keep` or the gate, but shows in their messages, and must be renamed where a place hides it.
Instead each configuration has its own table of constants, and `keep` compares two instances by their numbers. A constant that shapes a module or a base cannot be set, and is refused.

**Modes** are enumerations that set constants, and a product is an array of configurations. Names such as `White_LowAir` would be shorter, but `Line[White,LowAir]` needs no rule of its own, and can be built from loop variables.
An outage is `where k != OUT`, and not `remove`, which would drop each requirement that ranges over the ovens.

## Units

A time that the unit cannot hold is refused: rounding 2,010 ms up had given a false pass. That alone would not have caught the forgotten `within 30000`.
So with a unit each number has a dimension, which is followed through constants and arguments, and a bare number is no time. 0 and values from `--set` fit both.

The gate compares bounds as numbers of units. With a coarser unit, 30 s would look shorter than 3 s. So the unit is an obligation like `firing`, and a change of it checks less.

## `keep ... restarting changed clocks`

A switch already had a flag for each kept place, so this seemed free. It was for exploration. Composition read the flag of a level's first place for the whole level,
both when it carried states over and when it counted a switch's edges. Reading its callers showed that, and it now asks for each place.

## `unless`

For a response that is a state, `unless R` is `or R`. For a step it is not, and that is the takt.

| Option | Result |
|---|---|
| An observer in the net | It changes the counts. |
| A listening transition without arcs, guarded by R | It keeps the counts, but a guard reads the marking before a step. The wait would end one step late, or never at rest. |
| A field of `Claim.LeadsTo` | About 25 readers could ignore it and still compile. |
| **A kind of response, `FiresUnless`** | Keys, slices and the rule for carrying a wait see both parts by their usual walk. Each exhaustive switch had to say what it does. A judge that knows only steps and markings declines it. |

One reader would still have gone wrong: the gate's probe wraps any response but a step in `and`, which would have read the step as "can fire". So `and` and `not` refuse it.
Such a claim at the top level is judged on the whole graph, and not exchanged between tasks.

The warning `answers_itself` is given if one transition is on both sides. A response that the trigger's event forces also takes no time, but `a.send leads to b.receive` is a fair question, so that gets none.

## Results

| | Before | Now |
|---|---|---|
| The factory, 40 modes and 108 switches | 1,906 lines, by a script | 346 lines, and two of the library's modules |
| A further oven | 18 lines, and every switch | One constant |
| Its small size in tenths | 1,133,164 states, 4,037,054 edges | The same, in each mode and with each time |
| Its medium size in tenths | 206,442,744 states | The same, and all edges, verdicts and times |
| Reading the 1,906 lines, warm, in three alternating runs on a busy machine | 50, 45 and 65 ms | 72, 61 and 60 ms. The 346 lines take 56 ms. |

The medium size first gave one other value: `fed` took 356 where the generator's took 401. The example's excuse ranged over all ovens in service, also those that cannot jam.
So its text changed with an outage, and that switch ended the wait. That is by the manual, which now lists it as a trap.

Two faults came from giving each size of a module its own name. `keep all` dropped an instance whose size changed, without the finding that other arguments get.
And the gate said that a module's properties were gone when it only grew. Both now go by the declared name.

The oracle had only written text. It now has a reader of its own, from the manual's grammar, and draws texts with the new forms. The same model wrote both readers, so they may share a misreading of intent.
810 such texts were drawn for exploration, composition and the default, and 150 each for zones and for verdicts alone. None differed. Composition declined a few.

## A test by someone else

Another model followed the tutorial's commands as a new user, adding only limits for threads, memory and data. Every verdict, count and time was as printed.
It then wrote 57 small models: units that do not fit, overflows, empty, huge and recursive ranges, constants that modes set twice or through themselves, the three forms of `keep`, `unless`,
and a model of 0.6.0 whose names are all new words, which gives the same result in both releases. It held the on-delay, off-delay and pulse against IEC 61131-3's TON, TOF and TP as it knows them, with short, long and repeated inputs.
Two models were saved again in 45 ways. The 25 that stay valid text gave the same results, and the others were refused with a cause. No verdict was wrong.

| Found | Now |
|---|---|
| The report of a deadlock ended in an internal error if a guard had `any` over an empty range. | It says so. `WarningsTest` |
| `InputFilter(3, 2)` was refused with a line of the library alone. | Each wrong number names its instance. `StandardLibraryTest` |
| `--set MILLS=2s` began to check 2,000 mills. | It is refused. `UnitsShownTest` |
| A time is accepted as an index, where it stands for its units. A switch whose target `where` has left out is dropped without a word. | Left as they are |

The language's change to `HiddenFaultsTest` is as strict as before. It adds two edits, and exempts `Unit` in place of `Import`, which is no declaration any more. `AcceptancesTest` has a changed unit.
