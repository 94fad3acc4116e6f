# The store tells "absent" from "could not ask"

## The problem

The store was built as a cache, in which silence is a miss and a failed write is nothing. Exports depend on it, though.
They gave up under faults and blamed the disk, in 6 of an audit's 255 exports and in four cases by testers, which are models.

## The design

| Call | If holders are silent | Used by |
|---|---|---|
| `get`, `getLatest` | A miss, as before | Reuse |
| `search` | `StoreUnreachableException`, which a member sends as 503 | Exports |
| `update` | Nothing is written | Stored verdicts, and the history of tasks |
| `put` | Returns false | Pieces, parts, manifests and modules' spaces |

`search` asks the first twelve nodes in line, whether they are suspected or not. A writer who suspects both homes puts a value on the next nodes,
where no reader looked. That may be why the audit's second exploration kept no graph; a test shows the mechanism, but the audit's run was not traced.
A value is absent only if a home has answered, the answers cover two machines where there are two, and the member has a leader.

## Options that were set aside

- Demanding the word of both homes: one hung disk would then block an export that a new exploration mends.
- Letting writers try suspected nodes: with two machines and one hung disk, every write would wait 3 s. An export pauses between its tries instead, for 31 s in all.
- Failing a job whose graph was not kept: an earlier release tried that, and lost the verdicts. The result now has `work.graph_missing`.

## A wrong guess

The export's own exploration was first sent as the query `0 == 0`, to leave the properties out. Any claim turns packed states off, so `kanban 7`
had not ended after 200 s, where its check takes 10 s. The query `0 == 1` is put to no task, and took 8 s.
