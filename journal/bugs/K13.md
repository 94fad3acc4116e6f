# K13: a process may pass its stated bound on memory

Case `K13`. A model found it in the project's journal ([one-memory-budget](../one-memory-budget.md)). It was never shown, and nothing was changed.

- **How it showed:** It did not, in four tries.
- **Cause, by reading:** `MemoryPool` looks at the heap's size only when it is asked for memory. Between two requests, garbage can grow the heap beside the tables off it.
  And the successor tables of untimed tasks (`encoding`) are charged to no account.
- **Fix:** None was tried. The only hard guarantee known is to keep all tables on the heap, which would limit them to 32 GiB.
- **Test:** None shows it. `MemoryPoolTest` holds the bound at each request.

A later look by a model found `MemoryPool` unchanged. No fifth try was made, so there is still no test that is expected to fail.
