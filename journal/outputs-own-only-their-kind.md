# An output replaces only its own kind

## The problem

A path counted as permission. `check --junit *.tnces` overwrote a model, an export deleted every Parquet file with a numeric name,
and two `--part` writers deleted each other's files. Testers, which are models, showed eight such cases.

## Files

A command declares its outputs to one `OutputPlan` before it changes any. An output replaces only a blank file or one that begins like its own `OutputKind`.

| Option | Why it was or was not chosen |
|---|---|
| Compare outputs with inputs only | Misses the commonest case: the model that the option has swallowed is no input. |
| Refuse by extension | Misses `net.xml`, imports with other names, and connection files. |
| Judge by content | Chosen. No valid input begins like an output, so the inputs need to be listed only for a blank file. A night's usual run reads no model twice. |

One change comes before the refusals: an earlier JUnit report is replaced by an error, because the manual promises that.

## Parquet folders

A table is an export's if its footer has `reachline.graph`, or if the manifest or a receipt lists it. The second rule lets a damaged table be written again.
So a user's own file that has taken the place of a listed table is still replaced: it cannot be told from damage.

Drafts are now written first, and the earlier export goes only when they are finished. That needs room for both. If the estimate says that the new files
fit only in the room of the old ones, those go first, with a note. Always deleting first loses both exports at an interruption. Never doing so would refuse exports that fitted before.

The review proposed to keep the file of locks for ever. That leaves `unfinished` in every complete export. Instead, only a process that finds no other deletes it,
and a newcomer checks after locking that the file is still the one under that name (`ExportLocks`).
A process touches only stretches that begin in its own share. Before, it also deleted those that reach into it, whose paths another process may be writing.

## What went wrong on the way

The launcher first read the report's head in a pipeline before it looked whether the caller had opened that file. With `--junit /dev/stdout`, `head` then read its own pipe for ever.
`LauncherTest.outputsThatTheCallerOpenedAreAddedTo` caught it.
